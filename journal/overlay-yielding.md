# Relinking yields to messages

## Problem

With 1,000 relays on one machine and 10 s of lead time, all relays relinked at once and p99 reached 1,851 ms. Relinking ran at its
planned rate however busy the machine was, and unpaced from activation on. At 40,000 relays a lasting overload also cut the median
table to 4,793 entries: claim replies came late, so relays distrusted honest peers, and the longer routes added load.

## Changes

| Commit | Change |
|---|---|
| `7de97cc` | Paced work slows down with the links' queueing delay, also after activation. The delay raises the throttle level. Under overload, a missing claim reply proves nothing, and a scan stops at its first timeout. |
| `0ef65b0` | Announcements and nearest links may use the whole lead time. A fixed slowdown of 2 could delay a sparse ring past activation. |
| `4e63565` | Paced work runs in batches 200 ms apart. A relink with under 30 s starts slowly, because all relays start before any queue shows. |

## Measurements

The first two changes were reported to lower the worst window of `benchmarks/run wide-area` from 2,982 to 975 ms. The logs of those runs
are lost, so this is a smaller repeat: 130 real relays on 4 cores of a busy machine, 1,200 messages/s at 80 ms, an epoch with 10 s of lead
time, and one hub paused at its activation. One binary had the pacing changes switched off in turn; three alternating runs.

| | Worst 10 s p99, ms | p99, ms | Mean hops | Delivered per CPU-second |
|---|---|---|---|---|
| None | 582, 614, 631 | 520, 549, 541 | 2.38, 2.39, 2.37 | 401, 402, 397 |
| Yielding to the delay | 1,008, 496, 438 | 762, 451, 418 | 2.53, 2.49, 2.47 | 361, 366, 368 |
| Batches and a slow start too | 549, 496, 455 | 459, 451, 434 | 2.45, 2.55, 2.50 | 373, 367, 368 |

Together they take about 110 ms off the worst window. The third change shows no gain of its own, unless it is what prevented the 1,008 ms run.
The price is that messages use a table without all far entries for a while: 0.12 hop, 8% of throughput per CPU-second and 1.7 points of
greedy success over the run. With the usual 5 minutes of lead time, nothing slows down below 60 ms of queueing delay.

The two guards have tests (`TestOverloadDefersDistrust`, `TestLookupTimeoutsDoNotExtendScans`) but no measured gain.

## Known cost

Heavy loss counts as queueing delay. A relay on a permanently bad link therefore makes no follow lookups, fills its far entries slowly, and
never distrusts a peer for ignoring claim requests. Retries on varied paths still avoid such a peer.
