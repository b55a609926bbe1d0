# Unawaited TypeScript sends took cubic time

- **Found by** an independent check of dc4c931b.
- **Symptom.** Of 1,500 sends that shared a recipient, 104 were saved in 91 s. 5,000 sends by handle blocked the event loop for 24 s at a time.
- **Cause.** Each confirmation searched all entries once for each queue that shared a recipient. Sends to distinct recipients all started at once.
- **Fix.** Each recipient has a queue, and an entry is due when it is the first of each of its queues. At most 32 attempts are open. Names are normalized as the relay does, so a decomposed handle and its account's ID share a queue.
- **Cost.** An `Outbox` with a `store` still passes all entries to it at each change. `Outbox.entries` is now a copy. The 1,500 sends take 10 s, as when awaited.
- **Test.** "unawaited sends take linear work and few connections" in `client-ts`, which fails without the fix.
