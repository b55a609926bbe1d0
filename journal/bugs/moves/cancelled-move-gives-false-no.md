# A cancelled move gave a false "no"

- **Found by** an independent test of [key bindings](../deduplication/restart-drops-untransmitted-auto-retries.md), which caused it.
- **Symptom.** A new home delivered a message with `auto_retry` and was lost. After a forced cancellation of the move, the old home reported `delivery: "no"`.
- **Cause.** The resumed account kept its knowledge from before the export that no copy had left.
- **Fix.** Whenever an account is resumed, its pending messages count as possibly transmitted, as after a restart or an import.
- **Cost.** Their outcome is `unknown` until the recipient answers, even if the export was never imported.
- **Test.** `meshtest/timing.TestOldHomeDoesNotDenyWhatItsSuccessorSent`.
