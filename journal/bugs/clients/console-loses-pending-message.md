# The console lost a pending message after an acknowledgement and a reload

- **Found by** an independent test of the clients.
- **Symptom.** The message's text, Retry and Cancel vanished, and the thread never showed its failure.
- **Cause.** The acknowledgement deleted the `sent` event, the only copy of the text that a client can read. An outcome without a `sent` event was not rendered.
- **Fix.** An acknowledgement stops before a message that is pending or retried automatically. It first asks for the status of each failed one, which another client may have retried. A failure whose `sent` event another client has acknowledged gets a bubble without text, with Retry or Cancel.
- **Cost.** A message with "Keep trying" keeps all later events in the mailbox, for up to 7 days, unless it is cancelled.
- **Rejected.** Keeping the text in `sessionStorage`, which ends with the tab.
- **Test.** `TestConsoleKeepsAPendingMessageAcrossAnAcknowledgementAndAReload`, which fails with the earlier console.
