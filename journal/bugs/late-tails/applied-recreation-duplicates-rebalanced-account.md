# Applying a lost recreation duplicated a rebalanced account

- **Found by** an independent test of the fix for [a former owner's tokens](replacement-reissues-former-owners-token.md).
- **Symptom.** `quarantine apply` created a second copy, and the status reported `account_conflict`. A lost plain deletion of such an account was refused with 409.
- **Cause.** `ReadSiblingChanges` returned nil for another lineage or an ending, so the change was applied on the shard that wrote it.
- **Fix.** The served copy gains the keys of the successor, or is superseded by the deletion, as within one log. The shard that wrote the tail keeps a transfer key of the successor, because the epoch may list no other.
- **Cost.** None.
- **Test.** `meshtest.TestAppliedRecreationKeepsOneCopyOfARebalancedAccount` and `TestAppliedDeletionSupersedesARebalancedAccount` fail without the fix.
