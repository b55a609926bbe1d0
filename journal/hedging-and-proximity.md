# Hedged forwarding, and choosing next hops by round-trip time

## Problem

At 80 ms, latency is hops times distance, and the tail under faults is the 200 ms in which a relay
waits for a silent peer. Two designs could lower it. Commit `90b828d` has both, behind the limits
`forward.hedged_hops` and `forward.proximity_bits`.

## Timeouts against hedging

A hedging relay also sends each delivery to the next-best peer, with the best one excluded. The copies
share an attempt number, so they merge where they meet.

Simulated, 500 relays, 20,000 messages, one seed. Cells are p50 / p99 in ms.

| Design | 80 ms | 5% of relays paused | 250 ms, 1% loss | Transits a message |
|---|---|---|---|---|
| **Timeout, then detour** | 201 / 283 | 201 / 455 | 631 / 1,081 | 1.7 |
| Hedge at the first hop | 162 / 283 | 162 / 283 | 516 / 934 | 3.6 |
| Hedge at every hop | 162 / 242 | 162 / 242 | 557 / 877 | 9.3 |

Real processes, 80 relays at 4 messages/s each, 80 ms, one run with both designs at the same time:

| Design | p99, ms | Packets a message | CPU, µs a message |
|---|---|---|---|
| **Timeout** | 324 | 15.5 | 3,513 |
| Hedge at the first hop | 287 | 21.3 | 4,225 |

Hedging was expected to help only under faults. It also shortens calm paths, because the better of two
greedy paths wins. Timeouts were kept anyway: their p99 under faults is half of the 1 s target, and CPU
is what runs out first on every large run. Hedging adds 20% to it at all times, and it cannot help on the
last hop. It is the better design for a network with CPU to spare.

## Proximity

A relay prefers a peer with under half the round trip, if that peer's distance code is within 2^bits of
the best. Two bits are about twice the angular gap. The bound still falls at each hop, so there is no loop.

Simulated, sites 80 ms apart and 4 ms across (`meshlab simulate --sites`), one seed for each size.

| Bits | 500 relays, 4 sites: p50 / p99 / p99.9 | Hops | 2,000 relays, 5 sites | Hops |
|---|---|---|---|---|
| off | 86 / 207 / 248 | 2.64 | 86 / 207 / 246 | 2.56 |
| **2** | 86 / 170 / 244 | 2.72 | 86 / 170 / 209 | 2.62 |
| 4 | 85 / 168 / 211 | 2.85 | 85 / 168 / 209 | 2.76 |
| 8 | 51 / 170 / 211 | 3.16 | | |

Two bits remove one crossing between sites from the p99 for 2 to 3% more hops, and were kept. Latency
here moves in steps of 40 ms, so continuous distances would probably show a smaller gain. The kept
version has a margin of 10 ms against noise, where the measured one had 5 ms.
