# What the bug fixes after dc4c931b cost in calm traffic

The fixes add work to common paths: a second connection between a group's machines, a gate on every request, accounting for histories, and the timers of the
[time breakdown](time-breakdown.md). This comparison asks whether any of it shows.

## Method

An idle 32-core AMD EPYC machine ran dc4c931b and 8c958a4f alternately, three times each. The workloads' seeds had not been used in tuning.

| Workload | `meshlab generate` | `meshlab bench` |
|---|---|---|
| Groups | `--conversation-share 0.8 --accounts 20000 --relays 40 --placement zipf --rate 10000 --duration 12s --seed 77` | `--rtt 80ms --groups 2` |
| Dense | `--accounts 400 --relays 4 --rate 40000 --duration 8s --seed 78` | No added round trip |

## Results

| Workload | Version | p50, ms | p99, ms | CPU time per message, µs |
|---|---|---|---|---|
| Groups | dc4c931b | 153.6, 153.6, 153.6 | 303, 307, 303 | 511, 532, 473 |
| | 8c958a4f | 151.6, 153.6, 151.6 | 303, 303, 303 | 464, 491, 472 |
| Dense | dc4c931b | 44.0, 40.4, 38.4 | 254, 125, 193 | 60.4, 54.9, 51.3 |
| | 8c958a4f | 38.9, 37.9, 36.9 | 154, 188, 108 | 54.5, 53.5, 49.5 |

No run refused or lost a message. Every difference is within the spread of the runs, so the fixes have no measurable cost here, and no gain either. Fixes after
8c958a4f are not in these figures, and neither workload saturates a relay.

## At the end of the round

[The manual](../docs/performance.md#calm-traffic) has three alternating runs of 2df9abb5 and dc4c931b. These are their medians as ratios.

| Workload | p50 | p99 | CPU time a message |
|---|---|---|---|
| The 60 largest relays | 1.53 | 1.19 | 0.80 |
| 40 Zipf relays | 1.60 | 1.31 | 0.90 |
| 32 quiet relays | 1.65 | 1.33 | 0.88 |

**The aim of at most 1.05 for the p99 is missed.** The 80 ms are one round trip to a replica, the price of [commits in sequence](commits-in-sequence.md), without which one failed disk could lose a message.
The host was busier during the runs of dc4c931b, which flatters the last column: against its best runs, the ratios are 0.82, 0.95 and 0.91.
