# Pacing the commits of 1,000 relays on one disk

**Superseded** by [One rule for when a commit starts](commit-rule.md).

## Problem

`sparse` had a p99 of 1.5 to 3.8 s with cores to spare. The first guess was the device. But a durable AIO write finishes in a
kernel worker on the CPU that takes the disk's interrupts, and this disk has one such CPU. At 20,000 syncs/s, 1,028 workers
there used 0.8 of it, and 65 were runnable on average, while a write took 0.9 ms. Unpaced, `sparse` asks for 120,000 syncs/s.
The file system has no journal, and the disk counts three requests and 8 KiB a sync: presumably data, inode and flush.

## Decision

Commit 6190239: the owner paces whole commits, so its primary syncs only when it does. After a small write it pauses for four
times the mean latency above 10 ms, within a period of 130 ms. Before, each log paced itself, by the queueing delay alone.
p99 was reported to fall from 3.8 s to 0.5 s; those runs were not kept. A later 20 s run confirmed 487 ms.

The measured latency includes the batch interval, so a relay that batches by 20 ms commits about 10 times a second on any disk.
That happens to be this disk's limit. The cost is elsewhere: a lone relay whose disk takes 20 ms also pauses, for 40 ms.

## What remains

In the quietest runs most seconds have a p99 of 200 to 270 ms. The whole run's is set by the first second, and by seconds 7 to 12.

| Tried | Result | Decision |
|---|---|---|
| Spread the benchmark's status requests over 4 s (5253a33) | All at once, they had doubled p99 for 2 s in 10 | Kept |
| A period of at most 70 ms, factor 6 | p50 209 and 258 ms, against 199 ms between them; the queue grows instead | Dropped |
| Batch at once after a timer that is 10 ms late. A profile showed 0.6 s of unbatched work after the step in load | First second, 250 relays on 6 cores: 311, 442, 336, 207, 266 ms against 344, 549, 299, 270, 199 | Dropped: noise |
| The same under `SCHED_BATCH` | 201, 283, 324 ms | Dropped |
| Segments that last 64 s, allocated at random times. All 3,000 logs need their second one near second 8 | 120 relays, side by side: 748, 802, 803 µs against 752, 809, 809, and the same p99. One full run still peaked in seconds 8 and 9 | Dropped |

The cause of the second peak stayed open ([until later](sparse-latency.md)): status requests and segment allocation coincide. The host took 5 to 46
CPU-seconds during a run, which moved p99 more than any of these.

Two designs were not built. A separate flush after each write would spread the workers over all CPUs, but adds a wake-up or a
batch interval to each sync, and three times the syncs would need about 4 more cores. Flushing through another, clean file would
skip the inode, but is durable only on some file systems.

On a second guest, the longer segments gave a p99 of 2,327 and 422 ms against 1,851 and 2,130 ms. Stalls of the host decided all four.

## Open: the return of a paused hub

At 80 ms, the worst window is no longer the relinking. In all three final runs, p99 was 4.3 to 4.9 s in the second in which the
hubs resumed, and over 1.6 s for two more. New messages probably wait behind the paced backlog; that was not examined.
A run at 14,000/s that ended before the hubs resumed had a p99 of 1,589 ms and a worst window of 1,851 ms, during relinking.
The worst window of 975 ms reported for 7de97cc was not reproduced.
