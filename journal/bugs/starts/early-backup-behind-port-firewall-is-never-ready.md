# A restore from an early backup waited for a search that it did not need

- **Found by** an independent test of [the fix for early backups](../upgrades/upgrade-early-backup-skips-shard-search.md), which caused it.
- **Symptom.** Behind a stateless filter that passes only the relay's port, the restored relay was never ready.
- **Cause.** The search ran for backups of this version too, and its probe has another port.
- **Fix.** A key's generation records that no search is needed.
- **Cost.** None. Behind such a filter, the restore of an earlier release's backup still waits, and its status names the remedy.
- **Test.** `scenarios/early-backup-behind-port-firewall-is-never-ready`.
