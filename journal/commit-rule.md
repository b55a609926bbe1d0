# One rule for when a commit starts

## Problem

Six mechanisms in four packages decided when a commit started. Two were here: the [commit pacer](commit-pacing.md), which paused after a write in proportion to its
latency, and a slower cadence for commits of 8 KiB or more. Both were fitted to 1,000 relays on one disk. The pacer could not tell a slow disk from a contended one. A review's simulation of 20 relays
with private 25 ms disks gave a 202 after 98 ms at the median with it, and 48 ms without.

## Decision

A commit starts when the previous write has ended and `min_commit_interval` has passed. The default is 0, and a crowded test machine sets it.
Waiting for the previous write is new: before, an unpaced owner sent each record to its primary at once, so a slow owner made its primary sync more often than itself.
`TestCommitStartsAfterThePreviousWriteAndTheMinimumInterval` checks the three cases in simulation: at 200 records a second, a 20 ms disk commits within 60 ms (the paced limit was 160 ms) with at most 60 syncs a second.

## The queue in front of the log

The log is first in, first out, so one account's 16 MB on a 5 Mbit/s uplink delays every other by 26 s or more, whatever the replicas do. `max_uncommitted_bytes` bounds memory, not time.
`Log.IsBacklogged` bounds the time by Little's law: the backlog may be what the log committed in the last 500 ms, and at least 128 KiB. Delivery holds heavy senders back while it is true.

That is the wrong limit for compaction, which should add no queue at all. Its own copies count as throughput and so raise the limit. It now copies only as much as
is appended meanwhile, plus 2 MiB/s. Real processes on a shared machine, one log with 9,900 sends and as many arrivals a second at 80 ms, 80 s, one run each:

| Compaction | p99, ms | p99 of the 202, ms | Of the last 40 seconds, those with a p99 over 300 ms |
|---|---|---|---|
| As fast as the backlog allows | 328 | 274 | 12 |
| Paced | 311 | 240 | 2 |

The worst second of both is the first, at 600 to 700 ms, while the link to the primary is in slow start.

A first pair of runs, side by side and without a raised priority, was void: other work starved both, and they refused 10 to 13% of sends.

## A quiet relay

The aim was fewer than 14 packets, 4 syncs and 16 wake-ups for a message. Real processes, 60 relays at 80 ms, 2.4 hops, before the change below:

| Messages a second for each relay | Packets | Of those, keepalives and their answers | Syncs |
|---|---|---|---|
| 4 | 13.2 | 0.3 | 4.05 |
| 0.5 | 21.5 | 4.9 | 5.46 |

Four syncs and four packets are the floor while each end needs two disks. The rest of replication's share is the second replica, about 0.6 packets at the higher rate, and the commit of a `delivered` event that finds no other to join.

| Option | Calculated gain | Decision |
|---|---|---|
| Probe idle replica links every 6 s instead of 3 s | Up to 1.3 packets at the lower rate, none at the higher | Kept. Any longer, and a replica could miss the 20 s in which a restored owner waits for it. |
| Send to the second replica every 4 s | 0.5 packets | Dropped: it widens what `accept-data-loss` loses from 1 s to 4 s |
| Commit `delivered` events after 5 s | 1 sync and 1 packet at the lower rate | Dropped: the sender sees them that much later |
| Collect the own write's completion when the acknowledgement arrives | 2 wake-ups, [3.5% of the CPU](quiet-relay-cpu.md) | Not built: it needs a second completion path, and a timer whenever the disk is slower than the replica |

So replication did not get a quiet relay measurably below those figures.
