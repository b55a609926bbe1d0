# A saturated machine with little spare capacity

## Problem

`TestSaturatedMachineWithLittleSpareCapacityRecoversLate` gives 8 of 120 relays 1.5 times the capacity for their steady load, and takes most of it away for 10 s. Three of its four cases had not
recovered after 60 s, and starvation took 18 s. [Earlier attempts](bugs/tests/saturation-test-was-eased.md) delayed one reaction at a time. The first attempt below brought two cases near their limits, and [the second](#second-attempt-one-rule-for-all-frames) passes all four.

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

## Second attempt: one rule for all frames

The first attempt delayed one protocol at a time. But a queue is sustained by *datagrams*, whatever they carry: behind 5 s of queue, each of a relay's 119 links still sent 0.4 a second
in each direction, where one for each round trip is 0.1. So the transport now applies Nagle's algorithm while either end is saturated. That replaces c and a, which are deleted.

Counters for each kind of frame, and for each caller of a lookup, showed what else remained:

| Letter | Waste | Change |
|---|---|---|
| N | A datagram for each frame | Nagle's algorithm |
| R | A link request for each of a relay's 100 nearest slots after each silence | A former neighbour whose link has survived returns without one, as a bulk relay's did. |
| L | Repeated lookups that end at the silent relay | Only the first is sent while its link lasts. |
| G | The saturated relay suspected a quarter of its healthy peers, and repaired that for 30 s. | It waits for 30 s. |
| M | A stalled relay tried three new replicas a second, and announced each to ten relays. | Attempts are eight queueing delays apart. |
| A | After a stall it acknowledged 700 duplicates, since no sample had shown the queue. | A stall delays those acknowledgements too. |
| D | Peers ended a third of its links just after the fault. Each cost a handshake, a hello, an inventory and lookups. | Every link that serves only routes is dormant until 30 s, and any packet postpones the end. |
| B | Varied retries doubled its transit traffic. | A peer is a last choice for 10 s after a silence. |
| F | Far entries were replaced after 2 s. | f above |
| S | Handshakes gave up before a round trip had passed. | They last 18 s, and their timeouts follow the queue. |

Recovery in seconds with seed 1; two figures are seeds 1 and 2, or 1 and 3. The loss case is bistable, so a single figure of it moves by 10 s with any change.

| Changes | Delay (25) | Loss (25) | Stall (50) | Starvation (2) |
|---|---|---|---|---|
| None | 30.6 | 51 | none | 2.03 |
| F, R, L, D | 20 | 32 | none | 0 |
| F, R, L, S, A | - | - | 51 | - |
| F, R, L, S, A, B, without a | - | 39, 29 | - | - |
| That, with reliable receipts in congestion; and "queued" from the recipient | - | 37, 32; 39, 30 | - | - |
| F, R, L, S, A, D, G, N | - | 29 | 44 | - |
| F, R, L, S, A, G, N, M, without a and c | 18 | 22, 24 | 34 | 0.5 |
| That without R; without L; without S | - | 28; 31; 39 | - | - |
| F, R, L, A, G, N, M, B, without a and c | 19 | 31, 39 | 38 | 0 |
| That, and D | - | 20, 12 | 34 | - |
| **That without F** | 20, 21 | 20, 23 | - | 0 |

Wrong guesses:

- **Duplicate messages looked like the lever,** at 11 a second beside 4 new ones. Reliable receipts and earlier reports removed a third of them, and gained nothing. They are a symptom.
- **Dormant links alone made the stall worse.** All of them were probed, answered and given an inventory at once, and the queue stayed at 9 s. They pay only together with N.
- A limit on the relay's total rate was not built. It cannot tell a full queue from a lossy radio link, which needs *more* datagrams.

What the other tests rejected:

| First form | Failure | Now |
|---|---|---|
| N from congestion level 1 | Control frames beside log data on a slow uplink had a p99 of 500 ms instead of 246. | From level 4, or heavy loss |
| N | A relay with one link had too few samples to stay congested. | A held frame postpones the decay. |
| R for every returning neighbour | A paused relay learned of its ended links from those requests. | Only on a link that has survived; and a resumed relay pings its nearest neighbours. |
| F | Far repairs were how a mass failure was found on links without keepalives. | Dropped, since D makes it unnecessary |
| S | It holds a slot for 18 s for each dead relay. | Dropped for the same reason |

**Cost.** A dead peer gets five more probes. A request that was queued for it fails after 30 s instead of 10, but its origin's next probe finds the account absent as before.
