# An echo bot that is killed between two messages with the same ID skips the second

- **Found by** a developer, as the limit of [an earlier fix](late-echobot-skips-message-of-reused-key.md). An independent test of the first attempt showed it for messages that arrive after the bot's start.
- **Symptom.** After the restart, three messages had two replies, and all were acknowledged.
- **Cause.** A `sent` event names only the ID. The first message was acknowledged, so its reply counts for the second.
- **Attempts.** Holding every acknowledgement until the reply's `sent` event passed, and so did holding them only after a repeated ID in the backlog. Both [can stop the bot for good](repeated-id-stalls-echobot-with-backlog.md), so they were undone.
- **Fix.** The bot [matches a reply by its key](../../idempotency-scope.md#the-echo-bot).
- **Test.** `scenarios/killed-echobot-skips-message-of-reused-key` and `scenarios/paused-echobot-skips-message-of-reused-key`.
