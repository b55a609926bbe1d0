# Queued sends got 401 during `rebalance`

- **Found by** an independent test.
- **Symptom.** Sends with a valid token got a final 401 while their account moved between shards. An export did the same, and an operator's token commands got 404.
- **Cause.** A send that waited in front of the log was refused as if its account had been deleted.
- **Fix.** An export first saves the account's queued sends, which get 202 and move with it. Refusing them with 503 was rejected: a later line of the same stream could already be saved on the other shard, ahead of their repetitions. The operator's commands get 503.
- **Cost.** Those sends, at most 2 s of one account's queue, enter the log at once.
- **Test.** `meshtest.TestQueuedSendsGetNoPermanentRefusalDuringARebalance`, `TestQueuedSubmissionsMoveWithTheirAccount`. No test covers the operator's 503.
