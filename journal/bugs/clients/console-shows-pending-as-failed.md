# The console showed a pending message as failed, or one message twice

- **Found by** an independent test of the clients.
- **Symptom.** After a reload, a retried message appeared as failed, so users typed it again. The list counted messages that were still being tried as failed. After a lost response, the message appeared twice.
- **Cause.** A retry has no event, and the console believed the latest one. An outbox entry with an error was rendered beside its own `sent` event.
- **Fix.** A failure is checked with a status request before it is shown, and again when its conversation is opened or the window gets the focus. If the relay does not answer, the failure is shown as the event gave it. An outcome whose `deadline` precedes the retry's is ignored. Each message repeats its idempotency key in `content_type`, so its `sent` event confirms it without a response.
- **What failed.** Matching an entry to its `sent` event by the text. An independent test typed the text again in another tab, and the failed entry went out too. Proving the key with a 409 instead ends when the relay forgets it, after an hour.
- **Cost and limits.** One request for each failure. Recipients see a `content_type` such as `text/plain; id=…`. Another device's retry shows only at the next check or outcome.
- **Test.** `TestConsoleShowsARetriedMessageAsPendingAfterAReload`, `TestConsoleDoesNotCountAnAutomaticRetryAsFailed` and `TestConsoleShowsAMessageOnceAfterALostResponse` fail with the earlier console. `TestConsoleIgnoresTheSettlementOfAnEarlierSend` delays a poll, so it cannot run with that one. `TestConsoleDoesNotTakeAnotherClientsMessageForItsFailedOne` has the case of the equal text.
