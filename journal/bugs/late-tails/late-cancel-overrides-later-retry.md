# An earlier cancellation ended a later retry

- **Found by** an independent test of the fixes of imports and moves.
- **Symptom.** A message was cancelled at a home that was then superseded, and retried at the later one. It ended as cancelled. It was a regression of [handing over cancellations](../moves/superseded-home-drops-retry.md).
- **Cause.** The retry of a pending message recorded nothing, so its deadline equalled the cancelled send's.
- **Fix.** If the message precedes a forced redirect or a data loss, such a retry gives it a later deadline.
- **Cost.** That retry copies the message in the log, and repeats the notice of an overdue one.
- **Test.** `meshtest.TestLateCancellationDoesNotEndALaterRetry`.
