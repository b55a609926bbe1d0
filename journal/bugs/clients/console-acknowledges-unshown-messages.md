# The console acknowledged messages that it had not shown

- **Found by** an independent test of the clients.
- **Symptom.** "Acknowledge and clear" deleted the first 50 of a conversation's 350 messages, which no control could reach. It also deleted unopened conversations, which had no unread mark, and binary bodies, of which it showed only the size.
- **Cause.** It acknowledged the newest cursor, whatever was on the page.
- **Fix.** The console keeps each event's cursor, and acknowledges up to the first message that has not been on the page, with its current outcome, when the user acted. Conversations count their unread messages, a button shows the earlier ones, and binary bodies appear in base64. A `data_loss` event has a notice that stays. Of a larger mailbox it holds the oldest 1,000 messages besides the newest 5,000, and reads again once those are acknowledged.
- **Cost.** One unread message keeps all later ones. After a reload, every conversation is unread until it is opened.
- **Rejected.** Counting a message as shown once it was rendered: in an open conversation, a flood passes through the page unseen.
- **Test.** `TestConsoleAcknowledgesOnlyShownMessages` and `TestConsoleShowsEveryMessageOfALargeMailboxBeforeItsDeletion`, in Chromium against real relays. Both fail with the earlier console.
