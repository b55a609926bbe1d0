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
