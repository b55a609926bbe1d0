# A restart revived expired failures

- **Found by** an independent tester of the core.
- **Symptom.** A failed message had expired, and its client sent it anew with the same key after a restart. It got the old 202, and nothing was sent.
- **Cause.** An expiry wrote no record, and a replay gave every failure a whole retention.
- **Fix.** An expiry is recorded. A replay also subtracts the uptime that the log's ticks prove, so frequent restarts keep no settled failure for ever.
- **Cost.** About 100 bytes of log for each failure, with no commit of their own.
- **Limit.** A full disk omits the record, and a compaction or a move restarts the age of a failure that has not expired. The retention is then longer.
- **Test.** `meshtest/timing.TestRestartDoesNotReviveAnExpiredFailure` and `TestFailureExpiresAfterAnHourOfUptimeAcrossRestarts`.
