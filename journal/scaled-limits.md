# Route table limits for small clusters

With the default limits, a cluster of under about 40,000 accounts puts nearly every account in every table, so a benchmark
would measure one hop. The goal is 2.5 to 3 hops between strangers, as at full size.

The first guess kept the full-size ratio of one advertised entry per 61 accounts, and a quarter as many follow entries.
It was wrong at both ends. Mean hops of 2,000 uniform pairs in `meshlab route-eval` (converged tables, no processes), by
ring offsets and accounts per advertised entry; the choice is bold:

| Accounts | Relays | default, 61 | default, 30 | 1,4,16, 61 | 1,4,16, 30 | 1,4, 61 | 1,2,4, 30 |
|---|---|---|---|---|---|---|---|
| 1,000 | 16 | **1.44** | 1.43 | | | 1.96 | 1.73 |
| 5,000 | 32 | 1.83 | 1.79 | 2.24 | 2.16 | **2.71** | 2.31 |
| 5,000 | 48 | 2.12 | 2.06 | **2.59** | 2.47 | | |
| 50,000 | 64 | 2.29 | 2.23 | 2.79 | **2.66** | 3.47 | 2.82 |
| 5,000 | 100 | **2.61** | 2.49 | | | 3.86 | 3.06 |
| 5,000 | 200 | 3.07 | **2.77** | | | 4.54 | 3.41 |
| Nostr | 500 | 3.19 | **2.83** | | | 3.91 | 3.14 |
| 50,000 | 1,000 | 3.39 | **2.76** | | | 4.59 | 3.01 |
| 50,000 | 4,000 | **2.93** | 2.50 | | | 3.35 | 2.66 |

Below about 90 relays the ring entries alone cover too much of the ring, so offsets must go. Keeping the far ones is better
than keeping the near ones: at 64 relays, 1,4,16 has 95% greedy success and 1,2,4 has 88%. At 2,000 relays the ratios 61 and
30 gave 3.28 and 2.55; the class there uses 40, which was interpolated and not measured.

Real processes agree roughly: strangers were 2.35 to 2.62 hops apart on 32 relays, and 2.52 to 2.56 on 64.

The cost is that greedy success is 88 to 99% instead of nearly 100%. Do not read a scaled cluster's figure as the product's.

## Greedy success in scaled clusters

Scaled clusters of 640 to 4,000 real relays showed 92 to 98% greedy success. Two causes were in the product, and
[ring-offsets](ring-offsets.md) has them: the ratio of 4 between offsets, and retries that started in recovery mode. The third is
here: the classes below 1,800 relays kept the old offsets after the default gained 8 and 32.

`route-eval`, 50 accounts a relay, 3,000 pairs; greedy success and hops:

| Relays | 1,2,4,16,64 and 30 | 1,2,4,8,16 and 30 | Default offsets and 61 |
|---|---|---|---|
| 200 | 99.60%, 2.72 | 99.60%, 2.65 | **99.90%, 2.60** |
| 400 | 99.47%, 2.86 | 99.60%, 2.74 | **99.90%, 2.86** |
| 1,000 | **99.83%, 2.72** | 99.60%, 2.72 | 99.97%, 2.99 |

I expected five doubling offsets to match seven. They do not, probably because a route then covers more of the ring in steps of 16.
At 64 relays, 1,2,4,8 gives 97.1% against 99.2% for 1,4,16.

Simulated with 400 relays in four sites, a tenth offline and 1,500 messages/s, one seed: 98.9 to 99.1% by 10 s window with the first column's
limits, and 99.6 to 99.75% with the last column's and no follow entries. The backlog after the offline relays' return lowers the whole
runs to 98.35% and 99.15%.

Clusters of 200 to 799 relays now use the default offsets. The class of the 1,000-relay benchmarks is unchanged, so that their figures stay
comparable between versions.
