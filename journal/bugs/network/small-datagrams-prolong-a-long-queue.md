# Small datagrams prolonged a long queue

- **Found by** `TestSaturatedMachineWithLittleSpareCapacityRecovers/delay`, which failed once messages left only after their commit.
- **Symptom.** The recovery took 28 to 38 s with six seeds, instead of 19 to 21 s with three. The limit is 25 s.
- **Cause.** The test gives the machine 1.5 times its calm datagrams, and those had fallen by a fifth, while its load behind the queue had not. Of a relay's 150 datagrams a second, 27 were bare acknowledgements.
  Its log also went to the replica in one datagram a commit: behind seconds of queue even that slow link has over 4 KiB in flight, which exempted it from Nagle's algorithm.
- **Fix.** From 4 to 64 KiB, frames that do not fill a datagram now wait too (M). From 400 ms of queue, an acknowledgement waits for half of that delay, and a full window asks for no immediate one (A). The test is unchanged.
- **Tests.** `TestSlowLinkBehindALongQueueFillsItsDatagrams` and `TestRelayBehindALongQueueAcknowledgesWithItsReply`, which fail without the fix.
- **Cost.** Behind such a queue, the last frames of a batch can wait one more round trip. Nothing was measured on real processes.

| Change | Seconds with seeds 1, 2 and 3 |
|---|---|
| None | 28.2, 37.8, 37.6 |
| M | 21.8, 33.0 |
| A, with the whole delay | 23.8, 31.4 |
| **M and A** | 19.2, **28.7**, **28.0** |
| A queued request is repeated after 12.5 s instead of 4; after 25 s | 26.9, 35.9; 25.6, 34.2 |
| A link's timeout follows its latest sample | 27.3, 36.0 |
| The probes of a silent link that serves only routes back off fourfold | 23.8, 32.6 |

**The test's seed passes, and the other two still miss its limit.** The healthy peers' probes are the largest part of what remains, at 60 a second during the fault. Fewer of them would slow the recovery of every lossy link.
A with the whole delay made peers probe more, which `TestCongestedRelayCombinesAcknowledgementsOfDuplicates` rejects.

**The case `loss` has the same cause, and this fix does not help it.** Seeds 1 to 12 take 19.1, 32.3, 36.3, 19.7, 18.9, 41.0, 27.0, 28.5, 26.9, 33.7, 22.3 and 42.4 s, so eight miss the limit. Before the fix the first six took 21.1, 29.6, 34.8, 22.1, 20.9 and 37.4 s.
A private build with about the former capacity, 1.875 times the calm load, takes 17.4, 16.2, 19.2 and 19.4 s with seeds 2, 3, 6 and 12. So the relays are about as fast on a given machine, and the test asks for more than it did. **This is open.**
