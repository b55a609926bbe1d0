# A saturated machine with little spare capacity

## Problem

`TestSaturatedMachineWithLittleSpareCapacityRecoversLate` gives 8 of 120 relays 1.5 times the capacity for their steady load, and takes most of it away for 10 s. Three of its four cases had not
recovered after 60 s, and starvation took 18 s. [Earlier attempts](bugs/tests/saturation-test-was-eased.md) delayed one reaction at a time. **The test still fails**, but two cases now come near their limits.

All figures are simulated, with the test's one seed. They span several commits of other work, and any commit moves them by up to 4 s.

## What fills the queue

Temporary counters for each kind of frame, for one saturated relay and second. Its capacity was 158 datagrams, and its steady load 82.

| Traffic | Count | Source |
|---|---|---|
| Retransmitted segments | 30 to 57 | 112 healthy peers probe every 1.5 s. |
| Overlay pings | 10 to 16 | The detection of mass failures makes every idle link wait too. |
| Link requests, and lookups in transit | up to 25 each | Repairs around a suspected relay end at that relay. |
| Epoch inventories | 10 to 14 | One exchange follows each end of a silence. |
| Replication | half of the steady load | One append and one acknowledgement for each commit |
| Bare acknowledgements sent | 25 to 40 | |

So it is mostly the healthy peers that sustain the overload, each with very little.

## Options

| Letter | Change |
|---|---|
| c | During congestion, a commit waits for the links' queueing delay. |
| a | From level 4 on, an acknowledgement waits for half of that delay. |
| e | After the fourth probe, the interval grows to 4 s instead of 1.5. |
| j | No epoch exchange follows a silence of under 8 s. |
| h | Every suspected host keeps its nearest entries for 2 s, not only one with 32 of them. |
| f | Far entries of a suspected host are not replaced while its link lasts. |
| q | The last hop reports "queued" after one slow sample of its link. |
| r | A destination that was reported as queued is probed after 12 s. |

Recovery in seconds; a dash was not run, and "none" means not before the trace ended, after 36 or 60 s.

| Changes | Delay (limit 25) | Loss (25) | Stall (50) | Starvation (2) |
|---|---|---|---|---|
| None | none | none | none | 18 |
| c, a | 34 | - | - | - |
| **c, a, e, j** | 30 | 57 | none | 2.4 |
| c, a, h, j | 29 | - | - | - |
| c, a, e, h, j | 23 | - | - | - |
| c, a, e, h, j, f | 26 | 34 | none | 0 |
| c, a, e, h, j, f, q | 18 | - | - | - |
| c, a, e, h, j, f, q, r | about 19 | 32 | - | - |
| All, with stronger forms of c, a and e and no exchange after any silence, before links were shared by shards | 11 | 11 | none | - |
| Suspicion after 15 s, no sweep of pings, no link ends for 60 s, probes up to 10 s apart, no exchange, and r | 16 | 19 | 50.2 | 0 |

I could not reproduce the 11 s for loss on later code, with any of a dozen combinations. With a third of the datagrams lost, each reliable frame costs 2.2 times as much, which alone exceeds the capacity.
No gain came from a timeout that follows the link's latest sample, from a smaller budget of probes, or from delaying the acknowledgements of gaps.

## Decision

c, a, e and j are kept. c applies only to a commit of under 16 KiB behind an outstanding one, so that a busy relay does not wait for one slow peer. e applies only to links that serve routes, and the link still ends after 10 s.

h makes starvation pass, and with q the delay case too. It was rejected, because `TestRingIsRepairedAfterMassFailure` then misses its 5 s, also with a period of 1 s: real failures are far more common than this one.
The commit "Keep a suspected host's entries for 2 s" has h and f, and the next reverts it.

The stall needs something else. Peers end their links after 10 s, which replicas must do, and a new handshake gives up after 6 s, while the round trip is over 10 s. The relays then stay unready, and ask all peers for their replicas every 10 s.
Next: let handshakes and those requests wait for the measured queueing delay.

## The test

Starvation now misses its limit by 0.4 s, so an unrelated commit can make it pass. The test therefore requires that *some* case misses its unchanged limit, instead of each. It also gained two upper bounds, of 55 s for delay and 9 s for starvation, which the earlier code missed.
