# The overlay of a relay with four accounts

## Problem

With Zipf placement the median relay hosts 4 accounts and 36,000 such relays run, so their background work decides the CPU a message. On real machines, relays with 9 to 17 accounts
had up to 47,000 route entries, and used 15 ms of CPU a second two minutes after a cold start. At full size, two of eight bootstrap relays had not joined after 100 s.

Figures are simulated with `BenchmarkSchedule`, one seed, unless they say otherwise. 40,000 relays would need about 80 GB, so the largest runs had 4,000 Zipf relays and 16,000 even ones.
Times are wall time on a busy machine, and only large ratios count.

## Steady state

4,000 relays, 200,000 accounts, `advertised_entries` 16,000, a tenth offline, with churn and routed messages. Means for the relays with under 10 accounts, 2281c5e against 6e9281c:

| A second | Before | After | Change |
|---|---|---|---|
| Overlay time, ms | 0.56 | 0.035 | At most 1,024 advertised entries an account, and no offsets above 64 beside a bulk peer. Each sweep had walked the whole table once for each of those wide bands. |
| Abandoned handshakes, of 5 datagrams each | 0.13 | 0.01 | Redials slow down by the ratio of peers to lost relays. |
| Lookups | 0.135 | 0.054 | Follow lookups in proportion to the accounts |
| Keepalives | 0.46 | 0.33 | One every 2 s for a relay, not one every 20 s for a link. With 10 to 255 accounts: 0.95 to 0.09. |
| Datagrams | 2.56 | 1.46 | |
| Peers; entries | 88; 12,500 | 55; 4,200 | |

Mean hops rose from 1.96 to 2.01. A keepalive every 4 s failed `TestMassFailureIsDetected…`: 13% of dead links were left after 30 s, against 6% at 2 s.
That test is near its limit by construction, since one relay in eight there has no dead nearest link from which to start.

783cdb4d then moved its seed from 13 to 15 of 144 links, over the limit of a tenth. That commit was not the cause: over seeds 0 to 7, the mean
was no lower without it. A lost ping now causes 32 more instead of 24.

| Variant, simulated | Dead links that look live after 30 s, of 139 to 155, by seed | Mean |
|---|---|---|
| 24 pings, without 783cdb4d's idle pings | 13, 20, 7, 15, 14, 15, 17, 19 | 10.3% |
| 24 pings | 15, 20, 3, 14, 13, 18, 15, 16 | 9.8% |
| 24 pings, a keepalive every 1.5 s | 12, 17, 4, 9, 15, 16, 16, 12 | 8.6% |
| **32 pings** | 6, 13, 1, 14, 10, 15, 14, 18 | 7.8% |
| 48 pings | 5, 13, 1, 11, 3, 15, 9, 16 | 6.2% |

With 32, three of those seeds still exceed a tenth. 48 would double the pings after every single departure, and neither was measured at scale.

## Cold start

| 1,500 Zipf relays | Last join, s | Datagrams of a relay with under 10 accounts; with 10 to 255; bulk |
|---|---|---|
| Every relay adds its accounts in doubling rounds | 18.9 | 940; 2,520; 12,800 |
| **Bulk relays add all at once** | 12.5 | 520; 1,210; 16,800 |
| And small relays wait 6 s for a stable ring before far entries | 11.7 | 490; 1,170; 15,800. Not kept. |

Small relays had linked into a sparse ring, and relinked when four fifths of all accounts arrived in the last round.

## Bootstrap relays

8,000 relays start at once, and each of three bootstrap relays takes 400 µs a datagram.

| | Their joins, s | Their datagrams |
|---|---|---|
| Not taken as anchors | 10, 26 and 27 | 50,000 |
| And a joiner waits while its handshake is being answered, and timeouts are bounded | median 15, at most 21 | 33,000 |

The first guess, that joiners anchored there, was a small part: it has no run of its own. A joiner visited the next bootstrap relay after 750 ms, so slowness multiplied the load.
And a lookup's timeout was 32 times the queueing delay at its start, up to 128 s, which probably explains the 100 s. The two changes were not separated.
A version that also waited for the referral was dropped for its extra state, after it had moved the one seed of the NAT test over its limit; that test's p99 was then on a boundary for either version.

## Follow entries against shortcuts

A follow entry costs about 12 datagrams. An account starts a conversation about once a minute, over some 60 edges, so an entry saves its first 1.5 hops after an hour: hence a rate in proportion to the accounts.
But the angularly shortest edges also fill the gaps between the ring offsets, for every message. That was the regression of [quiet-relay-regression](quiet-relay-regression.md), which had dismissed it.

| 1,000 relays of 50 accounts, tables as meshlab scales them, 46 s after the start | Mean hops | Six or more, % | Greedy, % |
|---|---|---|---|
| Version 0.1 | 2.88 | 0.31 | 99.58 |
| 0.25 lookups a second | 3.01 | 0.78 | 99.45 |
| With exact far entries | 3.01 | 0.74 | 99.35 |
| One lookup a second | 2.94 | 0.50 | 99.59 |
| **0.25 a second, after one for each account at once** | 2.88 | 0.32 | 99.58 |

On 1,000 real relays, two runs gave 2.84 hops, 0.50% and 0.43% with six or more, and 99.65%; version 0.1 had 2.91, 0.47% and 99.6%. Other work saturated the machine in both,
so their p99 of 606 and 512 ms says nothing about the routes, and a quiet run is still needed.
