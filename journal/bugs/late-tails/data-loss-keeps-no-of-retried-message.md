# After a data loss, a status said "no" of a delivered message

- **Found by** an independent test of [the fix for forced redirects](../moves/forced-redirect-gives-false-no.md).
- **Symptom.** A message failed with `no`, and its delivered retry was in the lost records. Its status said `no` again.
- **Cause.** Only a forced redirect withdrew such outcomes.
- **Fix.** The `data_loss` event does so too.
- **Cost.** Every retained failure from before the loss has the status `unknown`, even if it was never retried.
- **Test.** `meshtest.TestDataLossWithdrawsADenialWhoseRetryMayBeLost`.
