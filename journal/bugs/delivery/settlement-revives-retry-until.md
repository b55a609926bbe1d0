# A settlement showed `retry_until` again for a cancelled message

- **Found by** an independent test of the core.
- **Symptom.** For one commit after a confirmed cancellation, the status said that the relay goes on trying.
- **Cause.** The status took any uncommitted outcome for an uncommitted cancellation, also the later `settled` record.
- **Fix.** A message keeps the position of its failure apart from that of its settlement. It costs 8 bytes of memory for each retained message.
- **Test.** `meshtest/timing.TestCancelledMessageHasNoRetryUntilWhileItIsSettled`.
