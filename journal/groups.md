# One relay on several machines

**Problem.** [The group's log](group-log.md) existed, and no relay used it. A group had to serve through the loss of any machine, with the engine, the API and the
account commands of a single relay and no second copy of any. [The design page](../docs/design/groups.md) has the result.

## What runs on a follower

| Option | Why not |
|---|---|
| A silent follower, which has only the log | It has no epochs. A new leader would first download and embed one, and cannot tell whether it reaches the mesh. |
| One node whose log is swapped at an election | Every protocol would need a reset, and the engine may hold records that are never committed. |
| **An ordinary relay without accounts (the host), a member for each log, and a term that is built and discarded** | Chosen. A demotion has no code: the term is closed, and the next replays the log. The cost is that a deposed leader cannot lead again until that replay ends. |

The same rule made `create` and `join` requests to a running relay, which then restarts. An offline command would leave a marker on the disk, and an image of that
disk would create a second group with the same key.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Deadlines | Expiries on a monotonic clock of the group, which followers read from the leader. The engine sees it as a boot that never ends, so no record changed. | The remaining time in each record: it needs a record for every tick of every pending message, or loses the time between two. |
| Ages of idempotency keys | The log's ticks alone, however long a machine has followed | Counting the follower's own time as well ages them twice, and a repeated send is duplicated. |
| What a deposed leader may say | Reads, denials and every reply to a peer wait for a read barrier. | A barrier only for duplicates: "unknown account" and "barred" can be contradicted too. A lease needs bounded clock drift. |
| A repeated idempotency key | No barrier. Its response states only what is committed, which no successor can contradict. | |
| A sole voter | It does not serve. | It would confirm what one disk has, and a single relay does not. |
| Accounts | Only in the log, behind the `Store` interface of the file | A file on each machine is a second authority, and must be reconciled at every election. The cost: a backup has no accounts. |
| Replicas for other relays | The host stores them, and the term withholds the feature. | The term's disk changes at each election, which its owners would see as a lost copy. |
| Links between machines | TLS over TCP, with a mutex for each member | The mesh's links run under the engine's mutex, so a compaction would cause an election. |

## Many shards

| Option | Assessment |
|---|---|
| One log for all shards | One election, but one mutex and one stream of commits for 16 cores, and no way to spread them later |
| Leaders on different machines | The only one that grows past a machine. Each stream must be split by account and merged again, and a token without an account must be asked of every leader before a 401. That is a second API router. |
| **A log for each shard, all led by one machine** | Chosen as the step between them. The first shard's election decides, and the others drain towards it. |

An account's shard is a hash of its ID, so a later router needs no table. Three machines therefore carried what one can, until [the leaders were spread](group-scale-out.md).

## Adoption

`group adopt` is a client of export, import and discard, with 1,024 accounts in transit. It has no state, because the source lists an account until the last step.
Copying the relay's log was rejected: records refer to positions in it, its accounts are not placed by hash, and old backups would hold the group's key.
The restriction had to enter the list of accounts, since an exported account does not answer for it and a repeated run would have lifted a suspension.

| Accounts, with 80 ms to the source's replica | In transit | Deletions from the account store | Time |
|---|---|---|---|
| 18,000, on a busy machine | 256 | one at a time; batched | 59 s; 52 and 55 s |
| | 1,024 | one at a time; batched | 80 s; 20 s |
| 100,000, on 8 idle cores | 1,024 | batched | 69 s |

An export and a discard each took about 400 ms, so the concurrency sets the rate. The last row extrapolates to 7 minutes for 600,000 idle accounts.

[The old URL, push subscriptions and deadlines](adopted-urls.md) came later.

## What the tests found

- After a change of the voters, the outgoing ones shared one campaign slot and split every vote, for ever (seed 105 of the log's random faults). Each now has its own.
- A machine that was elected with an outdated epoch took 3.5 s to serve. A machine now avoids leading unless its host is current, and the term takes the epoch state from memory.
- Messages that were sent to the leader as it failed took 3.5 to 5 s. Its silent link had reported them as queued, which replaces the first retry, and the end of the link
  skipped the requests that it had already handled. They now fail with it, and most arrive after 2 s. About one in fifty still waits for a second timeout; I did not find why.
- A leader that was cut off or deposed refused with "the disk is full", because it counted no majority's space. It now keeps its last figure.
- A new leader whose calendar was ahead gave early notices. A start takes the earlier of the monotonic and the calendar expiry, because a saved virtual machine misses time, and the
  stored deadline was from the former leader's calendar. The simulator hid it by giving all machines one calendar: without that, 53 of 200 seeds failed. The group's clock runs while any
  machine does, so it now decides alone. Replicating the calendar too was rejected: a wrong one would outlast its correction.
- Three of the first 500 simulator seeds failed because the generator combined a rollback with a second lost disk, which the fault model excludes.

## Figures

Real processes on 8 cores of a shared machine: 40,000 accounts on 12 relays, half of them on one group, 4,000 messages a second for a minute, 80 ms between
relays and 2 ms within the group. The leader is killed at 10 s, paused at 28 s and wiped at 44 s. Every run delivered all 240,000 messages once and in order.

| Shards | Until a send is saved, s: kill, pause, wipe | Within 1 s | Slowest, s |
|---|---|---|---|
| 1 | 0.86, 1.09, 0.80 | 98.6% | 4.3 |
| 1, with warm links | 0.81, 1.10, 0.81 | 98.6% | 4.2 |
| 4, with warm links | 0.81, 1.39, 0.79 | 98.5% | 4.3 |

Those runs precede the fix for queued requests. The next have 200,000 of 250,000 accounts on a group of four shards, and 15,000 messages a second on 12 cores
(`--relays 8 --largest-share 0.8 --follows-per-account 10 --conversation-share 0.8 --hot-share 0`).

| Faults | Until a send is saved, s | Worst p99 of one second's sends, s | Slowest, s |
|---|---|---|---|
| A kill, and a pause 20 s later; before that fix | 1.18, 1.08 | 4.6, 10.6 | 11.1 |
| The same, a later build with it | 0.82, 1.35 | 1.8, 2.9 | 9.6 |
| A pause | 1.37 | 3.3 | 4.5 |
| The same, with more read-ahead of subscriptions; two runs | 1.65, 1.39 | 4.5, 3.6 | 7.3, 13.5 |

Recipients read a message about a second after its sender learns of the delivery, because their one stream subscribes 200,000 accounts again. I guessed that
the proxy's small reads limit each round of subscriptions, and bounded the read-ahead in bytes. It gained nothing, and was dropped.

The simulator passed 2,000 seeds with groups: a million sends, and a slowest recovery of 22.9 s.

## At peak

The first runs with 600,000 accounts came last, and missed the target by far. The group has 60 peers, and its leader is killed at second 14 of 28.

```sh
meshlab generate --compact --accounts 2000000 --follows-per-account 6 --relays 40000 --placement zipf --conversation-share 0.8 --largest-share 0.3 \
    --keep-largest 61 --focus 1 --hot-share 0 --phase 75000:4s --phase 150000:24s --fault at=14s,action=kill,relay=0 --seed 1208 --out peak
meshlab bench --workload peak --groups 1 --product-limits --rtt 80ms --warmup 12s
```

| Real processes, 1,876,565 sends | Before the kill, p99 | Saved again | p99 of the later seconds | At the end |
|---|---|---|---|---|
| 32 cores, `--drain 30s` | 283 to 410 ms | 1.2 s | 25 to 32 s | All delivered |
| The same; the host withheld 712 CPU-seconds in that round | 319 to 737 ms | 1.8 s | 34 to 39 s | 36,538 unsaved, and 8,136 without an outcome |
| The same; it withheld 2,034 | 0.5 s, rising to infinite | Not by the end | Infinite | The group was still linking to its ring. 636,038 unsaved, and 478,316 without an outcome. |
| 16 cores, saturated from the start; the default drain | | 31.6 s | The whole run: 47 s | All delivered once and in order, by second 79 |

The checker counts a saved message without an outcome as lost, and did so in the second and third runs. Cutting the drain to 30 s was a mistake, since a notice may take 5 minutes:
those runs neither show a loss nor exclude one. The fourth was made to settle that, and lost nothing, but it is not the same run.

[A later entry](failover-at-peak.md) repeats those runs, and has the causes. At the time, the backlog was not profiled. In the first run the relays used only 11 to 12 of the 32 cores while it drained, so the limit there is not the machine. Candidates are the ring's rebuild, the
empty cache of pair keys, the subscriptions of 600,000 accounts that all start again, and the one thread of the links. In the fourth run the first leader also handed over within a second
of its election, without a fault.
