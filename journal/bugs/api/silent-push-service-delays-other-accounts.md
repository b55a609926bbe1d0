# One silent push service delayed the wake-ups of every other

- **Found by** an independent tester.
- **Symptom.** With 400 accounts at a service that never answered, a device of another service was woken after 59 s instead of 2 s.
- **Cause.** All hosts shared one FIFO queue and 64 workers, and a request held its worker for 10 s.
- **Fix.** Each host has a queue, and they are served round-robin. A host starts a request only while it has fewer than there are idle workers.
- **Cost.** One host has at most 32 concurrent requests instead of 64. Seven or more silent hosts can still occupy every worker, and another host then waits for its turn, but not for their queues.
- **Test.** `meshtest.TestSilentPushServiceDelaysNoOther` and `TestSilentHostsDoNotDelayAnotherHost`.
