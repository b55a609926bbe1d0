# A peer's batching is not a queue

## Problem

The [third check](third-check.md) saw restarts of 53 s and over 60 s with logs of 52 and 37 MB, on links with 20 ms and 1% loss. A start waits until
the primary has the whole local log, and up to 32 MiB of it was uncommitted. So the link carried about 0.5 MB/s, which is close to the
smallest congestion window each round trip.

A loss counted as congestion if the round trip was 25% above its minimum. That minimum dates from an idle link. A busy relay reads its socket every 7 to 20 ms,
and later if it waits for a CPU. So the condition always held, and every random loss shrank the window. The transport's tests had no batching.
Four relays with spare CPU did not reproduce it (1.6 s); 32 relays on 2 cores did.

## Options

Simulated goodput in MB/s, one seed, at 20 ms and 1% loss (`TestBatchingPeersKeepTheirGoodputUnderRandomLoss`):

| A loss is congestion if the round trip exceeds | Reads every 7 ms | 20 ms | 50 ms | Loss behind a real 200 ms queue |
|---|---|---|---|---|
| 1.25 times its minimum + 1 ms (0fa4a26) | 1.5 | 0.5 | 0.2 | 4.1% |
| The same + 40 ms | 33.8 | 21.8 | 1.1 | 4.1% |
| 1.25 times its lowest mean since the last reduction + 1 ms | 33.8 | 14.2 | 2.0 | 4.1% |
| **The same + 20 ms** (845dd98) | 33.8 | 21.8 | 8.7 | 4.1% |
| Never | 33.8 | 21.8 | 11.7 | 5.3% |

A queue of the link's own making shrinks with the window and then rises again, so the new baseline still finds it. The last row is simpler, but keeps
a volunteer's uplink queue full.

## Real processes

The check's scenario, 32 relays on 2 cores, three runs each. The first pair ran in turn, and the others side by side on separate cores.

| | Before | After |
|---|---|---|
| Log after 7 s of large messages, MB | 24, 29, 30 | 57, 43, 62 |
| Restart until ready, s | 42.2, 50.5, 41.8 | 2.0, 2.2, 0.6 |
| Restore of the erased log, s | 43.6; two runs were ended first | 2.5, 2.7, 3.0 |

The margin of 40 ms alone did as well here (2.3 and 1.2 s). Only the first pair ran to the check's verdict, and both passed.

## Price

A queue under 20 ms, or one that other traffic holds at a constant length, now slows a link only once 1/32 of its bytes are lost. Fairness to TCP
was not measured.
