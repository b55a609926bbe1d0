# The retry of a tentative message arrived a second time

- **Found by** one of 24 recorded runs on real processes.
- **Symptom.** One delivery of a message to several recipients was in its mailbox twice, under one ID. That run's record was not kept, so the cause below came from reading the code.
- **Cause.** A tentative message is decided on by the pair's state, which lacks the unconfirmed messages before it. So with a late confirmation, a message that was cancelled and retried at once, with another between its two sends, was logged twice, and both were confirmed. dc4c931b has that too. The model of tentative messages omits cancellations.
- **Fix.** A retry is not logged behind unconfirmed messages. It is held, and decided on as an ordinary attempt once it is confirmed.
- **Cost.** Such a retry takes one more round trip to a replica.
- **Not confirmed.** This may not be what the recorded run showed. A link is ordered, so the confirmation must take a slower path than the retry. On one direct link with 10 and 25% loss, about 9,000
  such retries gave no duplicate without the fix. Nor did 70 recorded runs, 56 of them with eight times the cancellations, or over 30 with the fix and more lists, moves and reboots. In the failing run the recipient's relay had a full disk, a reboot
  and a restart, and was the target or source of three moves. `.ci/real-faults` now keeps the record of a violation.
- **Second search.** Another developer read the deduplication, retries, lists and moves, and found no other cause. Nor did these, which combine lists, cancellations and retries with full disks, restarts and moves:
  over 4,000 seeds of the simulator (from `sim.FirstReissueSeed`), 1,000 of `meshtest.TestRetriedListsArriveOnceThroughRandomFaults`, and over ten recorded runs. The simulator's links are ordered, so it misses the cause above
  too (0 of 300 seeds without the fix). The delivery model reorders packets: it finds that cause in about one seed of five, and passes 500 with the fix.
- **Third search: probably another cause.** The failing run's workload and faults, with more moves and loss, ran ten times at 2edab1ba and ten times without the fix. Half of the messages were cancelled at once, and nine failures of ten retried at once.
  Without the fix, 79 of 41,293 retries arrived behind an unconfirmed message, and one behind its own ID; none arrived twice. With the fix, none of 43,628 did. The usual workload has about a fortieth of those retries,
  and fewer still that are prompt, so even that precondition is unlikely in 24 runs. This does not rule the cause out, and it found no other. Tentative messages have since been removed.
- **Tests.** `delivery.TestRetryOfALoggedMessageIsNoSecondCopy` and `delivery.TestPromisesHoldUnderRandomFaultsWithPromptCancellationsAndRetries`, which fail without the fix.
