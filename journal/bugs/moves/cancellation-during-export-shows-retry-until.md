# A cancellation during an export still showed `retry_until`

- **Found by** two of about 100 recorded runs on real processes, with more cancellations than by default.
- **Symptom.** The cancellation of a message with `auto_retry` answered 200 with `retry_until`, as if its attempts went on. It was a regression of the fix of a cancellation that got 403 and took effect.
- **Cause.** Once the account has left, the answer is the status from before the commit, when a restart could still have undone the cancellation.
- **Fix.** That status is used only after the commit, so it omits `retry_until`.
- **Cost.** None.
- **Another finding.** One of those runs also had a 503 at a group, "the relay's epoch lacks an account or key", outside any fault of that relay. That record was lost, so a group was asked for an
  unlisted handle about 100 times a second, in three runs with renames and faults. All four such refusals that began over 3 s after its own faults did so at an activation, and ended within 0.6 s.
  In the two whose logs were read, one shard had activated 0.2 and 0.7 s after the first relay. A manifest's age omits its time in transit, which can explain that.
  [The design](../../../docs/design/epochs.md#clocks) gives 503 while most peers are in a later epoch, so the answer is right. The checker still reports it.
- **Test.** `meshtest.TestCancellationSucceedsIfItsAccountIsExportedDuringItsCommit/auto_retry`, which fails without the fix. No recorded run has repeated the case since.
