# After a reload, the console's notice hid an automatic retry

- **Found by** an independent test of the fixes to the clients.
- **Symptom.** With its relay down at the deadline, the console showed a message with `auto_retry` as failed, with Retry, if it came from an earlier page load or another device. The relay later delivered it.
- **Cause.** Only the page that had sent the message knew of `auto_retry`.
- **Fix.** The status of a pending message has `auto_retry`. The console already reads that status for the deadline, within a second of loading the message. [A later fix](console-hides-automatic-retry-without-status.md) covers a relay that stops before it answers.
- **Cost.** A status has one more optional field in the API.
- **Test.** `TestConsoleReportsTheAutomaticRetryOfALoadedMessageWhileItsRelayIsDown`, which fails without the fix.
