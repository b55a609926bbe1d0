# What a wake-up costs, and the last milliseconds of a batch

**Problem.** Quiet relays took as much CPU as 6b503134 (target 0.6), and 40 Zipf relays at 80 ms had a p50 of 164 ms and a p99 of 311 (targets 140 and 280).
All figures are from real processes. "Side by side" means separate meshes on the same cores at the same time, once.

## Counting

In the real shape, a small relay has about 17 accounts. 64 such relays with 80 messages a second, without added delay, at b09d2f08:

| For each message | Count |
|---|---|
| Datagrams; syncs | 10; 4.6 |
| Steps of a node | 16.5: 8.7 for datagrams, 4.6 for completions, and the rest for timers and clients |
| Context switches | 33, of which about 7 are the runtime's monitor thread and 4.6 the submitter's |
| System calls | 125: 36 `epoll_pwait`, 16 `getrandom`, 11 `timerfd_settime`, 10 for volatile marks |
| CPU | 3,160 and 3,390 µs, so about 200 µs a step |

The steps are those of the protocol. No function of the project has 1% of the profile, and trivial ones such as `Port.Info` have 0.6%: the cost is the first touch of each line and page.
The roofline, which is datagrams' and clients' system calls, `io_submit` and `epoll`, is 27%. So only changes that help every function could gain much.

| 40 such relays side by side | µs a message | Private memory, MiB | Decision |
|---|---|---|---|
| Before | 3,688 | 7.1 | |
| Code and constants in huge pages | 3,520 | | Kept for the code alone, whose own gain was not measured. The pages are the file's, so all relays share them. |
| The heap too | 3,344 | 10.8 | Not kept: half as much memory again, and it needs a background task because the runtime splits those pages. |
| `GOGC` 100 instead of 15 | 3,536 | 8.0 | Kept as a headroom of at least 2 MiB |
| All threads of a relay on one core | 3,680 | | No gain. The guess was that migrations cool the caches. |

| Not built | Share of the profile | Why |
|---|---|---|
| Ask only the machines that had input for their deadlines | 3% | Every input of twelve machines would have to mark it. |
| No completion event for a write that waits for a replica anyway | 4% | With tentative messages that is one write of five. |
| Open descriptors for volatile marks | 2.3%, of which half would remain | A deleted mark must return with the next commit. |
| Reseed only in a step that draws; fewer `statfs` and `getrusage` | 0.9%; 0.8%; 0.5% | Too small for what each protects |
| `meshlab` keeps its status connection | About 2.5% | It would change the benchmark, and not the relay. |

## Small groups

A profile of a rehearsal on real machines showed `entersyscallWakeSysmon` under a member's `StoreMark`. Its `pwrite` was an ordinary system call, at every commit on each of three machines.
Go's own profile hides the monitor thread, and gave it 5.5%; `perf` gave 14%. With a raw call, 8 groups at 500 messages a second took **2,685 µs instead of 3,175** side by side, and
24 context switches a message instead of 50. What remains for a message is 1.75 commits, each with four frames and three syncs. Feeding the third machine lazily would save an estimated fifth,
but would make every commit depend on one follower. It was not built.

## A delay that is a network's

`--rtt` makes each relay hold its datagrams. A quiet relay then wakes once more for each, and a batching one releases them up to an interval late. The test machines' kernels have neither `netem` nor `fq`.

| Option | Why not |
|---|---|
| A timer or thread in the relay | Its wake-ups count as the relay's CPU. |
| Hold datagrams at the receiver, by the kernel's timestamps | It changes the timing of every fault test, and 6b503134 cannot do it. |
| Alternate early and late releases, for an exact mean | The shortest round trip would be under 80 ms. |
| **`benchmarks/delay`: a namespace that routes UDP through a TUN device** | Chosen. It works for every version, and delayed three probes by 40.5, 42.9 and 40.5 ms on a saturated machine. |

It splits segmented sends, as a network does. It also takes the receiver's softirq out of the sender's CPU time, so its CPU figures compare only with each other.
By itself it took 8 ms off the p50 and 16 ms off the p99, in one pair of runs. Earlier estimates were 12 and 24.

## Finishing a batch

A message waits half an interval at each of four reads, and a whole one for each of two syncs. 16 Zipf relays with 3,000 messages a second and the external delay, three variants side by side on 8 nearly saturated cores:

| Against the default of 7 ms beside it | p50, ms | CPU |
|---|---|---|
| 5 ms | −8 | +15% |
| 4 ms | −14 | +25% |
| A second whole batch 0.8 ms after each that writes | −12 | +19% |
| That, at 9 ms | −2 | +5% |
| **Wait for the writes, and advance without reading input** | −12; −12 | +12%; +13% |
| That, at 5 ms | −16 | +26% |
| **That at 7 ms, and yield twice** | −14 | +14% |

The second batch is the commit "Start a second batch after each that writes". Finishing had been [dropped twice](remaining-speed-targets.md#latency-finishing-a-batch-and-an-exact-delay), when the emulation hid that it reaches the target.
**It is not free**, but it costs half of what a shorter interval does. A third of that is the sleep itself, and the rest a tenth more datagrams and a second pass over the machines. On `dense` it costs 3%.
Only a relay on one processor does it, which by definition has CPU to spare. It holds the driver's mutex while it waits, which blocks nothing, because it also keeps the only processor, as the sleep between batches always did.
The wait ends with the interval, so a slow disk causes no further wake-up.

`Gosched` does not let 61 goroutines run. It returns at the scheduler's next multiple of 61 switches, which can be the first. So an estimated tenth of the batches began before their input was read, or were not finished.

**The first version had a bug**, which only the phones showed: a p99 of 60 to 75 ms in most seconds, against about 20. The advance that finishes a batch can end the batching, and the timer then still
suspended the process, for up to its limit of 50 ms. The decision now follows the last advance (68c71fe2). No test covers that, because the emulated platform neither suspends nor has AIO. The tables of this section precede the fix.

An interval that grows with the load was rejected without a run. The busiest Zipf relay is as busy as one of `dense`, and carries two fifths of the messages, so no threshold separates the two loads.

| 40 Zipf relays, one run each on 8 reserved cores | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| Before, with `--rtt` | 164 | 315 | 562 |
| Before, with the external delay | 156, 154 | 299, 291 | 695, 531 |
| Finishing | 141 | 279 | 611 |
| And yielding twice | 139 | 279 | 565 |
| That, at 6 ms | 137 | 270 | 634 |
| That at 7 ms, with `--rtt` | 148 | 295 | 580 |

## `dense` and phones

Both profiles are as flat as [before](remaining-speed-targets.md#profile-and-roofline). In `dense`, the largest items are `memmove` (4.4%), prefetching (3.2%) and the link's cipher (4.4%). For phones, the clients' socket
calls are 13%, the log's writes with their thread and completions 19%, and no other item has 6%. Nothing was built for either.

## Final figures

These are the runs of 68c71fe2. [The manual](../docs/performance.md#calm-traffic) has later ones, in which the Zipf relays took 1.24 to 1.34 times the CPU time of 6b503134, and the quiet ones 0.92 to 1.27.

| Load | Version | p50, ms | p99, ms | CPU, µs | Target |
|---|---|---|---|---|---|
| The 60 largest relays, about 43,000 messages/s | 68c71fe2 | 164, 162, 164 | 291, 279, 270 | 343, 330, 334 | half the CPU |
| | 6b503134 | 315, 307, 320 | 541, 496, 582 | 667, 650, 645 | |
| 40 Zipf relays, 5,000 messages/s | 68c71fe2 | 141, 141, 143 | 279, 279, 279 | 585, 624, 629 | 140 and 280 ms |
| | 6b503134 | 254, 254, 254 | 393, 393, 389 | 543, 569, 544 | |
| 32 quiet relays, 128 messages/s | 68c71fe2 | 124, 124, 124 | 248, 287, 287 | 2,064, 2,337, 2,402 | 0.6 of the CPU |
| | 6b503134 | 205, 205, 205 | 328, 328, 328 | 2,324, 2,591, 2,461 | |

On a seed that nothing was tuned to, the Zipf p50 **misses by 1 to 3 ms**, and the p99 is met. An interval of 6 ms meets both.
The default stays at 7 ms, because the 60 largest relays are at 0.51 of 6b503134's CPU, where the target is 0.5, and most of them would pay for it. Quiet relays are at 0.89, 0.90 and 0.98, and about 1.0 with `--rtt`.
In 3 of their 6 runs the p99 is 287 ms, which is a fifth hop, and in none of 6b503134's. The cause was not sought.

The same workloads on 8 reserved cores of a saturated guest, with the external delay, were worse:

| | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| Zipf, 68c71fe2 | 207, 143, 143 | 729, 287, 324 | 572, 550, 615 |
| Zipf, 6b503134 | 258, 254, 258 | 455, 397, 401 | 468, 493, 568 |
| Quiet, 68c71fe2 | 126, 128, 125 | 287, 287, 256 | 2,441, 2,546, 2,643 |
| Quiet, 6b503134 | 207, 205, 207 | 332, 328, 332 | 2,324, 1,940, 2,565 |

There, `dense` at 436c1f25 took 54, 59 and 57 µs, 6b503134 56, 55 and 54, and NATS 61, 58 and 45. Its p50 was 28 to 32 ms, against 61 for 6b503134. Phones took 273, 269 and 244 µs, and Centrifugo 435, 457 and 320.

`meshlab footprint --duration 40s --preload 1m`, side by side on that guest, idled at 0.32% of a core against 0.57% for 6b503134. b09d2f08 had 0.44% on reserved cores, so the earlier 1.3% was mostly that day's host.

The highest rate, as the p99 in ms of every run. The servers had four cores. The guest was the idle one before the semicolon, and the saturated one, at 436c1f25, after it.

| Messages/s | hypermesh | NATS |
|---|---|---|
| 48,000 | ; 207, 303 | ; 195, 195 |
| 56,000 | 139, 137, 127; 95, 229 | 620, 717, 182; 314, 154 |
| 64,000 | 352, 178, 205; 143, 172 | 1,225, 845, 261; 198, 995 |
| 72,000 | 512, 203, 174; 73,577 and 60,355 refused | 377, 5,385, 220; 966, 377 |
| 80,000 | 983, 190, 401 | 4,293, 424, 325 |

So the ratio lies between 1 and about 1.4, and is not 2.

```sh
meshlab generate --accounts 200 --relays 4 --body-bytes 400 --phase 26666:3s --phase 96000:8s --seed 4102 --out warm   # 72,000/s once local rows are dropped, as benchmarks/run does
meshlab bench --workload warm --relay-cpus 0-3 --drain 2s
GOGC=800 go run -C benchmarks/nats . -rate 72000 -duration 8s -server-cpus 0-3 -publish-interval 25ms -streams 6
```

The manual's former figures: the 60 largest relays at 208cde53 took 350, 292 and 285 µs against 641, 613 and 666; `dense` at 8f9e19ad took 52, 78 and 68 µs, 6b503134 51, 83 and 68, and NATS 63 and 80.
The others are in [tentative-forwarding](tentative-forwarding.md), [remaining-speed-targets](remaining-speed-targets.md) and [figures-of-748df51](figures-of-748df51.md).
