# An echo bot that was late answered one of two messages with the same ID

- **Found by** an independent test of the clients and connectors.
- **Symptom.** A sender repeated its key and text after the key had expired, while the bot was down. The bot replied once, and acknowledged both.
- **Cause.** The reply's key had only the message's ID, so the second reply repeated the first.
- **Fix.** The key has `sent_at` too. A kill between those two replies was [another bug](killed-echobot-skips-message-of-reused-key.md).
- **Cost.** None.
- **Test.** `scenarios/late-echobot-skips-message-of-reused-key`. The finder's form of it failed with the former bot.
