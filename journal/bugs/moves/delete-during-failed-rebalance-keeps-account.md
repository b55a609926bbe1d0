# After a failed rebalance, `delete` and `retire` acted on the wrong shard

- **Found by** an independent test of the operator's commands.
- **Symptom.** With a full keys disk, a deleted account went on receiving and was active after a restart. `retire` reported it as moved, with no export file.
- **Cause.** The target shard served the account, `accounts.db` still named the source, and the commands trusted that file.
- **Fix.** Export, import, discard and deletion get 503 while the account's move is unfinished, or the file and the placement disagree.
- **Cost.** Those commands wait for that account until the file can be written.
- **Test.** `scenarios/delete-during-failed-rebalance-keeps-account`.
