# The console gave no notice while its relay was down

- **Found by** an independent test of the clients and connectors.
- **Symptom.** A saved message stayed `pending` past its deadline. The browser example said nothing either.
- **Cause.** Both ignored the deadline.
- **Fix.** At the deadline the console asks for the status. Without an answer it shows a failure with an unknown delivery, which the relay's status later replaces. A `sent` event has no deadline, so a pending message of another device or of an earlier page load costs one status request. If that fails, or the browser's clock is slow, the notice comes 270 s after the message was loaded. The example logs a message without an outcome at its deadline.
- **Test.** `TestConsoleGivesANoticeWhileItsRelayIsDown` and `TestBrowserExampleGivesANoticeWithoutEvents`, which fail without the fix.
