# An outcome's `deadline` did not tell which send it was about

- **Found by** an independent test of clients' records under moves, reboots and clock faults.
- **Symptom.** After a move or a restart to another clock time, the status and the notice had another `deadline` than the 202. After a step back, a retry's 202 had an earlier one than the failed send. Clients then took a notice for an earlier send's, or an old `no` for the retry's.
- **Cause.** [Clients identify a send by its deadline](../delivery/settled-no-after-retry.md), but the same field timed the message, and was converted to each new clock.
- **Fix.** The deadline that the 202 announced is kept apart, and is the only one that clients see. A retry's is at least 1 ms later than that of the send before it.
- **Cost.** 8 bytes in a record whose two deadlines differ; earlier programs cannot read it. A deadline from a wrong clock stays wrong, and after a step back a retry's can be further away than the timeout. The notice is in time all the same, and the Go `Follower` asks for the status after 290 s at the latest.
- **Test.** `meshtest/timing.TestDeadlineNamesItsSendThroughMovesRestartsAndClockSteps`. Two tests in `clock_test.go` had required the converted deadline in the status, and now require that of the 202; their times are unchanged. Two in `lifecycle_test.go` now wait for the notice, and check the conversion in its `retry_until`, to the same 2 s.
