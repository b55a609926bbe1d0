# A rebalance dropped a lost unblocking

- **Found by** an independent test of the fix for [a rebalanced account's quarantine](quarantined-suspension-misses-rebalanced-account.md).
- **Symptom.** A lost change to a default value, such as an unblocking, was neither listed nor applied if the account was rebalanced since the loss.
- **Cause.** `DiffersFrom` compared it with the discarded copy on the shard that wrote it, which has default values. A move to another relay did the same.
- **Fix.** A copy whose settings have left is no evidence, so each late choice of the owner is pending there. No log needs to read another.
- **Cost.** For an account that has left, the quarantine can list a change that its home already has.
- **Test.** `meshtest.TestLostReturnToADefaultFollowsALaterRebalance` fails without the fix.
