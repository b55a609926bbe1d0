# Retire after restore omits account

After a restore, `retire` omits rebalanced accounts.

- **Found by** an independent test.
- **Symptom.** "retire" calls a relay safe to delete while it holds the only copy of an account. Trigger: back up the keys; grow to two shards and run "rebalance"; start "retire"; lose the disk, with the export files, before the imports; restore the backup at the same address; run "retire" again and import its files. CONTROL=1 omits the rebalance. Expected: the repeated "retire" moves every account. Got: the rebalanced accounts are missing from "account list", get no export file, and "retire" prints "It is safe to stop it, and then to delete its directories".
- **Cause**, from reading. internal/relay/account_restore.go:18 and :60 ignore an exported account in shard 1's log while the backup places it on shard 0; :71 then deletes its record. retire lists only the records.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/retire-after-restore-omits-account`, an expected failure.
