# Under a former handle, `notices_for` asked for a poll that never returned the notice

- **Found by** an independent test of [the fix for former handles](../handles/former-handle-gets-no-moved-to.md), which caused it.
- **Symptom.** A client that followed the manual polled for 403s while its notice was in the old home's mailbox.
- **Cause.** The refusal was that of the token's account, but the read had no session of that account.
- **Fix.** A read of events that gets such a refusal authenticates again under the ID that it names, on that account's shard. It does so only for an exported account, and only if no account has the handle.
- **Cost.** A second authentication for each such poll.
- **Test.** `meshtest.TestFormerHandleOfAnExportedAccountGetsItsNoticeAndItsNewHome`.
