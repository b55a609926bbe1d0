# After an abandoned rebalance, a restore took an account offline

- **Found by** an independent test of the operator's tools.
- **Symptom.** Its token got 401 from a ready relay, also after a restart.
- **Cause.** The backup listed the account on the shard that held the aborted import. That state got the keys, and outranked the served copy by its move counter.
- **Fix.** That of [the failed return](failed-return-blocks-retire.md), with the same cost.
- **Test.** `meshtest.TestRestoreServesNoAbortedImportOfARebalance`.
