# `account delete` dropped pending sends

- **Found by** an independent test.
- **Symptom.** Saved messages of a deleted account neither arrived nor had a notice.
- **Cause.** Deletion purged them by design.
- **Fix.** It waits up to 5 s for them, and is refused if any is still attempted, automatic retries included. The check and the deletion are one step of the shard. `--force` drops them. Delivering them after the deletion was rejected: it needs the key that the command promises to erase, and nobody could read a failure notice.
- **Cost.** A script that deletes a busy account must suspend it and wait, or pass `--force`.
- **Test.** `meshtest.TestDeletionDropsNoPendingSend`, `TestDeletionIsRefusedWhileSendsArePending`.
