# What a group's replication costs in CPU time

## The problem

An earlier profile gave Raft and the replay 22% of a saturated machine, and that decides what two machines can carry. A profile of one machine of three at 8,100 messages a second,
with a quarter of a core, was flat: replay 12% (applying 5, prefetching 3, reading records 3), receiving frames 7%, sending them 3%, and encrypting the file 3%.

Counting frames showed more than the profile did. A machine that led two shards sent, each second, 572 appends and 571 responses, and also **576 heartbeats and 563 responses to those**.
The timer explains 80 of each.

## The cause

A reply to a peer waits for a read barrier, and a barrier is free if a proposal leaves [in the same step](small-groups.md). Under load it never did. The engine learned of a commit only
in `Log.Advance`, the call that also proposes the batch's records. So the receipts of that commit came one round later, and needed a round of heartbeats for themselves.

## The changes

| Change | Assessment |
|---|---|
| **Show the commit before the node's step** (`Log.ShowProgress`) | Chosen. Heartbeats fell to 93 a second, and all control frames by 57%. A single relay's engine and the simulator's already see commits between steps. |
| Delay a barrier until the next proposal | Not built. It needs a timer, and adds a batch interval to each receipt and read. |
| **Read a committed bundle's further records without the member's mutex** | Chosen. It saves two searches and a lock for each record. |
| Replay less often, in larger batches | Not built. The work for each wake-up did not show in the profile, and a takeover would begin with a replay. |

Real processes: a group of three with six shards, half of 100,000 accounts and 6,000 messages a second, and 16 peers. All builds are f2f5a60f plus the named changes, and ran in turn.
The host was busy, so the last column divides by the CPU time of the peers, which no change affects.

| Build | The group's CPU time a message, µs | Divided by the peers' |
|---|---|---|
| f2f5a60f | 244, 241, 254 | 1.17, 1.22, 1.20 |
| With [the catch-up's changes](catch-up-from-spare-capacity.md) and the reads without the mutex | 267, 237, 242 | 1.22, 1.20, 1.16 |
| With the catch-up's changes and `ShowProgress` | 218, 241, 233 | 1.11, 1.11, 1.10 |
| With all | 208, 217, 217 | 1.09, 1.12, 1.10 |

So `ShowProgress` gains about 8%. The gain of the reads is below the noise; the profile bounds it at 3% under saturation. The p50 stayed at 158 to 162 ms.
A saturated machine has longer batches and so fewer frames, and gains less. What remains of a follower's work is the replay's cache misses, and a write for each batch.

## The test

`meshtest.TestReceiptsOfABusyGroupShareTheRoundsOfItsProposals` counts a leader's writes to a follower's two connections, at 2,000 arrivals a second.
It expects under half as many on one as on the other. Without the call of `ShowProgress`, both had 158 to 168 in each of three runs.
