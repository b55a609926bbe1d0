# The console showed a pending message as failed, or one message twice

- **Found by** an independent test of the clients.
- **Symptom.** After a reload, a retried message appeared as failed, so users typed it again. The list counted messages that were still being tried as failed. After a lost response, the message appeared twice.
- **Cause.** A retry has no event, and the console believed the latest one. An outbox entry with an error was rendered beside its own `sent` event.
- **Fix.** A failure is checked with a status request before it is shown, and again when its conversation is opened or the window gets the focus. If the relay does not answer, the failure is shown as the event gave it. An outcome whose `deadline` precedes the retry's is ignored. An entry is hidden while a new `sent` event has its content. If it has expired meanwhile, the console posts its key with a recipient that does not exist. Only a 409 proves that the relay has saved it, and the key is then repeated.
- **What failed.** The first version took the status of the equal message as that proof. An independent test of the fix typed the text again in another tab, and the failed entry went out too. `TestConsoleDoesNotTakeAnotherClientsMessageForItsFailedOne` has that case.
- **Cost and limits.** One request for each failure. Another device's retry shows only at the next check or outcome. An expired entry whose key the relay has forgotten stays beside its message, as "may have been sent".
- **Test.** `TestConsoleShowsARetriedMessageAsPendingAfterAReload`, `TestConsoleDoesNotCountAnAutomaticRetryAsFailed` and `TestConsoleShowsAMessageOnceAfterALostResponse` fail with the earlier console. `TestConsoleIgnoresTheSettlementOfAnEarlierSend` delays a poll, so it cannot run with that one.
