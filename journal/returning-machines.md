# What the return of a group's machine costs

**Problem.** In [the run with 500 groups](scale-runs.md), a pause of one machine of the largest group cost 2.2 s, and its end 28 s. On one host, the return of a wiped machine cost 13 to 20 s.
All figures are of real processes, unless they say otherwise.

## The paused machine

The first guesses were a replay by the deposed leader, leadership that returns too early, and the load generator. The report excluded the first two: no shard began a term in those 25 s.
It showed two other things. The hosts of both survivors withheld 3.3 to 5.3 of their 8 cores from second 103 on, and a shard answered 470,000 requests with `log_stalled`.

With idle cores, the same return cost 0.2 s. So I stopped and continued both survivors every 10 to 60 ms, for 60% of the time. The group had 225,000 accounts in three shards, at 20,000 messages a second in all.

```sh
meshlab generate --compact --accounts 750000 --follows-per-account 6 --relays 15000 --placement zipf --conversation-share 0.8 --largest-share 0.3 \
    --keep-largest 12 --focus 1 --hot-share 0 --phase 20000:3s --phase 45000:35s --seed 1208 --fault at=3s,action=pause,relay=0,for=20s --out pause
meshlab bench --workload pause --groups 1 --group-shards 3 --product-limits --rtt 80ms --warmup 6s
```

| Build; one run each | Worst p99 of a second after the return, s | If the machine stays paused |
|---|---|---|
| 92ec6a6d, on 12 idle cores | 13.8 | 0.5 |
| With the pacing below, likewise | 13.5 | 0.7 |
| The same, on 8 cores of a busy host | 14.7 | |
| With the read-ahead (7411e232), likewise | **1.2** | |

**Wrong guess: the uplink.** A leader sent the returning follower 4 MiB for each shard at once, beside the frames on which every commit depends, and the real machines' tunnels carry a few hundred Mbit/s.
In virtual time, with 1 MB/s of records on an uplink of 4 MB/s, that delays commits by 1.22 s. Each response of a lagging follower now releases two frames, or none while commits take 50 ms more than twice
the fastest. That gives 0.2 s, and the catch-up takes 2.6 s instead of 1.5. I kept it, but it did nothing for the case above, and I have not seen its effect on real machines.

| Rejected | Why |
|---|---|
| A smaller fixed window | It does not keep up with a busy shard at 80 ms. |
| A rate in proportion to the commits | On a full uplink both fall together. |
| A threshold above the mean commit time | Each shard takes the others' queue for the mean, so it creeps upwards. |

**The cause: the member's mutex.** A profile of the four seconds after the return had 0.9 s more in `readEntry`, and 1.0 s less in the engine. The leader read and decrypted 40 KiB for each response, under the mutex that
its engine takes several times a message. Commits stayed prompt, so the pacing saw nothing. The engine lost two seconds, and a shard without spare capacity never recovers from that while the load lasts: retransmissions and probes take the rest.

| Option | Assessment |
|---|---|
| Limit the catch-up's share of the mutex | The engine loses the same time, only more slowly, and a wiped machine needs five times as long. |
| Buffer the engine's appends | It also reads the log for every event. |
| **Workers read chunks of 1 MiB, and `Storage.Entries` returns none until its chunk is there** | Chosen. The library takes that for "nothing to send", and only committed entries are concerned. |

The first version woke every lagging follower after each chunk. One that was being probed then got the same entries every 2 ms, which seed 994 of the random faults found through its limit on reports.

Saturation alone still collapses a shard. A control run on a host with 31 of 32 cores busy reached 51 s without any return. That is [flow control's](overload-goodput.md) matter, and the same for a single relay.

## The wiped machine

Its lost entries end each leader's term. The leader won the next election within 10 ms, but had discarded its engine.

| Option | Assessment |
|---|---|
| Give the returning disk a new member ID | Three configuration entries, and a rolled-back disk would still end the term. |
| Make the library forget the follower's progress | It has no such call. Two joint changes through a phantom voter would do it, except within a joint configuration. |
| **Keep the `Log` if its member is elected again without having followed another** | Chosen. No other `Log` can have led, since that needs a commit, and the model shows that no member is elected without all commits. It also covers a stall of the only other voter. |

A test then got `unavailable` where it expected `not_ready`, because a new request entered a log without a leader. Such requests now wait at the front.

## Seconds 22 to 50 of that run

Two shared machines lost 3.3 to 5.6 of their 8 cores to their hosts from second 19 on. The groups began 18 terms in those 20 s, and the receive buffers dropped 100,000 datagrams. So the elections followed from the
starvation. I took them for harmless and left the timeout alone, [which was wrong](slow-groups.md).

## Found on the way

- **A machine that had created or joined a group ran on one processor.** It starts again within its process, and took the `GOMAXPROCS` of its idle first run for the limit. At peak it had not caught up after a minute.
  Test clusters form their groups without those commands, so no benchmark had shown it.
- **A handover to a follower that the same round removed.** That one ignored it, and requests waited 500 ms: 5 of 200 runs of three joins in virtual time, and none of 400 afterwards. I was looking for the send of 2.003 s in
  `TestGroupGrowsToSixMachinesAndShrinksAgain`, and did not reproduce that one. No new leader waited for its admission for over 150 ms in about 1,000 runs.
- **A machine's counters fell at each handover**, and `meshlab` then stopped counting it. The earlier reports of groups understate their counters after the first change of a leader.
- Seed 21474836565 kept a leader that knew only its own group's machines for 40 s. The product's hands over after 2 s, and the simulator's now does too.

## Handovers

One shard of 50,000 accounts at its peak rate, on a busy host. The worst p99 of a second was 0.75 to 1.07 s in four drains, against 0.22.

| After the drain, ms | |
|---|---|
| 25 | The successor is elected. |
| 200 | It has built its node, and a peer has confirmed its epoch. Sends are saved. |
| 300 to 480 | The subscriptions are applied, in turns of 20 to 30 ms with the ring's rebuild. |
| 540 to 600 | Their read barriers have passed, and the events flow. |

Every stage stretches with the rebuild's steps, so the full size takes about twice as long. Postponing the rebuild would delay the arrivals that need the ring. I changed nothing here.

## At peak, on one host

The load of [the manual](../docs/performance.md#a-group), on 32 idle cores. Each cell has the seconds until every shard saves again, and the worst p99 of a second at the fault and at the return.

| Build | Kill | Pause | Wipe | Shards move back | Slowest message |
|---|---|---|---|---|---|
| de691c13, 8 shards | 1.0; 2.6 | 1.5; 2.9 | 1.1; 2.8; 13.0 | 1.7 | 21 |
| d8dcdd0a, 12 shards | 1.1; 2.1; 0.9 | 1.5; 3.2; 0.9 | 1.0; 2.2; 0.7 | 2.0 to 2.3 | 13 |

`benchmarks/group-changes` with 200,000 accounts in four shards on 12 cores (`--accounts 667000 --relays 13340 --keep-largest 16 --phase 25000:3s --phase 50000:77s`), at bf117bdb:
the worst p99 was 279 ms without a command, 762 in a drain, 737 in a rebalance, 770 in a join and 860 in a replacement. No command took over 3 s.
