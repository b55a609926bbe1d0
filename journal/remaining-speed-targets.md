# The three speed targets that remain missed

**Problem.** Several recipients, histories and the rules for strangers had just been added, and `BenchmarkMessage` had once been up to 22% slower. Three targets were still missed: latency on 40 Zipf relays,
CPU and rate beside NATS, and phones' CPU beside Centrifugo. All figures are from real processes. Timed runs had cores of their own, on a guest whose other cores and only disk were saturated, so **tails are noisy**.
"The new build" is e0bb4ffa with 45969c76 and 162a61a9.

## Single messages are about as fast

| Three alternating runs | e78fea87 | da0a7bd6 |
|---|---|---|
| `dense` on 8 cores, µs a message | 71.1, 70.6, 67.2 | 75.9, 67.9, 69.8 |
| `BenchmarkMessage`, 20,000 pairs, side by side on shared cores, µs | 40.4, 41.3, 43.9 | 41.3, 41.9, 46.3 |

So the engine alone is 1 to 6% slower, which `dense` cannot resolve. The one new item among the profile's largest is the search of the sender's recent recipients, at 0.7%. It was left.

## Profile and roofline

One `perf` profile each of da0a7bd6, with the kernel. The roofline is the work that the design requires.

| % of the CPU | `dense` | 40 Zipf relays at 80 ms |
|---|---|---|
| Datagrams' system calls | 2.9 | 9.5 |
| Log writes, with their thread | 6.2 | 11.4 |
| Clients' system calls | 2.8 | 3.0 |
| Key agreements and signatures | 6.6 | 4.0 |
| Ciphers, hashes and checksums | 15.0 | 3.5 |
| **Roofline** | **33.5** | **31.4** |
| Delivery engine, with its prefetching | 30.8 | 11.2 |
| Transport, forwarding and driver | 9.9 | 19.1 |
| Copies, allocation, page faults and collection | 8.7 | 7.1 |
| JSON and HTTP | 6.7 | 6.2 |
| Log bookkeeping | 4.4 | 5.6 |
| Scheduler and timers | 3.5 | 14.4 |
| Marks and the rest | 2.6 | 4.9 |

Both are at three times their roofline. To go from 1.2 to 2 times the efficiency of NATS, 40% of the CPU must go, which is 60% of everything above the roofline. Apart from prefetching, no function of the engine reaches 1%.
Deleting the whole engine would not suffice, so [one slot for a pair's state](busy-relay-cache-misses.md#profile-and-roofline) alone cannot meet the target. It was not built.

Two allocations for each message (45969c76) and those of each step's loops over its queues (162a61a9) were accidents of escape analysis, and are gone. They were 0.6% of `dense` and 0.9% of the Zipf relays.
**No timing shows a gain:** the allocator's share fell from 3.2 to 2.9% on the Zipf relays, and stayed at 2.5% on `dense`. With the first change alone, on e0bb4ffa, `BenchmarkMessage` has 10 allocations instead of 11, and took 42.4, 48.5 and 45.9 µs.

## Latency: finishing a batch, and an exact delay

[Finishing a batch](tentative-forwarding.md#the-rest-is-batches) when its writes have completed (118c25b3) was tried again. So was a timer that releases each delayed datagram on time, which corrects only the
measurement, and whose wake-ups a network would not cost. The guess was that both together meet 140 ms, and that a longer interval pays for the second step. Cells list every run.

| 40 relays, 5,000 messages/s, 8 cores, 7 ms | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| da0a7bd6 | 174, 174 | 344, 332 | 673, 665 |
| Finishing | 162, 160 | 324, 504 | 747, 669 |
| Exact delay | 166, 158 | 324, 299 | 699, 744 |
| Both | 150, 168 | 291, 315 | 792, 710 |

| 16 relays, 3,500 messages/s, 4 cores | p50, ms | p50 with the exact delay | CPU without it, µs |
|---|---|---|---|
| 5 ms | 164 | 152 | 501 |
| **7 ms** | 168, 174 | 156 | 478, 503 |
| 10 ms | 184 | | 413 |
| Finishing, 7 ms | 154 | 143 | 540 |
| Finishing, 8 ms | 158 | | 504 |
| Finishing, 10 ms | 174 | 158 | 468 |

Finishing takes 12 to 14 ms off the median for up to 13% more CPU. At 10 ms it has the default's latency for 2 to 7% less CPU, which is within the noise. A relay with several processors cannot finish its batches,
and would get only the longer interval. No variant reached 140 ms on this host, whose default is 10 ms slower than an idle one's. **Neither was kept.**

Releasing a datagram with the nearest batch instead of the next would not help: 40 ms are 5.6 intervals, so both are the sixth. An exact emulation without wake-ups has to delay datagrams at their receiver, by the kernel's timestamps. It was not built.

## The highest rate

The servers had four cores, and the clients shared the others. Each run has 8 s at the rate. A warm run has 4 s at 20,000 a second before, which its p99 includes. NATS has six streams.
Cold runs are of da0a7bd6, and warm ones of the new build. Cells are the p99 in ms of every run; the limit is 250.

| Messages/s | hypermesh, cold | hypermesh, warm | NATS |
|---|---|---|---|
| 40,000 | 303 | 229 | 272, 223 |
| 48,000 | 754, with 3,339 refused | 164, 190 | 435, 262, 306 |
| 56,000 | 5,910 refused | 242, 211 | 735, 3,071, 1,347 |
| 64,000 to 66,000 | 6,287 and 29,914 refused | 231, 295 | 2,675, 4,422, 1,491 |
| 72,000 | | 20,489 refused | 2,758 |
| 80,000 | | 209,817 refused | 4,673 |

A further cold run at 50,000 had 336 ms and no refusal. From 48,000 to 64,000 a second a warm message took 48 to 54 µs, and one of NATS 57 to 74.

This confirms [the earlier guess](nats-comparison.md#the-highest-rate): a cold run at 48,000 or 56,000 refuses only in its first second, when every pair needs its key. With warm keys the limit is the CPU, at about 64,000.
Every warm run up to 56,000 kept the limit, and NATS did so only at 40,000: a ratio of 1.4. But NATS reached 59,300 on an idle machine and may suffer more from the busy disk. **Neither reading is twice**, and `benchmarks/highest-rate` still starts cold.

```sh
meshlab generate --accounts 200 --relays 4 --body-bytes 400 --phase 26666:4s --phase 74666:8s --seed 3100 --out warm   # then drop local rows, as benchmarks/run does
meshlab bench --workload warm --relay-cpus 0-3 --drain 2s
GOGC=800 go run -C benchmarks/nats . -rate 56000 -duration 8s -server-cpus 0-3 -publish-interval 25ms -streams 6
```

## Phones

`benchmarks/phones -warmup 4s -duration 10s`, with two cores for the servers, in three alternating runs:

| | CPU a message, µs | p50, ms | p99, ms |
|---|---|---|---|
| The new build | 349, 286, 336 | 3.1, 5.8, 2.8 | 11, 24, 11 |
| Centrifugo 6.9.1 | 451, 394, 428 | 3.3, 4.9, 3.2 | 55, 16, 13 |

The ratio is 0.73 to 0.79. In one more pair of runs, da0a7bd6 took 339 µs and 6b503134 took 401. In the home relay's profile, system calls are 30%, and writes to clients' sockets 14 of those. The node's advances are 22%.
A smaller `exchangeCost` was not tried: even [the full interval](batch-interval.md#ablation) saves only a fifth, for a median of 16 ms.
