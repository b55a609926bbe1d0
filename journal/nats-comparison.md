# Tuning NATS fairly

## Problem

A busy relay waits 7 ms between batches to save CPU. The NATS publisher sent each message at once, and had half of our median
latency. So only one side traded latency for CPU. On a quiet machine that comparison reached the aim of 2x, at 2.4 to 3.0.

## Result

`-publish-interval` holds messages for a burst, and latency still counts from the scheduled send. Real processes, 20,000
messages/s, `GOMAXPROCS=1`, in µs a message:

| NATS | Quiet machine, 20 s | Machine on a busy host, 10 s |
|---|---|---|
| No bursts | 111, 105, 107 | |
| `GOGC=800` | | 123, 129, 130 |
| `GOGC=800`, 10 ms | 86, 80, 83 | 122, 111, 109 |
| **`GOGC=800`, 25 ms** | 65, 65, 64 | 108, 100, 100 |
| hypermesh, in turn with the `GOGC=800` rows | 48, 43, 42 | 66, 67, 64 |

At 25 ms both sides have about the same p50 and p99, so that is the fair comparison, and the ratio is 1.4 to 1.6. The ratio of 1.8
that was published earlier had the same flaw. A longer interval does not help us in return: 10 ms took 48 µs where 7 ms took 46
(one run each), and raised p99 from 54 to 71 ms. We store six copies of a message and encrypt it at three layers; NATS stores three.
