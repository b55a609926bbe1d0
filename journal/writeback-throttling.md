# A saturated machine stalls its own disk

## Problem

With 1,000 relays at 30,000 messages/s on a guest whose host took 7 of 32 cores, the disk did 254 flushes/s instead of 2,100,
at 1.3 ms each: it was mostly idle. Commits took 4.5 s, 2,080 primaries were replaced, and 25,476 of 450,000 sends were refused.

The block layer's writeback throttle admits few flushes and metadata writes at a time. The explanation that fits is that a
thread in `fsync` keeps its slot while it waits for a CPU, which relays then did for 530 ms a second. That is inferred; no
trace of it was kept. Slow commits then time out, and each failover adds about ten blocking syncs.

## Changes

1. Blocking syncs go through Linux AIO, so a kernel worker performs them. Log writes already did.
2. A primary's timeout grows by three times the local disk's latency, at most 2 s. A silent link still fails over at once.

Real processes: 250 relays and the load generator on 6 cores, a step from 0 to 7,500 messages/s 3 s after start-up, 12 s, in
turn. Other jobs used the same disk.

| | p99, ms | Failovers | Timeouts of a primary | CPU, µs |
|---|---|---|---|---|
| Before | 3,408, 1,327, 1,622 | 143, 53, 113 | 817, 315, 641 | 702, 683, 702 |
| 1 | 2,032, 365, 1,933 | 131, under 50, 70 | 623, under 50, 362 | 714, 676, 696 |
| **1 and 2** | 975, 418, 2,458 | under 50 in all | 72, under 50, 184 | 684, 694, 716 |

The second change ends the failovers. Neither gain in p99 exceeds the noise. With both, the 1,000 relays above lost 8 cores to
the host, committed in 1.3 s, replaced 202 primaries and refused 130 sends; that is one run each. Losing 11 cores still caused
33,327 refusals, with two other experiments switched on. That guest ran Linux 6.18, which refuses some non-blocking log
writes, so more of its syncs blocked than on 7.3.
