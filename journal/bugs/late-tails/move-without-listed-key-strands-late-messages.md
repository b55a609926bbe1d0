# An account moved without its listed key, and its late messages stayed behind

- **Found by** an independent random test on processes, [repeated at 7f7df930](../../owners-in-late-tails.md#random-runs-on-processes).
- **Symptom.** A loss took a rotation or a recreation, and the account then moved. Its new home could not send, and no late message reached it.
- **Cause.** The export lacked the key that the epoch lists, which a transfer needs at both homes.
- **Fix.** The check that refuses a new token for such an account also refuses its export, and names `account rotate-key`.
- **Cost.** The move waits for the tail or a rotation. Rebalancing and adoption are exempt, so an adoption can still have this effect.
- **Test.** `meshtest.TestAccountMovesOnlyWithItsListedKeyAfterALoss` requires the refusal. Without the fix, the same history left the mailbox empty.
