# An abandoned move gave out a cursor that a restore invalidated

- **Found by** an independent test of the fixes of imports and moves.
- **Symptom.** A read got 410. It was a regression of [returning an account to its shard](rebalance-on-low-disk-locks-accounts.md).
- **Cause.** The source served under a move counter above the export's before that was committed, and a notice put it into a cursor. The restore finished the move under the lower one.
- **Fix.** The source keeps its counter. Committing the higher one first was rejected: notices are due while nothing commits.
- **Cost.** None.
- **Test.** `meshtest.TestCursorOfAnAbandonedMoveSurvivesTheLossOfTheDataDirectory`.
