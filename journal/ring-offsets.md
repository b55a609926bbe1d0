# Good routes before the follow links exist

## Problem

The first run at 40,000 relays had 98.0% greedy success and 3.6 hops between strangers; `route-eval` had promised 99.99% and 2.87.
Real graphs at 10 accounts a relay, and skewed placement, missed 99% even on converged tables.

`route-eval --follow-entries 0` gave 97.95% and 3.92 hops, so missing follow links explain the live figure by themselves. A relay has
2,700 follow edges, which take over 20 minutes to link. Other suspects:

| Suspect | Finding |
|---|---|
| The hot recipient, since the figure rose when it was paused | Not reproduced: 100% greedy to that account in `route-eval`, without follow links |
| The median of 4,793 route entries | A result of the later overload; relays distrusted honest peers whose claim replies were late |
| Retries | Half of them started in recovery mode and counted as failures. That matters while a backlog drains. |
| Dead entries | With 10% of relays dead and no repair, 0.7 points under the new offsets |

## Why greedy routes ended

Near the rim, distance orders entries by gap / followers^(1/6). A request at a popular account needs an entry whose gap is smaller by
that factor. With successive offsets in the ratio 4, the best ring entry can leave 3/5 of the gap, so 21 times the followers make a
dead end. With the ratio 2 it leaves at most 1/3, which takes 729 times the followers.

## Options

`route-eval`, default graph, 40,000 relays, no follow entries, 6,000 pairs, one seed.

| Offsets | Ring links | Greedy | Hops | 6 hops or more |
|---|---|---|---|---|
| 1, 2, 4, 16, 64 | 500 | 97.95% | 3.92 | 9.5% |
| 1, 3, 9, 27, 81 | 500 | 99.07% | 3.91 | 7.8% |
| 1, 2, 5, 14, 41, 122 | 600 | 99.65% | 3.61 | 2.9% |
| 1, 2, 4, 10, 25, 64 | 600 | 99.63% | 3.48 | 2.3% |
| **1, 2, 4, 8, 16, 32, 64** | 700 | 99.88% | 3.26 | 0.45% |
| 1, 2, 3, 7, 14, 28, 56 | 700 | 99.88% | 3.24 | 0.42% |
| 1, 2, 4, 8, 16, 32, 64, 128 | 800 | 99.92% | 3.18 | 0.33% |

Each ring peer also advertises its other accounts, so more offsets shorten the first hop too. The cost is 40% more ring links in
every epoch. Faster follow lookups were the alternative, but they need 2,700 links instead of 200 and do nothing for real graphs.

## Each change's gain

Greedy success and hops in `route-eval`, converged.

| | Default | Skewed | Nostr, 10 a relay | Slashdot, 10 a relay |
|---|---|---|---|---|
| Before | 99.99%, 2.87 | 98.83%, 3.08 | 98.62%, 3.68 | 98.93%, 3.63 |
| Offsets 8 and 32 | 99.98%, 2.74 | 99.88%, 2.86 | 99.67%, 3.34 | 99.78%, 3.19 |
| Follow peers advertise too, up to 65,536 entries; `min_ring_entries` 160 | 99.99%, 2.54 | 99.91%, 2.61 | 99.81%, 2.84 | 99.83%, 2.91 |

`min_ring_entries` alone was worth 0.05 hop on Nostr. Advertisements of follow peers ride in the datagrams that set up the link.
They help random angles more than real ones, so the embedding's own gain on the default graph fell from 1.0 to 0.4 hop.

Equal shares for all peers were a mistake that `route-eval` hid, because its relays were equally large. In `meshlab footprint`, 2,000 follow
peers with a few accounts each cut the table from 38,000 to 14,600 entries. The shares that small peers leave now go to the large ones.

The limit then went from 65,536 to 49,152, because two full tables cost 3.3 MiB more than a relay with an hour of traffic had to spare. That costs
0.08 hop on the default graph (2.62) and 0.16 on Nostr with 3,670 relays. `meshlab footprint` with 55,397 entries gave 18.7 MiB idle and 26.8 MiB
after an hour's traffic, in one run.

Skewed placement with the hubs' relays crashed rose from 95.3% to 98.4% greedy, and stays under 99% until the ring is repaired. A quarter of all
entries are then dead. More near offsets were not tried: each costs 14% more ring links in every epoch.

Follow edges are looked up shortest first: the shortest 512 of 2,700 give half of the gain (3.26, 3.01 and 2.74 hops with none, those and all).
The old order, by account index, was the same on every relay, so all followers of a hub dialled it at about the same time.

## Live tables

Simulated: 1,500 relays with 20 accounts each in four sites, no follow entries, advertised entries limited to the density of full size.
A tenth of the relays is killed 20 s before 30 s of load, eight hubs pause, and all return at the end, so over a tenth of the arrivals
are a backlog. One seed; each row includes those above it.

| | Greedy, all arrivals | Strangers' hops | Detours a relay | p99, ms |
|---|---|---|---|---|
| Before | 88.6% | 4.54 | 7.9 | 340 |
| New offsets; retries start in greedy mode | 97.1% | 3.72 | 10.4 | 328 |
| Pings reach every link after a mass failure; lookups end a hop early | 97.3% (first attempts 99.63%) | 3.71 | 4.6 | 170 |
| The probe after a recipient's return takes the shortest path (with other changes to hints) | 98.5% | 3.53 | 4.7 | 170 |

Since greedy hops must advance in angle, the two modes choose the same entry. Starting a retry in recovery mode varied nothing.

Eight pings per suspicion reproduce at 0.8 when a tenth of the relays are dead, so they died out and messages found the other dead
links, at one timeout each. A failed ping now pays for 24 more. A single failure still costs eight.

Accepting a known entry within a fifth of the ideal offset, instead of from 2/3 to 3/2 of it, keeps the levels apart. An eighth gained
0.07 hop for 5% more datagrams in a smaller simulation.

Each change was later switched off by itself. Simulated: 200 relays with 50 accounts in four sites, follow entries still filling, a tenth killed
20 s before 20 s of load; one seed.

| Switched off | Detours under load | Strangers' hops | Lookup transits a relay | Datagrams a relay, whole run |
|---|---|---|---|---|
| Nothing | 0 | 2.55 | 743 | 6,005 |
| 24 pings for a failed one, and pings of follow peers (`f5ee3d2`) | 59 | 2.56 | 749 | 5,955 |
| Lookups end a hop early (`fa0aedd`) | 0 | 2.55 | 923 | 6,388 |
| Known entries within a fifth of the offset (`7b9feef`) | 0 | 2.59 | 681 | 5,747 |
| Shortest follow edges first (`a848ca6`) | 0 | 2.52 | 734 | 5,955 |

The last row is a small loss in the first minute, probably because the shortest edges lie where ring entries already are. At full size the
shortest 64 did not change the routes to a hub at all. The order stays because it spreads the handshakes at hubs over time.

Open: messages that are flushed behind a successful probe still take varied paths, which are about twice as long.
