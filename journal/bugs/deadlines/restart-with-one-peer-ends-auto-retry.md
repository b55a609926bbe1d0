# A restart with one answering peer ended automatic retries

- **Found by** an independent test of the core.
- **Symptom.** A message with `auto_retry` was saved under a clock that was 30 days behind. After the correction and a restart of the process, it failed finally at once.
- **Cause.** An overdue message always used the calendar clock, and ignored its step unless the peers agreed both before and after.
- **Fix.** Within one boot, the end of the retries follows from the record's monotonic expiry. After a reboot or a move without a consensus, time counts only if it has passed on both the relay's clock and a peer's. While no peer has answered, the retries go on, and the relay checks again after each `message_timeout`.
- **Cost.** With unconfirmed clocks, the retries can end after `retry_until`.
- **Test.** `scenarios/restart-with-one-peer-ends-auto-retry` and `TestAutomaticRetriesLastTheirPeriodWhenTheClockStepsAhead`.
