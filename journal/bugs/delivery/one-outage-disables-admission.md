# After one outage of an overloaded home, its senders refused nothing

- **Found by** an independent tester of 2edab1ba, on real processes.
- **Symptom.** 40 pairs offered 800 messages a second to a home that took 240. After one pause of 30 s no send was refused, and 27,673 of 71,189 that were saved long after the return failed. With dc4c931b, 55,971 did.
- **Cause.** A message behind its pair's waiting ones bypassed every rule against a standing queue, for as long as one of those was left. So did those for a home that answers `busy`.
- **Fix.** A pair with 8 pending messages is refused once its receipts are over 10 s late, and have become 10 s later still. An outage gives no receipts, and those of a shrinking backlog come ever sooner. In the tester's script, 67,114 later sends were refused, and none of the 4,086 saved ones failed.
- **What failed.** The first rule counted the time since a pair last stalled. [A popular account's](popular-account-stops-its-relays-sends.md) senders stall again and again, so 1,603 of 16,065 of their messages had failed after 480 s. With the second rule their queue stayed at about 40 s, and 22 of 6,297 failed in 400 s. The test's first bottleneck dropped what exceeded 5 s of queue. It delivered 141 of 4,000 messages with and without the rule, probably because new messages crowd out the oldest one's repetitions. That was not traced; real links push back instead of dropping.
- **Three regressions,** found by the next independent tester, came from a second rule: receipts that were late for 10 s, whether or not they got later. After an outage of 120 s, pairs at a third of the home's capacity had 2,007 refusals, and now 2 of 15,757, whose rule was not traced. A home that died during its backlog got 306 of 392 sends to lists refused, and a slow reader 148 of 240. So the state now ends 30 s after the last receipt, and a full mailbox clears it. Both scripts passed once. In further runs on a busy host the first outage's had 4 to 160 refusals, and the dead home's 0 to 27; a margin of 20 s instead of 10 left 4 and 0 in one run each, and was not kept. Their cause was [a receipt out of order](overtaking-receipt-refuses-a-pair.md).
- **Test.** `delivery.TestPairIsRefusedBehindABacklogThatDrainsSlowly` and `TestSlowReaderIsNoOverload` fail without their fixes. `admission.TestOnlyAPairWhoseReceiptsGetLaterIsRefused` has the rule's cases.
