# A cancellation during an export still showed `retry_until`

- **Found by** two of about 100 recorded runs on real processes, with more cancellations than by default.
- **Symptom.** The cancellation of a message with `auto_retry` answered 200 with `retry_until`, as if its attempts went on. It was a regression of the fix of a cancellation that got 403 and took effect.
- **Cause.** Once the account has left, the answer is the status from before the commit, when a restart could still have undone the cancellation.
- **Fix.** That status is used only after the commit, so it omits `retry_until`.
- **Cost.** None.
- **Not traced.** One of those runs also had a 503 at a group, "the relay's epoch lacks an account or key", outside any fault of that relay.
- **Test.** `meshtest.TestCancellationSucceedsIfItsAccountIsExportedDuringItsCommit/auto_retry`, which fails without the fix. No recorded run has repeated the case since.
