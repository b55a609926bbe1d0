# An echo bot that was killed between two messages with the same ID skipped the second

- **Found by** a developer, as the limit of [an earlier fix](bug-late-echobot-skips-message-of-reused-key.md).
- **Symptom.** After the restart, three messages had two replies, and all were acknowledged.
- **Cause.** A `sent` event names only the ID. The first message was acknowledged, so its reply counted for the second.
- **Fix.** Each earlier reply counts for one message. If the backlog at a start has an ID twice, the bot acknowledges neither message until it has read their replies' `sent` events.
- **Cost.** A start reads the backlog's messages twice. After a repeated ID, the rest of the backlog is acknowledged only once it is answered, so its replies must fit in the account's share.
- **Rejected.** Holding every message until its `sent` event passed the test too, but gives every backlog that cost.
- **Limit.** By reading, the second message is still at risk if it arrives after the start, while the first awaits its reply.
- **Test.** `scenarios/killed-echobot-skips-message-of-reused-key`.
