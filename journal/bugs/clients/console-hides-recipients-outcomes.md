# The console gave all recipients of a message one outcome

- **Found by** an independent check of dc4c931b, in Chromium.
- **Symptom.** With one recipient blocking and one unreachable, it showed only "pending" for 4.5 minutes, and then "no route" for both.
- **Cause.** It kept only the names of `undelivered`, and only once the whole message had failed.
- **Fix.** It shows who has the message, and each other recipient's own state and reason, as soon as one has failed.
- **Cost.** None.
- **Test.** `TestConsoleShowsEachRecipientsOutcomeWhileOneIsPending`, which fails without the fix.
