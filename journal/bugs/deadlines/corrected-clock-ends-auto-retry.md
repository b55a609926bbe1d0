# A clock that was corrected after a restart ended automatic retries

- **Found by** an independent test of the core.
- **Symptom.** A relay restarted with its clock 30 days behind, which was then corrected. A waiting message with `auto_retry` failed finally at its first deadline, and its `retry_until` was in the past.
- **Cause.** At the notice of a message from an earlier run, the end of its retries was taken from the calendar clock, although its deadline referred to that clock as it was at the start.
- **Fix.** That end is kept on the monotonic clock from the send or the start on, and the notice and an export restate it on the calendar clock as it is then.
- **Cost.** 8 bytes of memory for each pending or failed message.
- **Test.** `scenarios/corrected-clock-ends-auto-retry` and `TestAutomaticRetriesLastTheirPeriodWhenTheClockStepsAhead`.
