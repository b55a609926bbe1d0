# A second `failed` event woke no device

- **Found by** an independent test of [the fix for acknowledged notices](acknowledged-notice-delays-wake-up.md), which caused it.
- **Symptom.** A device acknowledged the provisional notice of a cancelled `auto_retry` message. The final `failed`, without `retry_until`, caused no wake-up.
- **Cause.** Every notice that a cursor had passed provisionally counted as read.
- **Fix.** The mailbox's index marks the failures that are shown again, by the predicate that reads use. They count as unread.
- **Cost.** One flag in each index entry.
- **Test.** `meshtest.TestCommittedCancellationAfterAnUncommittedNoticeWakesAgain`, which fails without the fix.
