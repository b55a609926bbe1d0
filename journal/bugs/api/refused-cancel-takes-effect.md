# A cancellation that got 403 took effect

- **Found by** an independent check of dc4c931b.
- **Symptom.** An account was exported while its cancellation was being committed. The request got 403 with `moved_to`, and the message was cancelled.
- **Cause.** The response was the result of a status read that followed the commit.
- **Fix.** The status is also read in the step of the cancellation, and answers if the later read is refused. If that status is not final, the answer is `unavailable`, which denies no effect.
- **Cost.** None.
- **Test.** `meshtest.TestCancellationSucceedsIfItsAccountIsExportedDuringItsCommit`, which fails without the fix.
