# Console acknowledges unshown messages

The console's "Acknowledge and clear" deletes messages that it has not shown.

- **Found by** an independent test.
- **Symptom.** The console's "Acknowledge and clear" deletes messages that it cannot show. Send 350 to one account: the first 50 are unreachable, and then gone. So are unopened conversations, which have no unread mark.
- **Cause**, from reading. `console/assets/conversations.js:128,152`
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
