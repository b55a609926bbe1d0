# An epoch change and returning hubs on one saturated machine

## Problem

`RATE=16800 DURATION=48s benchmarks/run wide-area` had a p99 of 1,704 ms and a worst window of 2,851 ms, against 500 and 1,000.
These are single runs on one guest, some beside other work. Each row includes those above it and other changes of that hour.

| Change | p99, ms | Worst second of relinking | Worst window | Refused between live relays |
|---|---|---|---|---|
| Start | 958 | 1,385 | 1,982 | 168 |
| Pace by links | 512 | 589 | 1,901 | 74 |
| A resumed relay dials its former neighbours | 467 | 539 | 1,819 | 39 |
| It requires cookies, and counts no timeouts | 504 | 572 | 1,982 | 37 |
| Not kept: links end after 60 s of silence instead of 10 | 500 | 578 | 1,589 | 18 |
| It takes no delay samples; the hot relay is exempt from `--relay-niceness` | 500 | 630 | 770 | 0 |

`docs/performance.md` has the alternating series at `19098ae`, and the last runs, at `0c2ee35`. Those were on different guests, so I cannot
say how much of the difference is due to the code.

## Relinking

The nearest entries cost about 37 CPU-seconds over all relays: 8 each for signatures and handshakes, 5 for copying entries, and the
rest for lookups and datagrams. Five cores were idle. The plan was to take 6.7 s, but its estimate of datagrams was twice the real count, so the work took 3 s
at 12 cores. The pacer now charges one unit when a slot starts, which makes the plan exact and removes the charges from lookups, dials and links.

I did not make relinking cheaper. Preferring far contacts that already have a link would save an estimated 0.8 of 27 cores, in seconds that are under 500 ms anyway.
The price of the slower pace is that no far entry exists at a short lead's activation: 2.78 hops in that second instead of 2.70.

The slowest second is now the one after the publication, when saves take 150 to 250 ms longer. Every relay then syncs its manifest file on the same disk.
That is the probable cause; spreading those writes is untested.

## Resuming

The worst window was never the relinking. It holds the three seconds after the hubs resume, in which 2% of its messages are for them.

| Seconds | What a hub does |
|---|---|
| 0 to 0.9 | It reads about 7,000 old datagrams and up to 450 old sends. That is 0.2 CPU-seconds, but it gets a quarter of a core. It learns that about 390 links have ended. |
| 0.9 to 2 | It links its 100 neighbours again. |
| 2 to 3 | Hints reach up to 1,000 senders. |
| 3 to 5 | The hottest receives 20,000 waiting messages. |

| Change | Own gain |
|---|---|
| Former neighbours are the first candidates | About 180 neighbour changes instead of 300, and 0.2 to 0.9 s for the second step instead of 0.9 to 1.2 |
| Cookies, and no timeouts counted | `TestHotRecipientReturnsToABacklogFromEveryRelay`, 8 seeds: 44 to 53 s instead of 45 to 77 |
| No delay samples for 2 s | The hub's congestion level stays under 0.6 instead of reaching 4, which had refused sends |
| A quarter of a popular account's hints leave at once | Simulated, 400 relays: the first second's messages to hubs have a p90 of 1.2 s instead of 1.9 |
| A near contact ends a lookup; closed links are rerouted under congestion; only a new contact pays for probes | Not measured apart. Before them, one hub kept 8 slots pending and 128 probes running for over 2 s. |

The first change alone made that test fail: 108 s against a limit of 75, and a mean of 66 s over 8 seeds instead of 53. The second removed the regression.

Keeping links for 60 s restored the four small hubs a second sooner. The hot one then drained at only 4,000 messages a second, and the window still missed.
It costs five times the probes for each dead peer and helps no longer pause, so the timeout stays.

What remains is the hot relay's share of a core. At the load generator's priority it is linked after 0.6 s.
