# Why a large relay's return took 17 s

**Problem.** On [the 1,000 largest relays](scale-runs.md#31-single-relays-at-cdbdd59e), new messages waited up to 17 s after the largest had paused for 30 s, and the median relay was ready
17 s after a mass restart. With nine relays on one host the pause had cost 1.3 s. The p99 fell by one second every second, so some messages all waited for one moment: a starved class, not a queue.

## Reproduction

The 150 largest relays show both on 12 cores, with only the largest's traffic, at 40% of its rate. It has 2 cores, and a backlog of 150,000 messages.
The commands are [below](#alternating-runs). A temporary build logged each slow conversation's events, and the window and backlog of each busy link four times a second.
The counters had shown only symptoms. Every cause was found in those two logs. Figures are single runs of real processes unless they say otherwise.

## The pause and the cut

| Cause | Evidence | Rule | Its own gain |
|---|---|---|---|
| **The first acknowledgement after an outage declared its segments lost, and that counted as congestion.** Slow start ended at 4,800 bytes. | The link between the two largest relays grew by 6 KB a second, with 300 KB waiting. | The outage explains those losses (9476c4c2). | 3.9 MB instead of 120 KB in the first second, in virtual time |
| Backlogs filled the largest senders' links to 4 MiB, in front of new messages, lookups and replicas' frames. | 1.2 million refusals by full send buffers in the large run | A link with a queue defers a deferrable request, at the origin or in transit (d608a2d5). | With the next two: see the next table |
| A probe was repeated every 250 ms while the first waited in a queue, on ever longer paths. | One duplicate for every four messages | A probe in flight waits for its failure or timeout. | |
| A new message became deferrable after 2 s, and then waited until the whole backlog was gone. | Its attempts were deferred up to six times. | It stays awaited for 15 s, unless its destination is reported as unreachable. | |
| **A shard that is behind drops a busy link's segments, and the sender took that for a slow line.** | Five reductions in 2 s, from 385 KB to 38, and ten seconds below 120 KB at a round trip of 100 ms. Meanwhile small peers' backlogs had the shard. | The acknowledgement says that they were refused. The window halves, and regrows by a quarter each round (ad0f3774). | 22,371 frames instead of 1,027 in the 2 s after an overload, in virtual time |

| Pause of the largest | p99 of the first second, s | Seconds until it is under 1 s | Duplicates |
|---|---|---|---|
| b09d2f08 | 18.1 | 23 | 103,000 |
| The three rules of d608a2d5, without the transport's | 15.1 | 16 | 47,000 |
| All | 7.7 | 7 | 12,000 |
| That, and 192 KiB of deferred frames for each link instead of 64, on a quieter host (not adopted) | 7.0 | 6 | |

A cut of a quarter of 100 relays for 30 s, on shared cores with a load average of 130, gave the backlog a p99 of 18.4 s at b09d2f08, 6.2 s with the first rule, and 2.9 s with the first four.
The three runs overlapped but did not have equal loads, so trust only their order.

**What remains is mostly CPU.** The relay now takes the backlog and the new messages at about 25,000 a second on its 2 cores, which is 7 s. The first second's messages wait behind roughly a quarter of
that backlog, so even a perfect order would need about 2 s. The order is still not perfect: for about 4 s the busiest links have windows of 12 to 80 KB, while other peers' backlogs are admitted.
Deferring backlogs whenever a shard has deferred frames is the next thing to try.

**Wrong guesses.** The probe budget was suspected, but no trace showed a wait that needs it as an explanation. My own first change was to the senders' priorities, and gained least.
The windows of the links had not been in any counter, and nine relays never starve one.

## The restart

Sends were never refused for the ring: only `/readyz` waited for it. Without load, 15 of 120 relays restart together in 2.2 s. Under load the stages were, in seconds from the start:

| | Log ready | Sends accepted | Joined |
|---|---|---|---|
| The largest relay | 2 to 5 | 2.5 to 8 | 13 to 35 |
| Relays with 1,400 to 4,000 accounts | 2 to 5 | 2 to 7 | 8 to 17 |

| Cause | Rule | Its own gain |
|---|---|---|
| The largest relay's exchanges need about a CPU-second a shard, and compete with its backlog. Every other relay's join waits for its exchange with that one. Until then first attempts find no route. | A bulk relay saves the route snapshot that a group's new leader already uses, and forwards with it. It is ready once the hosts of three quarters of its former nearest entries are linked (8fff96d6). | Median readiness 3.6 s, in a run whose median join took 9 s |
| A start verifies the snapshot and the addresses if nobody has in the last 2 minutes, which is true of every real start and of no short benchmark. The worker had a niceness of 10, and all relays that share a cache wait for it. In one run that held 19 relays for 5 s. | A relay without an epoch runs it at its own priority (65382c37). | 1.4, 1.8 and 1.4 s instead of 4.3, 4.8 and 4.3, for a small relay with 2,000,000 accounts in the graph, on a core with three busy loops |

[The peer list's entry](rejoining.md) rejected a saved table, because an agreement could rest on an outdated entry. A provisional route carries none, so that objection does not apply.
**Part of the gain in readiness is a new definition.** The join is no faster, and after a long absence the peers have no dormant entries, so messages to the relay can still wait for the exchanges when it is ready.
A relay with under 256 accounts still waits for its join.

## A failure that the change uncovered

One seed of `TestSaturatedMachineRecovers` then had a late message 56 s after its fault. Second replicas all sync on the same multiples of 5 s, and acknowledge unreliably. It seems that a short queue dropped
one's acknowledgements repeatedly: it had acknowledged nothing for about 15 s. It counted as slow, and the copy to its successor saturated the machine. Doubling the expected lag changed nothing. A missing acknowledgement is now requested again
after a second, reliably (0b6c5f3f).

## Alternating runs

```sh
G="meshlab generate --compact --seed 3101 --follows-per-account 6 --accounts 2000000 --relays 40000 --keep-largest 150 --focus 1 --placement zipf --largest-share 0.1 --conversation-share 0.8"
$G --phase 60000:90s --fault at=6s,action=pause,relay=0,for=30s --fault at=58s,action=kill,shard=0/8,for=15s --out returns
meshlab bench --workload returns --rtt 80ms --product-limits --accept-within 2s --hot-relay-cpus 0-1 --relay-cpus 2-11
```

One run of each on reserved cores of a busy guest, 14 minutes apart. A relay's messages count only once it is ready, so the earlier readiness adds its backlog's seconds to the last row.

| | b09d2f08 | 65382c37 |
|---|---|---|
| Pause: p99 of the first second, s | 20.4 | 9.0 |
| Pause: seconds until it is under 1 s | over 21, when the next fault came | 8 |
| Restart: ready after, median and last, s | 8.4; 21.6 | 4.4; 7.1 |
| Restart: highest p99 of a second, s | 4.8 | 7.4 |

Then three alternating runs on an idle guest with 32 cores, with seed 4107 and `--phase 60000:52s`. The two faults ran side by side as separate workloads, each with 2 cores for the largest relay and 12 for the others:
`at=6s,action=pause,relay=0,for=30s` and `at=20s,action=kill,shard=0/8,for=15s`. No message was lost, duplicated or reordered.

| | b09d2f08 | 6890a28a |
|---|---|---|
| Pause: worst 10 s, s | 6.8, 6.1, 4.7 | 4.8, 4.8, 5.6 |
| Pause: seconds until the p99 is under 1 s | 9, 9, 5 | 5, 5, 5 |
| Pause: backlog p99, s | 9.3, 9.0, 6.9 | 7.5, 7.3, 7.7 |
| Restart: median readiness, s | 9.8, 9.9, 8.5 | 3.2, 3.4, 3.4 |
| Restart: last readiness, s | 21.2, 14.8, 10.6 | 6.7, 9.0, 9.2 |
| Restart: worst 10 s, s | 2.4, 4.0, 2.4 | 3.8, 1.5, 1.8 |
| Restart: sends refused as `not_ready` | 25,276, 23,571, 26,566 | 29,373, 20,306, 21,700 |
| Restart: all sends seen within 1 s | 47, 53, 59% | 57, 57, 57% |

**There the old code did not stall, and the ranges of the pause overlap.** So the changes remove the long stall that slower cores or more peers cause, and hardly move the floor of about 5 s.
Of the restart, only readiness is clearly better, and that is partly its definition. The run on 1,000 relays was not repeated for this entry.
