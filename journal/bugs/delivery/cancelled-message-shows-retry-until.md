# A cancelled message's status said that the relay still retries

- **Found by** the independent check of clients' records, 62 times in 2,286 cancellations. The fix for notices that overtake the commit caused it.
- **Symptom.** `cancel` returned a status with `retry_until`.
- **Cause.** While a receipt was not committed, the status of every message with `auto_retry` had that field, since a restart would resume its retries. That is false once they have ended.
- **Fix.** A receipt that settles a failure adds no `retry_until`, and keeps the failure's reason.
- **Cost.** Each event that awaits its commit has one more field in memory. Not measured.
- **Test.** `meshtest/timing.TestMessageCancelledBeforeItsReceiptHasNoRetryUntil`, which fails without the fix.
