# A backup without a membership skipped the search for shards

- **Found by** an independent test of [that search](upgrade-restore-on-new-address-loses-shard.md).
- **Symptom.** A relay of 748df51 was restored at a new address from a backup that predated its first replica. It was ready without its second shard.
- **Cause.** A keys directory without a membership counted as new.
- **Fix.** Such a start searches too, once it has fetched a log from a replica. A new relay fetches none, so it neither waits nor probes.
- **Cost.** 3 s for each probed index.
- **Test.** `scenarios/upgrade-early-backup-skips-shard-search`.
