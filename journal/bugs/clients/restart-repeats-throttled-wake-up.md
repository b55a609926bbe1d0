# A restart or a change of leader repeats a wake-up despite `Retry-After`

- **Found by** an independent test of dc4c931b.
- **Symptom.** A push service asked for an hour, and got three requests in 7 s of a rolling restart. The `Retry-After` of a 408 was ignored even without one.
- **Cause.** The delays are in memory, and each promotion wakes every device with unread mail, because a wake-up may have been lost.
- **Fix.** A 408 now counts as a 5xx does. The rest is **open**: it needs a record for each throttled subscription. A repeated wake-up loses nothing, and one that is omitted would.
- **Test.** `webpush.TestThrottlingDelaysRetriesAndNewWakeUps`; `meshtest.TestRestartRepeatsAThrottledWakeUp` is an expected failure.
