# A revoked token read the export that a former home kept

- **Found by** the independent record, as three reads with 200 up to 5 s after a revocation.
- **Symptom.** A group had adopted a relay, and an account then moved back to that relay with an unread `failed` event. Its owner revoked a token there. At the same URL, that token still read the messages
  that had been unread at the export: for 1.5 s, and for the whole 60 s of a run in which the group could not reach the relay.
- **Cause.** An adopted relay passed every 401 on to its adopter, which may have issued the token. The adopter's exported copy serves the events up to its last failure notice until it hears of the import.
- **Fix.** A shard that serves the named account and has revoked the token says so, and that denial is not passed on.
- **Test.** `meshtest.TestAdoptedRelayDeniesATokenThatItHasRevokedAfterItsAccountsReturn`, which fails without the fix.

## What remains

**At the former home's own URL, that token still reads those events,** after any move. `meshtest.TestFormerHomeServesARevokedTokenUntilItHearsOfTheImport` is an expected failure.

The former home has the same inputs in two histories. In one the export has not been imported, and it owes the sender its notices within 5 minutes. In the other a partition hides the import and the revocation.
It asks the new home every second, so without a partition the second history lasts about that long.

| Option | Why not |
|---|---|
| Serve nothing after an export | Every message that is pending during a slow move would get no notice. |
| Serve only the notices | It would withhold the bodies, but a cursor may skip no event, so those notices would need reads without a cursor in every client. Not tried. |

Apart from the notices, the token reads only what it could have read before the export. It can neither send nor acknowledge.
