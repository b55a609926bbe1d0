# Failures and epochs among large relays

## Problem

Among the 1,000 largest real relays, the pause of one caused 63,000 link requests a second, the failure of an eighth 95,000 with 44,000 lookups, and an ordinary epoch up to 52,000.
Nearly all were between relays that had a link already. Simulated figures are from `BenchmarkSchedule` with the 200 largest of 4,000 Zipf relays, one seed.

## Failures

| Per relay and second, over 30 s | Largest pauses: requests; lookups | An eighth fails: requests; lookups | Greedy then, % |
|---|---|---|---|
| 2281c5e | 6.9; 5.1 | 10.7; 7.3 | 99.52 |
| Backups take over without a request, and bands on a bulk relay wait for its return | 2.9; 3.2 | 6.7; 6.2 | 99.43 |
| Backups wait too, and each small peer gets one request | 1.9; 1.2 | 5.9; 3.8 | 99.07 |

**The trade:** while a quarter of all accounts are down, 0.5% more routes end in recovery mode. All are delivered, and mean hops rose from 2.10 to 2.12.

A slot is bridged only if every rank in between is known to be down. With 15% of the accounts hosted nowhere that leaves many requests. Trusting the exchange for those ranks was rejected: a small relay in between would be unreachable until it noticed the failure itself.
Two first versions left a quiet peer waiting, because the request is also what makes it test the failed relay, and what a redirected peer waits for.

## Epochs that arrive at different times

The simulation had added each epoch everywhere at once, and showed nothing. In the real run, link requests peaked before the first exchange. A hello without the epoch unbound the late peer, so each slot with it
was repaired by a futile request. The late relay then carried over no slot with a peer that had named the epoch. Now the early relay waits until the activation, and the late one distrusts only the agreements made since that hello.
With 2% moved and arrivals spread over 20 s, 24 relays made 7,961 requests before, 5,153 when only rechecks waited, and 1,947 when sweeps and hints did too.

## The floor of relinking

With even placement a 10% change costs 38% of version 0.1's datagrams. Each far entry serves both ends. Movers need 10% of all entries anew and others lose 9%, and each of those is a link of its own, which makes 38% of the links.
Leaving the losses unfilled would meet 20%, but by the same arithmetic only two thirds of the bands would stay occupied. It was not built.

## Time on a saturated shard

Real profiles showed work units to be about three times as long as assumed, from cache misses. A shard of 12,000 accounts spent 10% on rechecks and 10% on sweeps while its messages queued.
Rechecks now skip neighbours at adjacent ranks, and sweeps are ten times rarer. A joining ring gets a third of the node's time, where it had 8 ms of each 64 ms step.
Giving all background work a share of that time too (16885ad) was a mistake, and caused part of those sweeps.

A restarted relay also took the ring for unformed if its four anchors had restarted with it, and then added its accounts in rounds for 5 s. It now asks all of its peers.

## A new base under load

These are the first runs on real processes, at 80 ms on 16 cores of a busy machine. None lost or failed a message.

| Largest relays; accounts | Lead, s | p99, ms | Worst window, ms | Refused |
|---|---|---|---|---|
| 150 of 800; 40,000 | 28 | 250 | 266 | 0 |
| 120 of 8,000; 400,000 (two runs) | 35 | 3,080; 2,228 | infinite; 2,982 | 793; 174 |
| The same | 95 | 463 | 1,442 | 0 |

With the short lead, all exchanges fell into 7 s and saturated the cores. The last run's worst window is a stall of all relays one second after the shared cache had the addresses, before most had begun to relink. It was not profiled.
