# A superseded copy on another shard took messages

- **Found by** an independent test of the account fixes.
- **Symptom.** After a loss of shard 0's log, its accounts' messages to a rebalanced account were `delivered` to the backup's copy.
- **Cause.** Reconciliation changed only the placement, and the engine delivered locally.
- **Fix.** It supersedes every copy that another shard's log outranks, and discards it into the shard that serves the account.
- **Cost.** The shard that serves the account appends the discarded copy's messages to its log. The time was not measured.
- **Test.** `scenarios/superseded-shard-copy-takes-messages`.
