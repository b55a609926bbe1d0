# A short outage while loading made the console show delivered messages as failed

- **Found by** an independent test of the fixes to the clients.
- **Symptom.** The relay stopped between two pages, and 1,000 delivered messages at once showed "failed, delivery unknown".
- **Cause.** The console [took the deadline from each `sent` event](console-hides-automatic-retry-without-status.md), and treated one that had passed long ago as missed by the relay.
- **Fix.** A deadline before the last full page gives no notice, because the outcome is on an unread page.
- **Cost.** Such a message shows as pending for up to 270 s of an outage. It then shows as failed with an unknown delivery until the relay answers, since it may have failed.
- **Test.** `TestConsoleGivesNoEarlyNoticeForOutcomesOnAnUnreadPage`, which fails without the fix.
