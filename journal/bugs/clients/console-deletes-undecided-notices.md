# The console acknowledged a token's warning and a stranger's request unseen

- **Found by** an independent check of dc4c931b, in Chromium.
- **Symptom.** After "Acknowledge and clear" and a reload both were gone, and the stranger's 11th message waited with no Allow button.
- **Cause.** The notices existed only as unacknowledged events, and the acknowledgement did not consult them. Events that it read ahead never reached the dialog.
- **Fix.** An acknowledgement stops before a token's warning until that is dismissed and, with `accept: requests`, before a stranger's message until that is allowed, blocked, answered or dismissed.
- **Cost.** Three more requests before an acknowledgement while a stranger has a notice.
- **Test.** `TestConsoleKeepsTheEventsOfUndecidedNotices`, which fails without the fix.
