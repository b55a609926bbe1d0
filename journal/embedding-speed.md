# Embedding 2,000,000 accounts quickly

Figures are from real processes on 2 pinned cores of a 32-core virtual machine whose load average was between 3 and 340.
CPU time for one binary varied from 17 to 28 s, and most comparisons below are one adjacent pair of runs, so only large
differences count.

## Roofline

The sweeps read 619 M neighbour states, at random from a 16 MB array. Radii and renumbering read about 180 M more. A bare loop of
such reads took 5 to 7 ns each (10 in its worst run), and sequential reads ran at 11 to 27 GB/s. With the snapshot's
SHA-256 that is a floor of about 6 CPU-seconds. Random reads set the limit, not bandwidth. The process takes about three times that.

## Changes

| Change | Before | After |
|---|---|---|
| Huge pages for the randomly read arrays | 23.6 s, 40.8 CPU-s | 20.1 s, 35.7 CPU-s |
| Load the states for 128 nodes in one loop; merge follows and followers before renumbering them | 34.5 CPU-s | 32.2 CPU-s |
| AVX2 for the cost function, same bits | 20.7 s, 32.2 CPU-s | 10.5 s, 17.1 CPU-s |
| One merge buffer per worker; release snapshot pages while placing zero-stake accounts | 959 MiB | 685 MiB |

The first profile put 11 of 40 CPU-seconds on the one line that loads a neighbour's state. I blamed TLB misses, and
huge pages recovered less than half of that. The other cause was that a typical node has only some 35 neighbours, so the
processor waited out the memory latency once per node. After batching, that loop takes 4 s in the profile, the speed of the bare
loop. The whole-process pair above shows less gain than the profile for batching, and more for AVX2, where the profile shows 9.6 s falling to 1.3 s.

Validating the snapshot took 4.8 s on one thread in a loaded run, as long as the whole embedding on 8 cores. It is now sharded
by followee. That change's own gain was not isolated.

The offline study's embedder took 28.6, 30.1 and 34.8 s, loading excluded. `hypermesh embed` took 13.2, 13.8 and 12.7 s on the same
cores just before those runs, and 19.4, 19.4 and 18.1 s just after: 1.47 to 2.7 times as fast, about 2 on average. The study generates its
own graph of the same model and size.

## Less work was not acceptable

Each of these left little or no margin over the 99% target for account-level greedy success, from 99.4%:

| Saving | Success |
|---|---|
| One sweep, not two, in layers over 131,072 nodes | 99.1% |
| The same, and none in the last layer | 98.9% |
| The same, with 48 anchors, not 96 | 98.8% |
| The same, with 2 candidates, not 4 | 98.7% |
| The same, with candidates rated on 32 anchors | 97.6% |

## What was left at 720b947

The last profile: merging and renumbering lists 19%, loading states 17%, radii 12%, mean shift 12%, filtering samples 9%,
building anchors 7%, cost 5%. Vector code for the mean shift and the anchors might save a sixth, for much more assembly.

20 M accounts with 120 M follows took 197 CPU-seconds as a whole process and 118 for `Compute` alone in another run, against 9 for a
tenth of that graph. The state array is then 160 MB. States of 4 bytes, or renumbering the outer layers by angle, are the
next things to try.

## Second pass: scaling, with the same bits

Two targets were missed: 8 cores were 4.3 times as fast as one, and ten times the accounts took 22 times the CPU. Each commit
was built and run on the default graph, in three interleaved rounds on 4 pinned cores. The other cores were busy (load 45 to
76). All 21 runs gave one digest.

| Commit | Change | Wall time, s | CPU time, s | Gain in median wall time |
|---|---|---|---|---|
| 720b947 | | 8.52, 8.29, 9.12 | 27.5, 26.7, 29.3 | |
| c7e756f | Validate in parallel with sequential reads; hash during the embedding | 6.67, 6.06, 6.55 | 23.2, 21.1, 22.8 | 23% |
| c84869f | Parallel sorts and sums, prefetching, polling workers | 5.16, 4.87, 4.75 | 20.0, 18.6, 18.4 | 26% |
| 81aaefa | AVX2 mean shift | 3.82, 4.88, 4.01 | 14.7, 18.7, 15.5 | 18% |
| 502c787 | Chunks of 16, not 256, in the spectral iteration | 4.95, 4.73, 4.18 | 19.0, 18.2, 16.1 | −18% |
| c677119 | AVX2 sampling and anchors, a prefetch beside each load | 3.88, 3.64, 2.86 | 15.0, 14.1, 11.1 | 23% |
| dd335e6 | Parallel page faults | 3.31, 3.27, 3.29 | 12.9, 12.8, 12.9 | 10% |

Together that is 2.6 times as fast. 502c787 changes a loop that is 3% of the profile, so its row shows the noise, and the
gains of 81aaefa and dd335e6 are within it. The three parts of c84869f were not timed separately.

**Cores.** With nothing else running in the virtual machine, one core took 13.5, 15.8 and 16.5 s and eight took 2.21, 2.54
and 2.35 s: 6.1, 6.2 and 7.0 times as fast. An earlier series gave 13.2 s against 2.59, 1.83 and 2.03 s, or 5.1 to 7.2. Eight
independent one-core processes took 12.1 to 15.0 s each, so memory allows about 7.5. The rest is serial work and barriers: polling and the
Go runtime are 6% of the 8-core profile, and the later series also writes and syncs the table.

**Accounts.** 20 M accounts with 120 M follows took 89.7, 83.3 and 76.3 CPU-seconds, and a tenth of that graph 9.3, 7.6 and 7.1
just before each: 9.6, 11.0 and 10.7 times. A profiled run that read the snapshot from disk took 133. I had expected to
need smaller states or a renumbering by angle. But loading states and prefetching are only 24% of that profile, so neither was built.

**The offline study** took 25.8, 27.2 and 23.2 s, loading excluded, and `hypermesh embed` 7.35, 8.24 and 7.08 s on the same 2 cores
after each. With the machine otherwise idle it was 23.1 s against 7.2 s.

### Roofline again

A bare C loop reads uniformly random 8-byte values in 5.4 ns from 16 MB and in 10 to 11 ns from 160 MB, with or without
prefetching, and streams 22 to 34 GB/s. So prefetching does not raise the hardware's limit; it keeps the misses in flight during the
arithmetic between them. 800 M random reads, the hash and the streaming would take about 5 CPU-seconds, less where hubs stay
cached. The process takes 9 to 18, depending on what else the host runs. A profile of 12.6 s has no dominant loop:

| Share | Work |
|---|---|
| 17% | cost and mean shift |
| 16% | sampling neighbours and building anchors |
| 15% | the kernel clearing new pages, which is slow on this virtual machine |
| 13% | merging and renumbering lists |
| 10% | validation and hash |
| 5% each | radii; prefetch loops |
| 4% | sorting and spreading |
| 3% | spectral iteration |

### Review

- The default graph has one digest at 1, 2, 3, 4, 8 and 61 workers, with `-tags purego`, and on arm64 under QEMU.
- The portable code took 16.4, 17.4 and 18.3 s on 2 cores, against 6.6, 6.7 and 6.2 s. `purego` also turns off prefetching, which
  arm64 has. No real arm64 processor was timed.
- Polling costs little with more workers than cores. On one core, one worker took 14.3, 11.9 and 11.5 CPU-seconds, 8 workers 12.9, 11.9 and
  11.1, and 8 workers on 8 threads (`GOMAXPROCS=8`) 12.7, 12.8 and 12.2. For their effect on a relay see
  [epoch-change-cost.md](epoch-change-cost.md).
