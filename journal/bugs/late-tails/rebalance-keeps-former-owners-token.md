# A lost recreation left the former owner's token valid on another shard

- **Found by** an independent test of the fix for [a former owner's tokens](replacement-reissues-former-owners-token.md).
- **Symptom.** An account was rebalanced after a loss that hid its deletion and recreation. Its former owner still read after the tail's return.
- **Cause.** The replacement was queued as a routed transfer. That has no route while the epoch lists a key that only the quarantine has.
- **Fix.** The reconciler hands a queued replacement to the shard that serves the account, after the merge and at each start. It never overtakes a queued
  message, which may be the former creation's. The transfer stays queued, and its repetition has no effect.
- **Cost.** None in format. Each reconciliation reads the account's pending transfers on the other shards.
- **Test.** `meshtest.TestLostRecreationRevokesTheTokensOnASibling` fails without the fix. It does not cover a restart between the merge and the reconciliation.
- **Fixed later.** [Applying that recreation](applied-recreation-duplicates-rebalanced-account.md).
