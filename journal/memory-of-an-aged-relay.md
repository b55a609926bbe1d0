# Where an aged relay's memory goes

**Problem.** With [checkpoints and the archive](aging.md), a relay with 600,000 accounts still needed over 5 GiB after an hour at its peak, against a target
of 4. A group's machine read its whole logs at every start. The earlier guess, that no single part dominates, was right, so this is a list of small cuts.

## The parts

Heap profiles of a real relay with one of the eight shards: 75,000 accounts, and 5,625 sends and as many arrivals a second. The first column is b09d2f08 with four
peers, the others [the hour's run](#the-hour) with one, which precedes the ring of bundles and has 400,000 pair keys.

| MiB | Before, 8 minutes | After, 10 | After, 64 | Bytes each |
|---|---|---|---|---|
| Filters and indexes of the archive | 18 | 25 | 120 | 4.4 a key or archived pair |
| Resident pairs, their table and fingerprints | 73 | 52 | 54 | about 400 |
| Pair keys | 52 | 18 | 18 | 48 |
| Accounts: state, keys, tokens, mailboxes and subscriptions | 102 | 104 | 110 | about 1,500 |
| Lists of strangers that an account has written to | 4 | 4 | 23 | 8 |
| Buffers of the log and the links | 62 | 53 | 55 | |
| All, with the overlay and smaller parts | 388 | 331 | 455 | |

Private memory was a third above the live heap: 15% of headroom, 8% of partly used spans, and free pages that the runtime retains. Mapped epochs do not count.

**The floor.** An hour has 20 million keys and about 7 million archived states of pairs. A filter that names one of 150 runs, and errs once in 55,000 lookups,
needs 7.2 + 15.7 + 1.4 bits for each, which is 3.0 bytes against the present 4.4. An account needs about 400 bytes of keys, tokens, cursors and routes (estimated), against 1,500. With the
caches at their present sizes, the floor is about 210 MiB a shard.

## What each change gains

| Change | Gain for a shard | Price |
|---|---|---|
| Pair keys in a set-associative LRU cache instead of two generations of a hash table | 52 to 23 MiB, and nothing is allocated at a rotation | Below |
| 131,072 resident pairs instead of 196,608; a run takes a quarter of them instead of half | 26 MiB, of which 6 because the pairs' table no longer doubles | 18.5% of the messages restore their pair, instead of 13.1% |
| A checkpoint at three times its estimated size instead of five | The largest replay falls from 464 to 304 MiB, and with fewer pairs to 274 | 9% more bytes appended |
| 4 bytes for the position of a log entry instead of 8, and 8 instead of 24 in a group | 7 and 27 MiB (calculated) | |
| A mailbox keeps its array only if half was in use | 12 to 7 MiB | 0.2 MB/s of allocations |
| Recent bundles in a ring; recycled buffers had grown to the size of the largest record | 16 to 8 MiB (calculated), and 1 MB/s | A copy |
| A queue of answers and the streams' batches are no longer allocated in every turn, nor a buffer for each load | About 5 MB/s of allocations | |
| Headroom of 512 MiB or 15%, instead of 768 MiB and an eighth | 0.7 GiB for the relay (calculated) | Over twice as many collections for the same allocations |

The streams' batches were a leak between two pools. A batch that grew went to the pool of large ones, while the next turn took from the other.

The cache was sized on ten minutes of a sixth of a trace with 450,000 accounts, which has a shard's rate. These are the misses of the last three minutes, each 50 µs:

| Cache | MiB | Misses |
|---|---|---|
| Two generations of 350,000 | 52 | 11.9% |
| 8 ways, 300,000 keys | 14 | 16.0% |
| 400,000 | 18 | 13.6% |
| **500,000** | 23 | 12.3% |

One hash table with sampled eviction would be as small, but its victims would depend on the process's secret hash seed, and a simulation would not repeat.

`BenchmarkAgedShard` for 12 minutes, seed 7, one run each, at the same time on four cores. The middle one had a core to itself, which is worth about 15%.

| | Live heap, MiB | Largest replay, MiB | Restored pairs | CPU a message in the last 5 minutes, µs |
|---|---|---|---|---|
| b09d2f08 | 224 | 464 | 13.1% | 45 |
| New, with 196,608 pairs | 218 | 304 | 10.9% | 43 |
| New | 191 | 274 | 18.5% | 53 |

**So the memory was bought with CPU:** 18% more in the engine, which is about half of a relay, once a shard has more pairs than stay resident. In the real run the collector took 12%
of the CPU, passes 5%, and restoring pairs about 9%. An operator with memory to spare can raise `resident_pairs` and set `GOGC`.

## Not built

| Option | Gain for the relay, calculated | Why not |
|---|---|---|
| An Elias-Fano filter with 8-bit tags | 150 to 240 MiB | A rebuild would take about three times as long, and a moderate archive would need more memory than now. |
| 10% of headroom | 190 MiB | Half as many collections again |
| A memory limit just above the heap's goal. The runtime keeps a tenth of the heap as free pages. | up to 400 MiB | A backlog raises the live heap faster than a tuner could follow, and the collector would then run without pause. |
| Recycling the objects of tentative messages | A tenth of the allocations | Three queues refer to one lazily, and a stale reference would be a wrong answer. |

**One part is not level after an hour.** Each account lists the last 512 strangers that it has written to, so that their answers are not marked. That grew by 0.4 MiB a minute, and is in every checkpoint.
Its bound is 4 KiB an account, 2.3 GiB for the relay, which this workload's random strangers would approach after days at the peak.

## A group's start

A member needs the term, position and offset of every entry, and decrypted its whole file to find them.

| Option | Verdict |
|---|---|
| All locations in the summary | 5 MB, written twice for every 16 MiB of log; or rarely, with bursts and a long scan |
| Every 256th location, and the rest on demand | A thousand restored pairs a second would each read a megabyte inside a step, for the first seconds. |
| **Blocks of 4,096 locations as records of the file, and a summary that lists them** | Chosen. 0.14% more bytes, and a summary of at most 25 KB. |

The store now takes a summary's content when it chooses its end, because Raft's state at an earlier position cannot be derived later.
`BenchmarkOpenLargeLog` opens 6 GiB with a cold page cache, on a saturated machine: **0.38, 0.45 and 0.82 s, against 7.7, 8.1 and 8.5 s** for a scan.

The random fault tests never reached a summary, since their logs were too small. A variant with the smallest segments compares every such start with a scan: 3,725 starts in 400 seeds. It showed that
old damage now stops a running member, as on a single relay, so the test's world restarts it. Until the background verification ends, 25 minutes for 6 GiB, such damage counts as the
group's one damaged disk without anyone knowing of it.

## The hour

The commands are those of [the earlier hour](aging.md#an-hour-on-real-processes), with `GOGC=15` and `--limit process.max_shards=1`, at raised priority on a machine with a load of 40 to 160.
The build had the changes up to a24f0d3f, before their last rebase. [The resources page](../docs/reference/resources.md#a-large-relay-after-an-hour) has the table. The earlier
hour had 520 MB live after 39 minutes, and this one 397 MiB after 40. The earlier private memory was 762, 983, 1,136 and 1,190 MiB after 10, 30, 50 and 65 minutes, at GOGC 100, and its restart took 4.8 s.

**Both targets are missed.** Eight times 606 MiB is 4.7 GiB. About 50 MiB of that exist once in a process (estimated), which gives 4.4. A relay with 36,000 peers needs about 0.6 GiB more.

The restart under load took 6.1 s. The process had started after about 0.7 s, had joined after 1.3 and had its log confirmed after 1.7; the rest was the replay, the indexes and the returning clients. The fixed GOGC made it
collect 78 times meanwhile, which a relay's own choice would not. Three starts from the same files, without load or that setting, took 3.3, 3.6 and 3.8 s, with 3.1 to 3.5 s of CPU. A replay's profile is flat, at 5.5 ms
a MiB. **Not tried:** replaying during the second in which the start waits for its replica, which a group's follower already does.

The whole relay ran once, for 220 s, on six cores with 20 peers on six more. That overloaded it, and 3.5 million messages were pending. It had 2.7 GiB live and 3.4 private, of which 0.2 were unread events. After its restart the logs were
confirmed in 2.2 to 4.6 s, but the shards joined only after 14 to 29 s. The run wrote 35 GB, and was stopped before its messages had outcomes.
