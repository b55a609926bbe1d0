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

## What is left

The last profile: merging and renumbering lists 19%, loading states 17%, radii 12%, mean shift 12%, filtering samples 9%,
building anchors 7%, cost 5%. Vector code for the mean shift and the anchors might save a sixth, for much more assembly.

20 M accounts with 120 M follows took 197 CPU-seconds as a whole process and 118 for `Compute` alone in another run, against 9 for a
tenth of that graph. The state array is then 160 MB. States of 4 bytes, or renumbering the outer layers by angle, are the
next things to try.
