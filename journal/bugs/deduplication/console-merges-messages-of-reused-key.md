# The console showed two messages with one ID as one

- **Found by** an independent reading of the clients, and reproduced on real relays.
- **Symptom.** A key that was used again after its expiry, with equal content, sent a second message. The console hid it, and showed the first one's outcome.
- **Cause.** The ID derives from the key and the content, and the console merged events by ID.
- **Fix.** A `message` or `sent` event with another `sent_at` starts a new message, to which later outcomes apply. Rule 6 of the client guide says so.
- **Cost.** None at the relay. A client that stores messages by ID must compare `sent_at` too.
- **Test.** `TestConsoleShowsBothMessagesOfAKeyThatIsReusedAfterItsExpiry`, which fails without the fix.
