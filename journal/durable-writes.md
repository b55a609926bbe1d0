# The cost of a sync

## Problem

A message costs four syncs, and a typical relay has nothing to batch. A blocking sync in Go also hands the processor to another
thread and wakes the runtime's monitor. All figures are from real processes, three runs each, on a machine that other jobs kept
at a load average of 100 to 1,200.

## Method

Commit ca7f1e0: 160 processes, GOMAXPROCS=1, 16 writes/s each. CPU in µs a write, pacing timer included, for runs 1, 2 and 3.

| Method | Process | Kernel workers (machine-wide) |
|---|---|---|
| timer alone | 98, 165, 156 | 0, 59, 8 |
| append, fsync | 300, 629, 543 | 52, 65, 68 |
| overwrite, fdatasync | 767, 577, 524 | 58, 50, 38 |
| O_DIRECT and O_DSYNC | 718, 551, 507 | 50, 48, 37 |
| the same as a raw call, which blocks the relay | 422, 331, 311 | 62, 49, 44 |
| **the same through Linux AIO, eventfd in Go's poller** | 229, 226, 207 | 275, 127, 120 |
| the same through io_uring | 288, 228, 219 | 156, 115, 129 |
| io_uring, buffered O_DSYNC | 347, 380, 366 | 84, 39, 60 |

The guess was that preallocation and direct I/O would matter most. Each gave under 10%. The scheduler was the cost: net of the
timer, and with kernel workers counted, AIO takes about 150 µs against 400 (runs 2 and 3). io_uring is no cheaper, and
container runtimes often forbid it. A write that would block, or exceeds 256 KiB, runs on a goroutine, as all do on macOS.

This change alone, with `meshlab bench`, in messages per relay CPU-second (kernel workers excluded):

| | Before | After |
|---|---|---|
| 60 relays, 4 messages/s each | 211, 201, 196 | 342, 347, 380 |
| 4 relays, 20,000 messages/s | 6,221, 7,197, 7,793 | 8,782, 7,681, 6,065 (noise) |

Direct writes leave nothing in the page cache, so the owner keeps its last second of records, at least 96 KiB, in memory.
An older record is read from the device under the relay's mutex.

## A saturated disk

With 190 writers this disk did at most 18,000 syncs/s under that load. 1,000 relays at 30 messages/s ask for 120,000. Then each
of N logs gets one sync per cycle T = N / ceiling, and a record waits 1.5 T: half a cycle for the write in progress, and a whole
one in the disk's queue. The ceiling moved between 9,000 and 17,600 from run to run, so medians are given in cycles.
Commit c932243: 1,600 logs, 60 writes/s each.

| Pause after a write | Median latency / T | Median, ms |
|---|---|---|
| none | 2.00, 1.53, 1.53 | 295, 149, 164 |
| **the measured queueing delay** | 1.05, 1.14, 1.23 | 106, 138, 203 |
| three times that | 1.05, 1.17, 0.95 | 121, 209, 87 |
| none, but half as many logs at twice the rate | 0.74, 0.73, 0.75 | 97, 89, 69 |

The shorter pause was chosen, because a pause only adds latency when the queue is another program's. It applies from 5 ms on.

The last row estimates one file for a relay's own and held records. It would halve latency on a saturated disk and save nothing
on a quiet relay, whose two writes seldom coincide. It was not built: one slow owner would pin everyone's segments, or every
record would be written twice.

## Packets

The replica's acknowledgement is an unreliable frame that carries the transport's, so a commit is 2 datagrams instead of 3. A
lost one is recovered by a probe, after 100 ms plus twice the usual latency. A test holds 200 commits to 410 datagrams.
