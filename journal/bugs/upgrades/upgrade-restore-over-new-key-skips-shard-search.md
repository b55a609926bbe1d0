# A backup that was unpacked over a new key skipped the search for shards

- **Found by** an independent test of [the record that no search is needed](../starts/early-backup-behind-port-firewall-is-never-ready.md), which caused it.
- **Symptom.** After `init`, `account create` and a restore from a backup of 748df51, the relay lacked its second shard.
- **Cause.** That record named no key, and the backup did not replace it.
- **Fix.** It names the key and stays. With another key, it demands a search, which also covers a new relay that was started before the restore.
- **Cost.** One small file in every new keys directory.
- **Test.** `scenarios/upgrade-restore-over-new-key-skips-shard-search`; `MODE=start` is the variant.
