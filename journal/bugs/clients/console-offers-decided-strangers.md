# The console offered allowed and blocked strangers again

- **Found by** an independent check of dc4c931b, in Chromium.
- **Symptom.** After a reload, their unacknowledged messages brought the notices back.
- **Cause.** A notice depended only on the event's `stranger`, which describes its arrival.
- **Fix.** The allow and block lists and the account's own answers remove notices.
- **Cost.** Two requests for each page with a new stranger.
- **Test.** `TestConsoleKeepsTheEventsOfUndecidedNotices`, which fails without the fix.
