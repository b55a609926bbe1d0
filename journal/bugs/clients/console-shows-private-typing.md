# The console showed a private typing indicator in a conversation of several

- **Found by** an independent check of dc4c931b, in Chromium.
- **Symptom.** A member's indicator for the user alone appeared in the open conversation.
- **Cause.** It matched only the sender.
- **Fix.** It matches the set of accounts, as messages do, and ends when another conversation opens.
- **Cost.** None.
- **Test.** `TestConsoleShowsAnIndicatorOnlyInItsOwnConversation`, which fails without the fix.
