# A notice that overtook the commit woke no device, and lacked `retry_until`

- **Found by** an independent test of [the fix that made `delivered` final](../delivery/failed-follows-delivered.md).
- **Symptom.** A receipt could not be committed, so a `failed` event stood for it at the deadline. No push followed. With `auto_retry` it had no `retry_until`, which says that the relay has stopped, although a restart would try again.
- **Cause.** Only appended events caused wake-ups, and that notice is not in the log. Any other such notice was passed over too if the account had a newer uncommitted event. An uncommitted cancellation lacked `retry_until` in the same way.
- **Fix.** While an account's newest event is not committed, its devices are woken for each notice that has overtaken it. Both notices and their statuses have `retry_until`, and a committed cancellation is shown again without it.
- **Cost.** A device that was woken for such a notice can be woken again at its commit.
- **Not changed.** Without a lease, a read that leads only to `delivered` gets 503. The message has arrived, so no notice is due, and serving it would [show nearly every sender's old state](event-stream-refused-without-lease.md).
- **Test.** `meshtest.TestNoticeThatStandsForAnUncommittedReceiptWakesADeviceAndHasRetryUntil` and `TestProvisionalNoticeWakesADeviceAndEndsNoAutomaticRetries`.
