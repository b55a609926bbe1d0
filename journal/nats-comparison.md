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

## The highest rate

`benchmarks/highest-rate` bisects the rate with the servers on 4 cores. Real processes on a quiet machine at `5f19b61`, runs of 8 s, p99 in ms:

| System | Sustained | Not sustained |
|---|---|---|
| hypermesh | 37,200: 81; 43,500: 190; **47,000**: 182 | 48,900: 307, 2,112 refused; 50,800: 254; 69,300: 311, 926 refused |
| NATS, one stream | 37,200: 113; 43,500: 82; **45,200**: 90 | 47,000: no result in time; 50,800: 437; 69,300: its publisher stalled |
| NATS, six streams | 37,200: 166; 50,800: 195; **59,300**: 225 | 61,700: 950; 64,100: 957; 69,300: 3,645 |

So the ratio is 0.8, where 2 was the aim. NATS fails when its cores are full. hypermesh failed with half of them idle, and hardly worse at 69,300 than at 48,900, at 36 µs a message.
That points to the start of a run, where about 29,000 key agreements fall due. `ecb8c82` judged only the second half of a 20 s run, for both systems. It was reverted
because there was no quiet machine left to measure with it, and is the next thing to try. From the CPU alone, 4 cores would carry about 110,000.
