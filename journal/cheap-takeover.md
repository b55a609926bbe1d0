# A takeover that keeps the ring

**Problem.** A shard's new leader rebuilt its ring by an exchange with every peer. With 15,000 peers that took 35 s, and [collapsed the full-size run](scale-runs.md#full-size-at-529653de-collapse).

By reading, each peer cost an announcement, a hello before the epoch was loaded and another after it, the exchange's three frames, a subscription and an advertisement each way, up to eight
claims, and their acknowledgements. Every further epoch repeated the exchange. A run of 4,000 relays counted 4,000 exchanges, 6,300 verified claims and 42,000 neighbour changes for a shard with 3,000 peers.
None of that tells either end anything new.

## Options

Resuming as after a pause had been rejected for [restarts](rejoining.md#options) and for [failovers](failover-at-peak.md#routes-during-the-rebuild), for two reasons. The accounts' digest changes with every sign-up, and a snapshot is older than the crash, so a peer
can believe in an agreement that the successor lacks. Only the last option was built; the others were judged by reading.

| Option | Assessment |
|---|---|
| The peer sends its list unasked, and the reply ends the exchange | Stateless, and about two datagrams. But the ring is still computed again, and advertisements and claims are repeated or dropped. |
| Write the ring to the log | Exact, but an agreement would have to wait for a commit, and an old follower exits on a new record. It does nothing for a single relay. |
| The peer reports what has changed since the snapshot's age | It rests on durations, across pauses and snapshots on disk. |
| A removal count instead of the digest | One deletion after the snapshot makes every peer exchange. |
| **Each pair checks what concerns it** | Chosen. A stale snapshot costs an exchange only with the peers whose part has changed. |

The check has two parts, both in the greeting:

- **Entries.** A relay's revision rises with each change of its accounts. The holder of entries remembers the last revision that it heard, and the one at which it last gained an entry. Its entries are valid if it has heard of the last removal and gained nothing
  after the snapshot. The successor withdraws the accounts of the snapshot that it lacks. The second number covers an account that was added and removed again after the snapshot, which no successor can know.
- **Agreements.** Each end keeps, for each host and epoch, a sum of hashes over their pairs of nearest neighbours. It is frozen while the host is not live, so a repair around a dead leader is no difference.

A revision starts at a random number, and a successor's a random step above its predecessor's. Two successors of one snapshot can therefore be confused by a third, if an account is also added and removed in between. That leaves a stale entry, which a claim check removes.

The announcement waits in the switch for the first frame, so it shares a datagram with the greeting, and a message takes both along at once. The greetings use the task window, which already shrinks with the queueing delay.
The snapshot's separate table for provisional routes is gone. A restart of a single relay uses the same path.

## Results

All figures are of real processes on 6 cores of a busy host, with 568ae199 and that commit with only these changes, alternately. The command is
`meshlab zipf --groups 1 --peers P --accounts A --rate 500 --duration 10s --epoch-lead 0`, with a duration of 7 s for 3,400 peers. The figures cover about 11 s from the kill, less the rate of the idle step.

| P; A | The shard's peers | Datagrams sent for each, before | Now | CPU-s before | Now |
|---|---|---|---|---|---|
| 500; 9,000 | 502 | 10.0, 10.3, 10.1 | 2.0, 2.1, 2.4 | 0.23, 0.23, 0.20 | 0.09, 0.05, 0.06 |
| 3,400; 60,000 | 3,402 | 11.7, 11.1, 11.7 | 2.4, 2.2, 2.3 | 1.38, 1.39, 1.52 | 0.49, 0.36, 0.44 |
| 8,400; 150,000 | 6,570 to 7,650 | 10.9, 10.2, 11.7 | 2.3, 2.6, 2.2 | 2.72, 2.19, 2.55 | 0.40, 0.52, 0.52 |

The last row includes the announcement to the 800 to 1,800 linked relays that are not the shard's peers. My first runs showed under two datagrams a peer, which is impossible: `meshlab` counts nothing between two steps, and the greetings
fell there. For this table both builds had a kill step that lasts 10 s longer. In the simulator a handover costs 2.9, because the former leader withdraws the shard.

**Under load with 16 peers, latency did not change.** The group had 200,000 accounts in three shards and 8,000 messages a second. One machine was killed, and its return caused a handover.

| | Before | Now |
|---|---|---|
| Saved again, s | 0.93, 0.96, 0.94 | 0.87, 1.19, 0.85 |
| Worst 10 s, s | 1.16, 1.11, 1.08 | 1.02, 1.20, 0.93 |
| Slowest message, s | 3.1, 4.1, 3.9 | 3.6, 4.2, 3.9 |
| From the election to the join, s; the second runs | 3.7 | 0.46 |
| Neighbour changes; exchanges | 512,000; 72 | 66 to 90; 0 |
| `target_absent`, which includes the time without a leader | 965, 932, 655 | 742, 820, 573 |

Provisional routes had already hidden the rebuild where cores and links were idle. What remains is the election's 0.6 to 0.7 s, and 0.2 to 0.35 s from it to serving. Of that, 0.1 s index the 66,000 accounts and load the snapshot
(`go test ./internal/overlay -run '^$' -bench Succession`), and one round trip confirms the epoch. I did not trace the slowest messages. These runs predate per-home credit.

## What failed on the way

| First version | What showed | Change | Its own gain |
|---|---|---|---|
| Different agreements in any epoch prevented the resumption | While an upcoming epoch was relinked, only 4 of 14 peers resumed. | They resume, and exchange in that epoch only. | Requests in the first 2 s: 170 to 5, simulated |
| An unfinished upcoming epoch was joined | 371 requests in 2 s | The relinking goes on, with its schedule. | 371 to 170 |
| Every slot with a differing peer was agreed again | 732 requests in all | Adjacent ranks can hide nothing, and stand. | 732 to 192; 62 without a takeover |
| The snapshot was encoded under the node's mutex | 23 ms for 337,000 entries, for each epoch | The tables are copied, and encoded later. | 3 ms |
| The successor began with a pass over its far entries | 0.65 CPU-s in one profile | It waits for the routine interval. | Not measured again |
| Three of four checks could be removed without failing a test | Each change had also altered agreements, which then prevented the resumption. | With the first row's change, the revisions and the hashes each have failing cases. | Sending link requests for slots with gaps still has no such test. |

The tests also found two older faults: [a restored entry](bugs/network/queued-list-restores-withdrawn-entry.md) and [an untold neighbour](bugs/network/returning-neighbour-lacks-new-account.md).
Of 400 seeds of `TestRingConvergesAfterRandomFaultsAndSuccessions`, four (90, 158, 181 and 313) left two small relays unlinked in a reduced epoch, which is repaired only on demand. At f2f5a60f three end with an inexact ring.
In seed 90 a small relay also had one follow entry too many. [The first](bugs/network/exchange-confirms-a-wrong-neighbour.md) and [the second](bugs/network/dormant-follow-entries-exceed-the-limit.md) have since been fixed.

## Costs

- A link's first hello has 60 more bytes, and each later one 10.
- A snapshot has every epoch: 3.8 MB for one epoch with 66,000 accounts and 337,000 entries, against about 1.7 MB, and about 80 bytes a peer. It is still sent whole, up to every 8 s.
- Followers also stay linked to the hosts of far entries. For a group of a few thousand accounts I estimate four times as many links.
- Peers repair around a silent or withdrawn bulk shard of a group after 5 s, instead of 0.25 to 2 s. Backups carry the messages meanwhile.
- The two releases ignore each other's snapshots. So the first takeover or restart after an upgrade has no provisional routes, and a peer of dc4c931b always gets the exchange.

## Not achieved

- **Nothing ran on a saturated network, or at 45,000 messages a second.**
- **A handover before the shard has joined is no cheaper.** The successor inherits the unfinished ring, but exchanges with every peer. In a simulated cold start of 200 relays, 2 s in, it made 45 to 125 requests instead of 216 to 424, and its 15,000 datagrams did not change.
- **Each shard greets by itself.** A machine that takes two shards sends a shared peer four datagrams. Sharing them would need one order for all shards, and their elections end at different times.
- A withdrawal, and the announcement to relays that are not on the list, still leave at 64,000 links a second.
- A shard with under 256 accounts joins again.
