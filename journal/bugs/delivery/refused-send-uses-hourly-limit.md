# A send that the log's queue refused counted against `messages_per_hour`

- **Found by** an independent check of dc4c931b, as a lead.
- **Symptom.** A burst that got 429 for a backlogged log used up the account's hourly limit.
- **Cause.** Admission charged the limit, and the queue refused afterwards. A retry did the same.
- **Fix.** The limit is charged once the message is saved or queued.
- **Cost.** None.
- **Test.** `delivery.TestSendThatTheLogQueueRefusesUsesNoHourlyLimit`, which fails without the fix.
