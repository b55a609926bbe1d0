# The test of a saturated machine was eased

- **Found by** an independent reading of the test's history.
- **Symptom.** 50cb6de raised the machine's spare capacity from 1.5 to 2.5 times its steady load, and 5b7d530 shrank it from 8 of 120 relays to 4 of 72. At the former size 4 or 5 of 8 cases failed: recovery took 31 to 33 s after a long queue (limit 25 s), and over 59 s after a stall (limit 50 s).
- **Cause.** Healthy peers kept the queue full. Each sent ring probes through an overloaded relay whenever it answered again or linked again, 3,000 to 4,000 in all. And after a stall, the relay acknowledged every queued datagram on links that its peers had closed, and each acknowledgement came back as a hint: up to 190 a second for each relay, nearly its whole capacity.
- **Fix.** A peer whose link has survived gets no probes, since both ends kept their entries. One with a round trip of over 500 ms gets only the periodic ones. Hints for a session that timed out are 1 s, 3 s and then 8 s apart. Recovery now takes 22 to 24 s and 41 to 45 s.
- **Cost.** If two hints are lost or dropped, a relay that resumes relinks up to 8 s later than before.

| Also tried | Result |
|---|---|
| One hint a second | 53 to 56 s after a stall |
| No replacement of far entries while their peer is linked | About 1 s sooner, but every real failure would be repaired 10 s later |
| No probes for gaps behind a suspected peer | 0.7 s sooner, but it failed the test of mass failures |
| No probes through any new neighbour | At most 2 s sooner |

- **Test.** `TestSaturatedMachineRecovers` has 8 of 120 relays again, with the limits on recovery that were set for the smaller mesh. With a long queue, its datagrams rise 1.98 to 2.06 times. That case has the limit of 2.3 that it had at this size, and the smaller mesh still runs every case, that one with the later limit of 2. `TestHintsForASessionThatTimedOutBackOff` covers the hints.
- **Still open: a spare capacity of 1.5.** The promises hold and no message fails, but three cases have not recovered after 60 s, and starvation takes 32 s. At 2.5 times, the largest load that remains is the senders' repeated requests, about two for each new message. Longer intervals between them [broke the limit on recovery from outages](../../local-health.md). `TestSaturatedMachineWithLittleSpareCapacityRecoversLate` runs the four cases as expected failures.

These were then tried at 1.5 times, with one seed. Each figure is the recovery in seconds, and 60 means none before the trace ended.

| Variant | Delay (limit 25) | Loss (25) | Stall (50) | Starvation (2) |
|---|---|---|---|---|
| Unchanged | 60 | 60 | 60 | 32 |
| A recipient reports "queued" once an answer has waited 400 ms | 60 | 60 | 60 | 31 |
| 1. A request times out only after 15 s | 60 | 60 | 60 | 22 |
| 2. A congested relay commits every 400 ms | 60 | 60 | 60 | 26 |
| 3. A congested relay fails over only after 15 s | 60 | 60 | 60 | 30 |
| 4. The overlay suspects a peer only after 15 s | 60 | 60 | 60 | 0.7 |
| 2 to 4 | 46 | 27 | 60 | 1.3 |
| 1 to 4 | 26 | 45 | 60 | 0.2 |

So no single reaction sustains the overload. With retries, failovers and ring repairs all delayed beyond the fault, three cases still miss their limits, and every real failure would cost 15 s. None was kept.

A later attempt aimed at the repeated requests, of which a saturated relay gets 10 to 20 a second beside 4 new messages. None of it was kept either.

| Variant | Delay | Loss | Stall | Starvation |
|---|---|---|---|---|
| Unchanged | 60 | 60 | 60 | 15 |
| 5. New messages probe a busy or long unanswered destination only every 10 s | 60 | 60 | 60 | 15 |
| 6. A hop drops three in four varied retries for a slow peer, and reports them as queued | 60 | 60 | 60 | 13 |
| 5 and 6, and a congested relay sends receipts reliably and delays acknowledgements by 150 ms | 60 | 59 | 60 | 14 |

The test runs in virtual time, so the machine's speed does not matter: its fingerprints were equal with `GOMAXPROCS` at 2 and 32.

## The margin of the delay case

At 2.5 times, 4 of 24 seeds of the delay case still exceeded 25 s. The queue drains only by the spare capacity, so each needless datagram lengthens the recovery. Temporary counters for each kind of frame showed what a
saturated relay handles in the 36 s from the fault's start, in seed 2: 6,600 datagrams, against 2,900 when steady.

| Beyond the steady load | Count | Cause |
|---|---|---|
| Retransmitted segments that had already arrived | 760, each acknowledged | The first acknowledgement was still in the queue. |
| Link requests | 300, each answered | Their timeout follows the requester's mean round trip, in which one slow peer does not show. |
| Lookups | 170 | Repairs around the suspected relay |
| Duplicate messages | 145 | The senders' retries |
| Epoch inventories | 140 | One follows each end of a silence. |

Three changes were kept:

1. With a mean queueing delay of 100 ms or more, the acknowledgement of a duplicate waits four times that delay, at most 4 s, and so answers several probes.
2. Any new acknowledgement ends the wait for a link's probes. With the first change alone, the peer waited for the delayed one, and reported a second silence.
3. A link request waits at least eight round trips of its own link.

| Variant, with seeds 1 to 4 | Recovery in seconds, ascending |
|---|---|
| No link request to a suspected peer | 19.0, 21.7, 23.6, 24.1 |
| No inventory after a silence, on a link of over 500 ms | 18.5, 21.3, 23.2, 23.4 |
| Change 1, with one queueing delay instead of four | 16.3, 19.6, 21.0, 21.3 |
| The same, and no far link request to a slow peer | 16.3, 19.7, 21.0, 21.3 |
| Change 1, without its bound | 15.7, 18.8, 20.5, 20.6 |
| That, and change 2 | 15.7, 18.3, 20.0, 20.2 |
| Change 2, and no acknowledgement at all for a duplicate soon after another | 15.3, 18.3, 19.9, 20.5 |
| Change 1, and a flapping peer is suspected after 10 s instead of 3 s | 15.7, 18.2, 19.9, 19.9 |
| Change 1, and eight of the link's round trips added to a link request's timeout | 15.0, 17.4, 18.8, 19.2 |
| Change 1, and no link request to a suspected peer, or behind a backlog on a slow link | 14.5, 16.4, 17.9, 18.5. Rejected: a busy satellite link could never be used in a repair. |

| Variant, with 24 seeds | Mean recovery | Slowest three | Datagrams sent during the fault, over the steady rate |
|---|---|---|---|
| Before | 21.9 s | 26.2, 26.3, 28.2 s | 1.98 |
| **The three changes** | 17.5 s | 20.0, 21.3, 23.5 s | 1.40 |
| Those, and the first two rows above | 17.0 s | 19.5, 20.6, 22.2 s | 1.38 |

The last variant was not worth two more rules. Two earlier sweeps of nearly the same code had a slowest seed of 21.5 and 21.0 s, so any commit moves that figure by about 2 s.
The four cases at 1.5 times still miss their limits.

**Cost.** If a congested relay's acknowledgement really is lost, and nothing else is sent on that link, its peer learns of the arrival up to 4 s later and may report a silence meanwhile. A link request to a slow peer that has just
failed waits until the link is down. `TestCongestedRelayCombinesAcknowledgementsOfDuplicates` covers the first two changes. The third has only these measurements.
