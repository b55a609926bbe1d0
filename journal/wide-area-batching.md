# The p99 at 80 ms on a saturated machine

## Problem

`RATE=16800 DURATION=48s benchmarks/run wide-area` had a p99 of 508 to 598 ms, and once 2,392 ms with unexplained stalls.
The slowest 1% take five or six hops and a replica's round trip. Each of those eight crossings waits for a batch at both ends, so a
millisecond of batch interval costs about 10 ms. All figures are from 1,000 real relays.

## The stalls

That run's counters point to the disk. Against the run before it, over the first 40 s:

| | Before | With stalls |
|---|---|---|
| Syncs of own logs | 598,000 | 418,000 |
| Failovers | 9 | 841 |
| Probes of links, in seconds 30 to 40 | 9,638 | 10,670 |
| Relays' cores | 25 | 23 |
| The load generator's greatest lag, ms | 15 | 45 |

Commits stopped while links and the generator did not. The guest had never reclaimed or stalled for memory. Nothing recorded the
device, so this is an inference, and the stalls did not recur. `meshlab bench` now samples the machine every second (bef53c5). That explained three smaller effects:

| Observation | Cause |
|---|---|
| Single seconds at 600 to 700 ms | The host took up to 2.7 cores, and the disk did 51,000 writes a second at 1.9 ms instead of 75,000 at 0.8 |
| 680 and 877 ms after the publication | 1,000 relays replaced their manifest file: 1,000 discards, and a third fewer writes. Spread over 10 s, that second has about 545 ms. |
| Runs with a quiet host, in which the relays got only 15 to 22 cores | Other programs. Later runs had a scheduling group with a high weight. |

## Changes

A temporary build switched constants every 2 or 4 s within a run. Other programs' load moved p99 by more than most settings did.

| Change | Comparison | p99 without; with, ms | Decision |
|---|---|---|---|
| While commits are paced, a send waits for an arrival's commit | Windows of 4 s | 445, 420; 405, 400 | Kept. A 202 is then up to 100 ms later. |
| Batch from 1.5 inputs an interval instead of 3 | The same | 450; 425 | Replaced by the next |
| Keep batching down to 0.75 while waiting for a CPU | Four windows of 2 s, with a factor of 5 | 499, 462, 475, 409; 520, 446, 409, 421 | Kept, for 0.5 to 2.6 more idle cores |
| An interval of 12 times the lateness instead of 24 | Whole runs; the second had less steal | 500; 430 | Kept (a9bb12b) |
| An interval of at least a fifth of the commit pause | Whole runs | 430; 463 | Kept as a seventh |
| A replica waits for every write within its batch; 6 threads in the generator; no return to the poller after SIGURG | Four windows of 2 s | Within the noise | Dropped |

With 24 times the lateness, about five cores stayed idle at any load. With 12 it is under two, and `sparse` rose to 826 µs a message, although
its latency is the disk's. Following a fifth of the commit pause brought that to 729 µs. A seventh is a compromise that was not measured apart.

## Not changed

The relays emulate the delay at the sender, which rounds 40 ms up to its next batch. That adds an estimated 40 ms to p99 that a network would not.
Holding datagrams at the receiver would be exact, but would make the benchmark easier.

After the activation 9% of messages take five hops or more, instead of 3%, until the far ring entries return about 20 s later.

## One ordered pair

`one-pair` once had a p99 of 385 ms on seed 2, against 270 ms on seed 1. That is the route, which differs between runs of one seed, and not a regression.
Each hop adds about 40 ms. These ran side by side on 6 cores, for 20 s:

| Seed | 1e01e7e: hops; p50; p99, ms | ad779ab |
|---|---|---|
| 1 | 3; 223; 274 | 3, then 4 while follow links filled in; 262; 315 |
| 2 | 3; 225; 279 | 2; 186; 215 |

At three hops, the seconds after the first have a p99 of about 240 ms in both. The first second is 100 ms slower, so a run of 10 s has a higher p99.
