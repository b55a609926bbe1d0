# A burst of large messages to one account gave its relay's other sends an unknown outcome

- **Found by** an independent tester of 21b0806e, on real processes.
- **Symptom.** 1,500 messages of 16 KB reached a relay with 20 Mbit/s down and 5 up within 2 s. In a third of the runs, up to 173 of 780 sends of its other accounts got 503.
- **Cause.** The home [answers `busy`](popular-account-stops-its-relays-sends.md) only once an answer has waited 2 s. By then its log has 5 MB, which it needs 16 s to copy twice.
- **Fix.** The oldest answer knows how many bytes it has passed, which gives the log's rate. Requests from 2 KiB on get `busy` after 0.5 s, if all that waits would take 4 s at that rate. The tester's script then passed 9 runs of 9 on a busy host, and 5 of 10 without the fix.
- **What failed.** The first form asked only whether the log was backlogged. It passed the script, but a saturated shard is always backlogged, and would have refused its large requests for good. `TestSteadyLogWithSlowCommitsTakesLargeRequests` shows that.
- **Cost.** A stall of 0.5 to 2 s with 1 MiB of waiting requests now makes their senders repeat the large ones.
- **Test.** `delivery.TestBurstOfLargeRequestsStopsAtASlowLog` fails without the fix.
