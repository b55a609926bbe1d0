# After one outage of an overloaded home, its senders refused nothing

- **Found by** an independent tester of 2edab1ba, on real processes.
- **Symptom.** 40 pairs offered 800 messages a second to a home that took 240. After one pause of 30 s no send was refused, and 27,673 of 71,189 that were saved long after the return failed. With dc4c931b, 55,971 did.
- **Cause.** A message behind its pair's waiting ones bypassed every rule against a standing queue, for as long as one of those was left. So did those for a home that answers `busy`.
- **Fix.** A pair with 8 pending messages is refused once its receipts have been over 10 s late for 10 s. An outage gives no receipts, so its messages still wait.
- **What failed.** The first rule counted the time since a pair last stalled. [A popular account's](popular-account-stops-its-relays-sends.md) senders stall again and again, so 1,603 of 16,065 of their messages had failed after 480 s. With the receipts' rule their queue stays at about 40 s. The test's first bottleneck dropped what exceeded 5 s of queue. It delivered 141 of 4,000 messages with and without the rule, probably because new messages crowd out the oldest one's repetitions. That was not traced; real links push back instead of dropping.
- **Cost.** A busy pair whose backlog needs over 10 s to drain now gets 429, also if its messages would have been in time.
- **Test.** `delivery.TestPairIsRefusedBehindABacklogThatDrainsSlowly` fails without the fix. In the tester's script all 71,198 later sends were refused, and none failed.
