# The console joined a reused key to the earlier message's lone outcome

- **Found by** an independent test of the clients and connectors.
- **Symptom.** A client had acknowledged a `sent` event but not its `delivered`. The key expired and was used again. That message failed, and the console showed it as delivered.
- **Cause.** [Messages were told apart by `sent_at`](console-merges-messages-of-reused-key.md), which an outcome lacks.
- **Fix.** A `sent` event starts a new message after a delivery, or an outcome with an earlier `deadline`. If its own notice overtook it and went to the earlier message, its status is requested; that case has no test. The cost is that status request.
- **Test.** `TestConsoleShowsTheFailureOfAReusedKeyAfterALoneDeliveredEvent`, which fails without the fix.
