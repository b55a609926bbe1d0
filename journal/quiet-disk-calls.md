# Disk calls that leave the runtime asleep

**Problem.** A quiet relay pays for wake-ups. Since no disk call may block a step, each commit started two goroutines, for `io_submit` and for the
commit mark, and made ordinary system calls. Each of those wakes the runtime's monitor thread, which then polls until the process is idle. In a profile
of 32 quiet relays, that thread took 17% of the CPU, waking it 2.5%, and growing the new stacks 2.3%.

All figures are from real processes.

## The regression after 6b503134

Timings were too noisy to bisect, so three meshes ran side by side while tracepoints counted their system calls. Counts repeat within 2%.

| Relative to 6b503134 | Context switches | `nanosleep` of the monitor thread | `futex` |
|---|---|---|---|
| e379b46e | 1.12 | 1.26 | 1.10 |
| That, with a raw `statfs` | 1.01 | 0.94 | 0.96 |

The cause was the measurement of free space (9bdad4fc). To survive a slow NFS server it had moved to a goroutine, which the step awaited with a runtime timer,
twice a second. A file system whose type is known to answer from memory is now asked directly. The timer, the coordinator and the engine add no call. The
check of the volatile marks' directory added two calls to each mark, but no wake-up.

`perf` had shown no symbols because the launcher runs a temporary copy of the program. Its addresses are offsets in that file.

## Submitting a write

| Option | Result |
|---|---|
| A raw `io_submit` in the step | It wakes nothing, but [blocks on a stalled disk](bugs/storage/stalled-disk-hides-notice.md) together with the garbage collector. |
| io_uring, submitted in the step | Not built. ext4 updates a file's times through its journal even for a write that must not block, so it would block as well. |
| io_uring with `IOSQE_ASYNC` | Not built. It wakes a kernel worker, which is what the next row costs. Container runtimes forbid it, so it would also need that row as a fallback. |
| **One thread that the runtime takes to be in a system call for good** | Chosen. A step writes the request's address to a pipe. The thread has no processor, so neither the scheduler nor the monitor thread notices it. |
| Pinning that thread to the step's core, to save the interrupt between cores | Not built. At most 4%, and only where cores are idle. |

The thread uses two functions of the runtime that Go promises to keep for other projects. It still costs a wake-up: of the 14% of a Zipf relay's CPU that
go to writes, 6 are the file system's and 8 the thread's. That is the price of a step that cannot block.

A file system without `RWF_NOWAIT` writes inside `io_submit`, where one thread would serialize the syncs of all logs. Its first refusal ends the use of the queue.

## The commit mark

Every commit wrote its position to the keys directory, on a goroutine, and was reported only afterwards. That was two wake-ups, and one batch interval of latency.

| Option | Why not |
|---|---|
| The submitter's thread writes it | The two wake-ups and the wait remain. |
| Write the synced position early, during the replica's round trip | A restore waits for a copy that reaches the mark, and no replica may have that position. |
| Drop the mark | A rollback of the keys across a change of membership would go unnoticed. |
| **Report the commit with its volatile mark, and write the other every 5 s** | Chosen. The first commit after each saved membership still waits, and so does every commit without volatile marks. |

The volatile mark alone shows a data directory that is one commit behind. A second volatile mark repeats what the keys directory holds. Two things are
no longer noticed: a rollback in place of only the keys, by under 5 s and within one membership, after which log and membership are both current; and, once
`/dev/shm` is lost, a rollback of the data by under 5 s until the primary answers, for which such a start waits anyway.

The first version wrote the mark only with a later commit. `TestStalledDiskIsReportedAndHidesNoNotice` then failed, because an idle relay never found that its
keys disk had stalled. A timer now writes the last one.

## What each change gains

32 quiet relays at 80 ms, as separate meshes side by side on 4 cores, one run. This was before [tentative messages](tentative-forwarding.md).

| Version | µs a message | Relative | Context switches, relative |
|---|---|---|---|
| 6b503134 | 5,292 | 1 | 1 |
| Raw `statfs` and volatile marks, and the lazy commit mark | 4,667 | 0.88 | 0.74 |
| Those, and the submitter's thread | 4,250 | 0.80 | 0.64 |

On saturated cores the same three gave 1, 0.88 and 0.83, and e379b46e 1.09. The monitor thread fell from 17% of the profile to under 1.5%.

Tentative messages then took a fifth sync and two more datagrams for each message, and the ratio rose to 0.92, at a median of 127 ms instead of 209.
Sharing links between shards added 4 to 6% more, in cold code and queues, and with all other changes two runs of 60bf6b62 gave 1.05 and 1.06.
**So the gains here paid for those two, and the aim of 0.6 is missed.**

## Why not 0.6

A message now takes 35 context switches: 10.5 datagrams, as many ends of an emulated delay, 5 submissions, 5 completions and the client's requests. Receipts and
replicas' answers are unacknowledged, and a request's acknowledgement shares its receipt, so no datagram is spare.

| Part | Share of a quiet relay, % |
|---|---|
| Sleeping and waking: `epoll` and Go's scheduler | 23 |
| Sending and receiving datagrams | 9 |
| Log writes, with their thread | 12 |
| Clients' sockets | 4 |
| Volatile marks, timers, clocks and seeds | 6 |
| Asking the state machines for their deadlines | 5 |
| The rest: the protocols, with cold caches and no function above 1% | 41 |

| Also tried or estimated | Gain | Decision |
|---|---|---|
| The heap in huge pages; the code too | 3%; 6%, in one run | Not built: 3.6 MiB more for a relay of 7.3 |
| An open descriptor for each volatile mark | An estimated 1% | Not built: up to 35 more descriptors for each shard |
| The recipient writes a tentative record to its own disk only with the confirmation | An estimated 8%: one sync of five | Not built: a replica would often be ahead of its owner, which the model of tentative messages must cover first |
| No completion event for a write that waits for a replica anyway | An estimated 3% | Not built: a tentative attempt leaves at that completion |

## An idle relay

`meshlab footprint` gave 1.10% of a core with the first changes, and 1.28% against 0.98% for 6b503134 once links were shared, side by side on a saturated machine.
**The aim of 0.9% is missed.** An idle relay makes few disk calls. Its time goes to the wake-ups for its 2,300 peers' datagrams, 12% to a sweep that follows the join, 9% to the
collector, and 7% to asking the logs that it holds for their deadlines.
