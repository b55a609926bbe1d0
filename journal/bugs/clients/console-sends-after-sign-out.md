# The console sent a message that its sign-out had deleted

- **Found by** an independent check of dc4c931b, in Chromium.
- **Symptom.** With a slow reload, a retrying message was sent after the next sign-in. Correspondents' handles stayed in the tab after any sign-out.
- **Cause.** The page ran on after `sessionStorage.clear()`, and stored its values again.
- **Fix.** A sign-out stops the outbox, and nothing is stored after it. The confirmation says if a message may still arrive.
- **Cost.** None.
- **Test.** `TestConsoleSendsAndStoresNothingAfterASignOut`, which fails without the fix.
