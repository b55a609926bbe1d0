# A message's status was wrong once a recipient had been offline for an hour

- **Found by** an independent check of dc4c931b.
- **Symptom.** `delivered_count` fell to 0, and the status became 404 when the last recipient got the message.
- **Cause.** Each delivery's status expired by itself.
- **Fix.** While a delivery is pending or failed, the state has the set of those that arrived, and each restatement, retry and export repeats it. A late last receipt adds one history entry that stands for all. Failed deliveries expire together,
  a retention after the last outcome. [The options](../../replay-from-every-start.md#one-status).
- **Cost.** Up to 33 bytes in a restated delivery, in a field that dc4c931b ignores. A failure can be kept for twice the retention, or as long as another delivery is attempted. Receipts that had expired under dc4c931b stay uncounted.
- **Test.** `delivery.TestStatusLastsAsLongAsAnyDelivery`, which fails without the fix. Its move found that an import must not count as the time of saving.
