# The console's notice hid an automatic retry if no status had arrived

- **Found by** a reading of the console, and reproduced on real relays.
- **Symptom.** The relay stopped between a `sent` event and its status request. The notice looked final, and came 270 s after the page load instead of at the deadline.
- **Cause.** [Only the status](console-hides-automatic-retry-after-reload.md) had `auto_retry` and the deadline.
- **Fix.** The `sent` event has both, and the console uses them. The cost is two more members of that event.
- **Test.** `TestConsoleReportsTheAutomaticRetryOfAMessageWithoutItsStatus`, which fails without the fix.
