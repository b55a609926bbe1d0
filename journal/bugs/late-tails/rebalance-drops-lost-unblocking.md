# Open: a rebalance drops a lost unblocking

- **Found by** an independent test of the fix for [a rebalanced account's quarantine](quarantined-suspension-misses-rebalanced-account.md).
- **Symptom.** A lost change to a default value, such as an unblocking, is neither listed nor applied if the account was rebalanced since the loss.
- **Cause.** `addSummary` and `MakePlan` compare it with the discarded copy on the shard that wrote it, which has default values.
- **Fix.** **Open**, and not attempted. Whether an entry is pending would have to depend on another log, also for the status and the refusal of moves.
- **Test.** `meshtest.TestRebalanceDropsALostUnblocking` is an expected failure.
