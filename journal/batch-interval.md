# A batch interval without a threshold

**Problem.** From 512 client connections on, the interval was a tenth of 7 ms. That is a mode: 511 phones waited ten times as long as 512, and
512 idle connections cost a relay with busy streams its batches. With it, 8,000 phones had a median 0.2 ms above Centrifugo's, and a message
between two relays cost 575 to 617 µs.

All figures are from real processes and `benchmarks/phones`, with 8,000 clients, 2,000 messages a second and two cores for the servers.

## Rules considered

| Rule | Why not |
|---|---|
| Batch only while the process is short of CPU | `dense` uses a fifth of a core for each relay, and phones 0.6. It would batch the phones and not the streams, whose cost batching cuts by more than half. A process also cannot see that its machine is saturated. |
| An interval in proportion to the replica's round trip | The same loss on `dense`, which has no delay. |
| End a batch after N client requests | The interval would grow as the load falls: 250 messages a second would wait the full 7 ms. |
| Hold the share of CPU time inside advances at a third | Key agreements and datagram input run outside advances, so they would shorten a large relay's batches. |
| **7 ms times the share of the I/O cost that a batch can merge** | Chosen. |

Datagrams and disk completions can be merged. A write to a connection that has been quiet for 50 ms, or a single request, cannot. In a profile the
second kind costs about nine times the first. That ratio and the 50 ms are the rule's constants; the result is continuous in both.

## Ablation

On a shared machine, each pair at the same time, one run each. "Fixed" sets the weight of the second kind to 0.

| Load | Rule: p50, ms; CPU, µs | Fixed 7 ms |
|---|---|---|
| 2,000 a second | 2.4; 318 | 16.4; 254 |
| The same between two relays | 4.9; 365 | 34.6; 320 |
| 250 a second | 2.6; 951 | 13.6; 705 |
| 10,000 a second, which saturated both | 648; 187 | 2,546; 185 |
| `dense`, three pairs | 34.8, 35.3, 36.9; 69, 66, 65 | 35.8, 34.3, 36.4; 69, 64, 62 |

So streams keep their batches. For phones the long interval saves a fifth of a mostly idle process's CPU, and nothing at saturation, where
the timer runs late and batches grow by themselves. On a quiet machine the rule gives a median of 1.7 to 1.8 ms against Centrifugo's 1.9 to 2.1.
Between two relays it chooses a longer interval than the threshold did: 4.4 ms at 317 to 329 µs, instead of 1.8 to 2.9 ms at about 600.

## Why the CPU is not half of Centrifugo's

It is 0.58 to 0.64, and the target needs 55 µs less. A kernel profile of the home relay (285 µs; the replica adds about 65) is flat. Its largest
items are the two `write` calls (15%), context switches (5%) and `io_submit` (6%). Most others are the first touch of one cold object, at about 2 µs each.

| Tried | Result |
|---|---|
| No batching at all | 327 against 331 µs |
| Then `min_commit_interval` of 1.5 ms; 2.5 ms | 327; 296 against 334 µs, for a median of 3.2; 4.2 against 2.4 ms. The guess that commits dominate was wrong. |
| 32 idle pump goroutines instead of 2 | Kept. Growing new stacks was 5% of a profile; the gain is within the noise of a run. |
| `MADV_COLLAPSE` of the whole heap, applied from outside | 301 and 316 against 336 and 331 µs. Not built: 7% misses the target too, and needs a background task. |

What remains is a design without a goroutine, a TLS state and library locks for each connection. The ratio also depends on the rate: at 5,000
a second, in one run on a busy machine, it was 228 against 260 µs, because Centrifugo's pipeline to Redis batches too.

## The timer's test

The suspension must not begin while goroutines are runnable. An earlier test looked at the next expiry, by when they had run. The new one replaces the
sleep itself and counts unfinished goroutines there: 141 without the check, 0 with it.
