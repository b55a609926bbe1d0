# The echo bot replied twice after a long absence

- **Found by** an independent reading of the clients, and reproduced on real relays.
- **Symptom.** A bot that was killed between a reply and its acknowledgement, and returned after `retention`, replied again.
- **Cause.** Only the reply's idempotency key prevented that, and it had expired.
- **Fix.** At its start the bot reads its unacknowledged `sent` events, which name every such message. The cost is that read.
- **Test.** `TestEchoBotRepeatsNoReplyWhoseKeyHasExpired`, which fails without the fix.
