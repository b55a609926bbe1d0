# The echo bot skipped a new message with a reused key

- **Found by** an independent test of the clients' fixes.
- **Symptom.** After a restart, it acknowledged every later message with the ID of an answered one, without a reply.
- **Cause.** The fix of its repeated replies kept those IDs for the life of the process, but an expired key gives a new message the same ID.
- **Fix.** An earlier reply counts only until the bot has passed its `sent` event. It costs nothing.
- **Test.** `scenarios/echobot-skips-message-of-reused-key`.
