# An echo bot that was killed between two messages with the same ID skipped the second

- **Found by** a developer, as the limit of [an earlier fix](bug-late-echobot-skips-message-of-reused-key.md).
- **Symptom.** After the restart, three messages had two replies, and all were acknowledged.
- **Cause.** A `sent` event names only the ID. The first message was acknowledged, so its reply counted for the second.
- **Fix.** Each earlier reply counts for one message. A message stays unacknowledged until the bot has read its reply's `sent` event, and those of the answered messages with the same ID.
- **Cost.** The bot holds a backlog's messages in memory, and acknowledges them only after it has answered them all.
- **Test.** `scenarios/killed-echobot-skips-message-of-reused-key`.
