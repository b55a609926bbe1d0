# Bounded write amplification

**Problem.** Once histories had a quarter of the log beside the mail's half, simulator seed 30064771099 rewrote a log of 512 KiB without end, and a follower never caught up. An independent tester
saw the same on real processes: 448 to 643 MiB in 20 s on an idle log of 26.5 MiB.

**Trace.** I counted the copies of each cycle of trims by record kind. With an estimate of 319 KB live, a cycle wrote 412 KB:

| Part | Cause |
|---|---|
| Four checkpoints, of which three were dead | Copies lengthen the replay, so trims cause checkpoints, and those take up to a third of the log. A trim was due while the size exceeded the estimate by a quarter, so always. |
| 47 KB of run records in those | No estimate counted them. |
| 162 KB of pages, growing by 1.5 KB a second with 35 pairs | A run keeps its copy of a pair that returns to memory. The pairs' budget refused only new pairs. |

The tester also found the opposite error: an estimate above the log's size stopped all trims, until the log was full of dead records.

**Rule.** The estimate only advises. What the engine knows exactly is how much it has appended outside passes since a cycle began. A cycle needs that, with the fall of the estimate, to be an eighth
of the log, or a 32nd of one that refuses messages. In a nearly full log, a quarter forces one. [Storage](../docs/design/storage.md#compaction) has the result.

| Option | Verdict |
|---|---|
| Correct the estimate by what the last cycle copied | Not built. The correction outlives the data that caused it, and then stops the trims of a full log. |
| Count only new dead bytes as change | Not built. A log that fills with live mail would keep its early, frequent checkpoints. |
| **Count appended and freed bytes** | It bounds the copies, but makes no space: three quarters live and a third checkpoints still exceed the capacity. |
| **Fewer checkpoints as the live records grow** | By estimate alone, a log of 128 KiB with 96 runs still filled with checkpoints. So the estimate now counts runs, and the last eighth of the capacity takes no checkpoint. |

A group's leader also took each transfer of its leadership for a full log, and began a trim whose copies were discarded: 955 KB instead of 323 KB in seed 30064771146. Copies now wait during a transfer.

**Cost.** A start replays more once live records exceed about half of the capacity, at worst the whole log. While runs fill the pairs' budget, returning pairs stay in memory beyond `resident_pairs`.
I first let the indexes take three eighths. Mail then kept about an eighth, and in 2 of 300 scenarios accounts without a history could not retry their failed messages.

## The simulator

After the failing run it had been changed twice: owners deleted a full history a minute after the trace, and clients with a history or a small `failed_messages` no longer retried. Both are undone.

- A run keeps its full histories for its whole time. If only retries that got 429 are then pending, every relay must be ready, every follower caught up and each full history whole. Only then do the owners delete, and everything must end.
- Every scenario now fails if compaction copies over 8 times the other appended bytes.
- A retry, or the status after its second failure, may get 404 if the run has had more failures than `failed_messages`, as the settings say. Otherwise that is a violation.

Without the fix, seed 30064771099 fails that check with 94 MB of copies; with it, they are 1.1 MB.

299 of the first 300 such scenarios pass. In 30064771227, an account without a history never acknowledges, and holds 71 KB when the pairs' runs lower the mail's limit to 99 KB. The others
then have only their reserve, which their own failed messages fill, so their retries get 429 until those expire. That is the stated rule, but the simulator expects every retry to be saved. I added no exception for it.
