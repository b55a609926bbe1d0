# The console's history showed a failed message like a delivered one

- **Found by** an independent check of dc4c931b, in Chromium.
- **Symptom.** A message to a blocker had no mark in another profile.
- **Cause.** A history has no outcomes.
- **Fix.** Each sent message shows its status, or "outcome unknown" once the relay no longer has one.
- **Cost.** One request for each sent message of a page.
- **Test.** `TestConsoleMarksAFailedMessageInTheHistory`, which fails without the fix.
