# A restart during a restore forgot the search for shards

- **Found by** an independent test of [the fix for early backups](upgrade-early-backup-skips-shard-search.md).
- **Symptom.** The restored relay was restarted during its wait for peers, and then was ready without its second shard.
- **Cause.** That fix recorded the pending search only after the recovery, and the first start had already added the version marks.
- **Fix.** The file is written first, and says that the search depends on a fetched log.
- **Cost.** Every new relay has that file until it has recovered. By reading, a kill between the last fetched record and the end of the recovery still forgets the search; the manual says how to repeat it.
- **Test.** `scenarios/upgrade-restart-forgets-shard-search`.
