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
- **Still open: a spare capacity of 1.5.** The promises hold and no message fails, but three cases have not recovered after 60 s, and starvation takes 32 s. In some seeds a correct relay is banned for a minute. At 2.5 times, the largest load that remains is the senders' repeated requests, about two for each new message. Longer intervals between them [broke the limit on recovery from outages](local-health.md). `TestSaturatedMachineWithLittleSpareCapacityRecoversLate` runs the four cases as expected failures.
