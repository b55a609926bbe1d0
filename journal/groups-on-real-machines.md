# A group on real machines

**Questions.** Do six 8-core machines carry 90,000 sends and as many arrivals a second? With their peers and clients they need about 70 cores, so one machine cannot say.
And does a group keep what it has confirmed when its machines lose their unsynced writes? A killed process keeps the page cache. The smallest cluster for both has
the group's six machines, and twelve for its 60 peers in two other sites.

All runs are single ones of `235b8744`, on 8-core virtual machines, with 1,500-byte packets, 2 ms within the group's site and 80 ms between sites. Each machine of the group also runs its share of
the clients, and a tunnel. Those take two to three cores, and the host withheld up to three more.

```sh
meshlab generate --compact --accounts 2000000 --follows-per-account 6 --relays 40000 --placement zipf --conversation-share 0.8 --largest-share 0.3 \
    --keep-largest 61 --focus 1 --hot-share 0 --seed 3201 --phase 100000:5s --phase 200000:15s --phase 300000:25s --out six
meshlab prepare --workload six --shard I/18:1x6 --groups 1 --group-size 6 --group-shards 12 --product-limits ...
```

## Throughput

| Machines | Sends, and as many arrivals, a second | p50, ms | p99, ms | The relay's cores on a machine |
|---|---|---|---|---|
| 3 | 45,000 | 139 | 520 | 2.8 |
| 6 | 60,000 | 115 | 504 | 2.0 to 3.1 |
| 6 | 90,000, for 25 s | 158 to 191 | 6,554 to 14,680 | 2.1 to 3.2 |

Nothing was refused or lost. At 90,000 the median stayed low, and a tail grew while one machine lost 2.4 to 3 cores to its host. Each machine led two shards, and a shard has one thread.

## Failover at peak

On three machines at 45,000, the leader of most shards was killed at second 35, and another paused at 70. Sends were saved again 2.0 to 2.7 s after the kill, and then the group **collapsed**: the p99 was two minutes,
and the backlog ended 100 s after the load. All 6,255,219 messages were delivered once and in order. On one host the same failover had taken 2 s, because the survivors had idle cores there.

| Each second | Before | In the collapse |
|---|---|---|
| Deliveries | 72,000 | 5,000 to 15,000 |
| Probes | 0 | 105,000 |
| Transits | 9,000 | 320,000 |
| Requests refused by a full link | 0 | 130,000 |

Each waiting pair probed on its own timer, by three hops because its shortcut had ended with the leader. The new leaders' rings needed 30 to 70 s, since their lookups shared those links, and leaders were
rebalanced in the middle of it.

## Power loss

100,000 accounts on 13 relays, half of them on a group of three with six shards, and 10,000 messages a second for 100 s. Each machine of the group lost power in turn, then all three together, and then every machine of the network.
A loss dropped the unsynced writes, and I deleted the volatile marks as a reboot would. The boot ID stayed. The clients of a machine stopped with it, and resumed from their history.

All 920,035 saved messages were delivered once and in order, no cursor was refused, and no relay reported a data loss or needed an operator. Of the 79,965 other sends, 74,442 fell due while their client was down.

## The failover again, at `cdbdd59e`

The same workload, on other machines whose hosts withheld less, with [one probe budget for each shard](probe-budget.md) and no balancing while a shard is not ready. I did not measure those apart.

| | `235b8744` | `cdbdd59e` |
|---|---|---|
| Before the faults: p50; p99, ms | 139; 520 | 92; 207 |
| Saved again after the kill, at each machine's clients, s | 2.0 to 2.7 | 1.5 to 1.6 |
| After the pause | 55 to 71 | 2.5 to 4.1 |
| Worst 10 s, s | 124 | 4.1 |
| The last delivery after the load's end, s | about 100 | 9 |

The first row differs without any fault, so part of the gain is the machines'. The probes never exceeded 3,300 a second, so this run does not show that the budget ends a collapse once one has begun.

## Again, at `c6f7213e`

**Question.** Do six machines carry 90,000 sends a second with 16 shards instead of 12, and what does a failover at peak cost with [the timeout factor](slow-groups.md)? Six machines at that load do not fit on one host.
The machines and commands are those above, with `--group-shards 16` for six and new seeds.

Both collapsed, and the failover had not at `cdbdd59e`. **Next question:** is that the code or the hosts, which withheld more? Three commits take turns on the same 15 machines, with one kill.

| Run, at `c6f7213e` | Result | Cores that the hosts withheld |
|---|---|---|
| Six machines, 60,000 and then 90,000 | Behind from second 8 on: p50 1.5 s, p99 71 s. The backlog ended 60 s after the load. | 3.7, 3.3 and 2.0 in the group; about 4 on five peers' machines |
| Three at 45,000, before the faults | p99 434 to 590 ms | up to 1.5 in the group; about 4 on four peers' machines |
| A kill, and a pause 35 s later | Saved again after 3.0 to 3.7 s, and 10 to 12.5 s. The worst window had a p99 of 98 s. | |

All 13,051,753 messages were delivered once and in order, and none was refused to its client for good.

The comparison had one run of each commit, in this order, with the kill at second 20 for 10 s. I stopped each 21 s after the load, so they say nothing about losses or the p99.

| Commit | Saved again, s | p50 of second 50, s | Pending on the group's machines at second 60 | CPU, µs |
|---|---|---|---|---|
| `496134e9` | 3.4 to 4.8 | 10.9 | 801,000 | 448 |
| `b09d2f08` | 2.3 to 3.5 | 18.6 | 828,000 | 468 |
| `e82e3965` | 3.8 to 4.9 | 24.4 | 1,003,000 | 504 |

So the later commits did not cause it, and the good run of `cdbdd59e` owed more to its hosts than I had assumed. The two survivors had 6 to 6.8 busy cores, of which the tunnel and the clients took two to three.
They fall behind during the takeover. Retransmissions and probes then raise the cost of a message by over half, so the group does not catch up while the load lasts, even once the third machine is back.
**Three such machines carry 45,000 sends a second, but not through the loss of one.** The later commit notices the kill about a second later, in one run each.
