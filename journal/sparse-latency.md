# The p99 of 1,000 relays at 30,000 messages/s

## Problem

`sparse` had a p99 of 365 to 967 ms against a target of 250. All figures here are from real processes. Guest A runs Linux 7.3 and
was shared with other jobs; guest B runs Linux 6.18 and nothing else.

## Method

A temporary build wrote a timestamp to shared memory at each stage of each message. It also read its tuning constants from there, so
one run compared about ten settings for 4 s each. Those cells are single samples, and later ones profit from warmer caches.

Mean ms of the slowest 1% of messages on guest A. Other jobs took about 7 cores in the first two rows.

| Version, part of the run | Client to sender | Hops | Pacer | Commit | Event stream |
|---|---|---|---|---|---|
| Before, the whole 15 s | 50 | 434 | 77 | 242 | 46 |
| Before, seconds 10 to 13 | 19 | 55 | 92 | 65 | 8 |
| 5aaf914, the first 0.1 s | 4 | 85 | 20 | 211 | 8 |
| 5aaf914, seconds 2 to 4 | 7 | 25 | 112 | 80 | 2 |
| The constants of 83580df, warm | 3 | 9 | 104 | 61 | 1 |

Of 33,158 messages over 250 ms in the first row, 32,396 were sent in the first two seconds. After that the disk decides. Each sync
costs about 35 µs on the one CPU that takes its interrupts, which allows 23,000 to 27,000 a second.

Two methods misled. A proxy of 250 relays on 5 to 8 cores had a p99 of 92 to 219 ms before any change, because it has the whole
disk to itself. And `nice` does not apply between sessions under autogroup scheduling: other jobs' simulations took up to 10 cores
from three runs, one of which had a p99 of 1,606 ms instead of 238. Later runs on guest A had a scheduling group with a high weight.

## Changes

| Commit | Cause | Change |
|---|---|---|
| 5aaf914 | A relay made its first 32 writes with blocking calls, so all relays started threads at the step in load | AIO starts with the first write to a segment |
| 13b4635 | One slow write made a relay pause for 110 ms while others paused for 40 | A limit on the pause |
| 156ade8 | Linux 6.18 refuses `RWF_NOWAIT` for each write that zero-fills ahead. That is too few for the [adaptive rule](busy-logs.md), but enough for p99. Inferred, not traced. | A write that spans the written end omits the flag. The counters are gone. |
| 3fb674d | 3,000 logs created their second segment in seconds 7 to 11, at four syncs and over 1 ms of CPU each | Segments of at least 1 MiB |
| ea5575c | The load generator read all statuses in seconds 8 to 12. They cost relays and generator CPU. | The same requests over 9 s |
| 83580df | The pacer reached the disk's period of 85 ms only with 25 ms of queueing | Twice the slope, and a limit of 75 ms |
| b3687d4 | Batching started after one or two windows of 96 inputs, each a quarter of a second | Windows of 24 inputs; an interval of 24 times the lateness instead of 16 |

| Comparison | Guest, length | p99 before, ms | p99 after, ms |
|---|---|---|---|
| 5aaf914 alone, on the proxy | A, 4 s | 145, 219 | 162, 168 |
| 5aaf914 and 13b4635 | B, 15 s | not run | 410, 274, 279 |
| The next four together, alternating | B, 20 s | 319, 328, 483 | 254, 373, 190 |
| The same runs: the worst of seconds 7 to 11 | | 377, 418, 729 | 219, 205, 203 |
| 83580df alone: mean of the slowest 1% | A, 4 s each | 198 | 177 |
| b3687d4 alone, alternating: the first second | B, 4 s | 713, 365, 215 | 233, 307, 209 |
| The same runs: µs a message | | 792, 841, 850 | 789, 799, 809 |
| `durable` against b3687d4, alternating | B, 60 s | 1,393, 365, 606 | **217, 229, 197** |

So the own gains of the first five are not established. The host took 1 to 140 CPU-seconds from these runs, and the later
version of a pair includes other changes of the same hour.

The costs: an idle relay's three logs reserve 1.5 MiB more. A lone relay whose disk takes 15 ms pauses for 40 ms instead of 20.
A zero-filling write blocks the relay while the device's queue is full. With a 20 ms interval the longer pause raises p99 from 175 to
200 ms, in return for a disk that is no longer at its limit. With b3687d4, 4 busy relays had a p50 of 30, 29 and 31 ms against 30, 28 and 30.

## Not adopted

Guest A, each for 4 s, against neighbouring windows of the same run.

| Setting | Mean of the slowest 1%, ms | µs a message | Decision |
|---|---|---|---|
| Buffered writes and an AIO `fdatasync`, whose worker runs on the submitting CPU | 1,049 against 188 | | No core was idle, and the disk did a third less |
| No zero fill | 199 against 203 | 805 against 812 | No effect on this file system |
| Zero fill for writes of up to 24 KiB | 244 against 203 | 803 | Worse |
| No `RWF_NOWAIT` at all | 198 against 183 and 217 | 815 against 828 | No effect; this kernel refused none |
| `SCHED_BATCH`, at 20 ms | 192 against 188 in another run | 613 against 610 | No effect |
| A period of 84 ms from the start of the write, growing only above 24 ms of latency | 165 against 177 | 826 against 813 | Fitted to this disk |
| 200 times the lateness, which holds the interval at 20 ms | 209 against 177 | 566 against 813 | Left to `batch_interval` |
| At 80 ms: 64 times the lateness | 493 against 394 | 1,038 against 1,469 | Too close to the 500 ms target |
| The same, with a batch that starts early for an emulated delay's end | 457 against 493 | 1,112 against 1,038 | No better than a shorter interval |

The default spends spare CPU on latency: the interval settles where the machine is about 90% busy. Each further batch costs over
100 µs, mostly cache misses. So waking a replica for its write's completion, which would save 18 ms at a 20 ms interval, was estimated
to cost as much as the shorter interval with the same gain, and was not built. Neither was one sync for a relay's own and held logs:
they are separate files, and the [objections](durable-writes.md) to one file stand.
