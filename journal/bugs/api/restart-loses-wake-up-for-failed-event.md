# A restart lost the push wake-up for a failed event

- **Found by** an independent test of push wake-ups.
- **Symptom.** A relay restarted in the 2 s between a `failed` event and its wake-up, which then never came.
- **Cause.** A start repeated the wake-up for the newest event of the plain class. That class has messages and `settled` events, but no failures.
- **Fix.** It looks for the newest message or failure, as a running relay does. A `settled` event therefore no longer causes a wake-up after a restart.
- **Cost.** Each restart wakes a device again for a failure that it has not acknowledged.
- **Test.** `meshtest.TestRestartLosesNoWakeUpForAFailure`, which fails at 748df51, and `TestRestartRepeatsTheWakeUpForAFailureOnly`.
