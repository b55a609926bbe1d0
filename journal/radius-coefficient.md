# The radius coefficient and the follow-link limit

Figures are from `meshlab route-eval`: the relay's own selection and next-hop code on converged tables, not running
relays. 2,000,000 accounts, 40,000 relays, 10,000 pairs, one seed. Mean hops are good to about 0.01.

## Radius

The design had r = 24 − c · ln(1 + followers) with c = 1/2. On the preferential model that gave 97.6% greedy success, under
the 99% required of every model. A popular account attracts messages from far away in angle. If its follows are not near it
in angle, its relay has nothing closer to offer, and the message needs recovery mode.

| c | Default: hops | Friends of friends | Greedy | Preferential: greedy | Busiest relay | Nostr on 40,000 relays: greedy |
|---|---|---|---|---|---|---|
| 0 | 2.97 | 2.04 | 100% | 100% | 0.06% | 100% |
| 1/4 | 2.90 | 1.99 | 100% | 99.6% | 0.06% | 98.9% |
| **1/3** | 2.87 | 1.98 | 99.98% | 99.3% | 0.07% | 98.5% |
| 3/8 | 2.86 | 1.97 | 100% | 99.1% | 0.09% | 97.8% |
| 1/2 | 2.82 | 1.95 | 99.99% | 97.6% | 0.13% | 96.7% |
| 1 | 2.64 | | 99.47% | | | |

At c = 1 the default graph's busiest relay carries 0.44% of messages, against 0.05-0.06% in the other rows. With skewed
placement, greedy success is 96.1% at 1/2 and 98.8% at 1/3, with equal hops. Every row delivered 100%.

I guessed that only the largest hubs cause the dead ends, and tried c = 1/2 up to a threshold and 1/8 beyond it. A threshold
of 54 followers gave 99.1% on the preferential model for 2.88 hops on the default one; 244 followers gave 98.1% for 2.85. That is no
better than the straight line, so the guess was wrong.

The choice is 1/3. It costs 0.05 hop on the default graph, and the share of routes with five or more hops rises from 0.6% to
1.2%, which moves p99 for uniform pairs from 4 hops to 5. `--radius-scale 1.5` evaluates the old value.

## Follow entries

| Limit | Hops | Friends of friends | Greedy |
|---|---|---|---|
| 0 | 3.92 | 3.55 | 97.8% |
| 512 | 3.39 | 2.86 | 99.5% |
| 2,048 | 2.89 | 2.02 | 99.98% |
| 8,192 | 2.87 | 1.98 | 99.98% |
| 32,768 | 2.87 | 1.98 | 99.98% |

A relay with 50 accounts has about 2,700 follow edges on average, so limits above 2,048 affect few relays: 2,048 costs only
0.02 hop. Follow links pay only together with the embedding. With random angles and all follow links a route takes 3.86
hops, about the same as with none.

## How the evaluation fits in memory

Full tables for 40,000 relays would take 17 GB. All attempts advance one hop at a time, and a relay's entries are derived
when an attempt is there. For a few attempts only the arc that can affect the hop is put in a `route.Table`; a test checks
that the paths equal those through full tables. The evaluation uses exact ring offsets, while a running relay estimates the
far ones and also learns from its bootstrap peers.
