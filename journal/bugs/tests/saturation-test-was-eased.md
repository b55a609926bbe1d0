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
