# Open: applying a lost recreation duplicates a rebalanced account

- **Found by** an independent test of the fix for [a former owner's tokens](replacement-reissues-former-owners-token.md).
- **Symptom.** `quarantine apply` creates a second copy, and the status reports `account_conflict`. If no epoch lists the new key, the new owner's token is in the copy that is not served.
  A lost plain deletion of such an account is refused with 409; that has no test.
- **Cause.** `ReadSiblingChanges` returns nil for another lineage or an ending, so the change is applied on the shard that wrote it.
- **Fix.** **Open**, and not attempted. The served copy would have to gain the keys of another lineage, as `restoreHome` does within one log.
- **Test.** `meshtest.TestAppliedRecreationDuplicatesARebalancedAccount` is an expected failure.
