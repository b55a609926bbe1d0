# After a restore, retire omitted rebalanced accounts

**Found by** an independent test of the operator's tools. It called the directories safe to delete.

**Cause.** Each shard corrected the account store alone. Shard 0 deleted the record of an account that shard 1 held as exported.

**Fix.** One pass compares all logs (`reconcileAccounts`), and the relay is ready only after it.

**Cost.** After a restore, readiness waits for one sync for each changed account.

**Test.** `meshtest.TestRetirementAfterARestoreMovesRebalancedAccounts`.
