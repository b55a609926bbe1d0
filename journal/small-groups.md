# What a small group costs

**Problem.** About 490 of the network's 500 groups have one shard and under 300 messages a second. [With them](scale-runs.md), the 1,000 largest relays needed 147 cores instead of 61, and collapsed.
I had only measured large groups, where batches hide the cost of a commit.

```sh
meshlab generate --compact --conversation-share 0.8 --accounts 10000 --relays 20 --placement zipf --largest-share 0.15 --rate 2000 --duration 10s --seed 414 --out small
meshlab bench --workload small --product-limits --rtt 80ms --groups 20 --group-rtt 1ns --warmup 4s
```

A third of the profile was the Go scheduler and its monitor thread. A single relay avoids those with one processor and raw system calls. A group's machine counted as "several shards", because of its host,
and took all processors. A commit also had eight frames, of which four only announced the commit index, and each reply to a peer had four more for its read barrier.

| Change, each with those above it | CPU a message, µs; one run each on 8 reserved cores |
|---|---|
| Before | 3,473 |
| The process owns the processor scaler, and a group of one shard keeps it. Links use raw calls, and periodic tasks share a tick. | 2,786 |
| No append only to announce a commit; the heartbeats of a machine's logs leave together | 2,566 |
| The commit of a proposal serves as a read barrier | 2,472 |

The last three rows include 4 s more of idle time, from the first mistake below. With its fix, three alternating runs gave:

| | 68b56cac | After | Single relays |
|---|---|---|---|
| CPU a message, µs | 3,271, 3,190, 3,336 | 2,172, 2,100, 2,187 | 947 |
| p99, ms | 186, 124, 120 | 109, 111, 109 | |
| An idle group of three, share of a core; one run | 8.2% | 2.6% | |

## What went wrong

- On one processor the busiest group fell 5 s behind while it used a fifth of a core. Its send stream decoded a batch only after the shard had taken the last, and a shard with siblings takes its input once in 7 ms.
  So it accepted 143 reads a second. A group's stream now always decodes ahead.
- Without the empty appends, followers learned of a new configuration up to 100 ms late. A mesh test killed the leader in that time, and the shard was left with the joint configuration and no majority. That commit is announced at once again.
- A barrier that passed without any commit survived all tests of the package, the random ones too. `TestCutOffLeaderPassesNoBarrier` now covers it.

## Not done

A group still costs 2.3 times a single relay. The rest is mostly TCP, three syncs and their wake-ups for each commit. A receipt states only what is committed, so it needs no barrier, which would save a
third of the remaining frames. But replies are opaque where the barrier is, and I did not want to weaken that rule without a model.

Later I let a reply's barrier wait up to 25 ms for the next commit, which needs no weaker rule (`bd8b1f1c`). In three alternating runs a message cost 1,891, 1,712 and 1,902 µs, against 1,954, 1,646 and 1,930.
That is no gain, so I reverted it.
