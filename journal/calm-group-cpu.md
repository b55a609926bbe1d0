# The CPU time of a group in calm traffic

**Problem.** The aim is 0.8 of dc4c931b's CPU time a message. **These attempts miss it.** All figures are of real processes on a shared, busy host, where equal runs differ by about 5%.

## Where the time goes

| Share of the profile | [A busy group](inherited-pair-keys.md): six shards, 7,200 messages a second | [Ten small groups](small-groups.md): 1,000 in all |
|---|---|---|
| System calls | 16% | 31% |
| The Go scheduler, including its calls | 12% | 9% |
| Raft's frames, from their arrival on | 16% | 17% |
| The delivery engine's steps | 12% | 10% |
| The followers' replay | 7% | 2% |
| Key agreements | 7% | 3% |

The rows overlap. A busy shard commits 140 times a second, with 9 messages each time. So most of the cost belongs to a commit: four frames, three durable writes, and their wake-ups.

## Kept

Each step of a node asks whether it has a peer outside its group. That copied and sorted the list of machines for each peer that it tried, which was 2.7% of the small groups' profile. It now allocates nothing.

## Not kept

Commit f8617719 has these behind the variable `X`. The figures are the CPU time of the busy group's three machines, in alternating runs.

| Variant | µs a message | Why not |
|---|---|---|
| Unchanged | 200, 196, 199, 200 | |
| `replay`: followers replay every 100 ms | 192, 190, 201 | Within the noise. A busy follower would also need several batches, and so count as unable to lead. |
| `align`: a machine's shards start their batches together | 201 | No gain in one run |
| `lazy`: one follower gets its entries every 28 ms | 194, 195, 194, 178 | The writes fell by only 11%, since the follower still takes each frame alone. Merged appends might gain more, but the commits would then depend on one follower's disk, and the preferred successor would often have the shorter log. |
| `scale`: a group of several shards also scales `GOMAXPROCS` with its load | 163, 191; 184 with `replay` | See below. |
| `GOMAXPROCS=1`, the bound of that | 155, 163 | |

Only the number of processors matters, because a spare one is woken for each goroutine that becomes runnable. The scaler gets just part of that gain: the shards' key agreements overlap, which raises the count to 4.
It also doubles the count only every 250 ms, and lowers it on a starved host. So a takeover would begin on one processor, beside the other shards' heartbeats. That risk falls on the few largest groups, and those
of one shard scale already.
