# The figures of version 0.1

This was `docs/performance.md` until the redesign for large relays. Its runs are superseded, and are kept for their commits, machines and methods.
Its links and its plot are not maintained.

Figures are from real relay processes. Durability and security are on, and clients use the public API. [meshlab](../docs/reference/meshlab.md)
defines the measures. See also [memory and disk](../docs/reference/resources.md), [route quality](../docs/reference/route-quality.md) and [embedding](../docs/reference/embedding-performance.md).

## Many machines

Relays ran on AMD EPYC virtual machines, 20 to a core (160 a machine at full size), with 50 accounts and 3.75 messages a second
each. Machines were in four sites 80 ms apart, assigned independently of the graph, so a quarter of all links were short. Packets were at
most 1,500 bytes and crossed user-space tunnels that took most of a core. Each machine computed the addresses for itself, its relays
shared that result, and digests were compared. Each machine's load generator and busiest recipient ran at a higher priority than its other relays.

The schedule has five minutes of load, one at twice the rate, and then the return of every offline relay at once. A tenth of the
relays are offline, with churn. One account is sent 5% of all messages. An epoch changes the follows of a tenth of the accounts, and three machines
lose power. The hubs' relays, that account's among them, are paused from the epoch's activation to the end of the load.

```sh
meshlab generate --compact --accounts 2000000 --relays 40000 --seed 7 --offline-share 0.1 --churn 1 \
    --phase 0:20s --phase 150000:300s --phase 300000:60s --fault at=25s,action=epoch,share=0.1 \
    --fault at=290s,action=pause,hubs=200 --fault at=185s,action=outage,shard=30/250,for=95s \
    --fault at=185s,action=outage,shard=100/250,for=95s --fault at=185s,action=outage,shard=170/250,for=95s --out workload
```

[Run the shards](../docs/reference/meshlab.md#many-machines) with `prepare --product-limits` and
`nice -n -10 meshlab bench --epoch-lead 265s --relay-niceness 10 --hot-relay-cpus 0-7`.

### 40,000 relays

This is one run on 250 machines, at commit `a98db54`. It kept every promise, and **missed both latency targets**.


| Target | Measured |
|---|---|
| Ready within 3 minutes, from 8 bootstrap endpoints | 43 s, after each machine had computed the addresses in under 50 s |
| p99 of 500 ms at 150,000 messages/s | **1,065 ms** over the five minutes, faults included; 360 ms without the hot recipient's machine |
| Worst 10 s window of 1 s | **3,998 ms**; 745 ms without that machine; 680 ms after the activation and the hubs' pause |
| Greedy success above 99% | 99.8% |
| An epoch spreads under load | Nearly every machine had downloaded the 30 MB delta 80 s after its publication. The slowest had the addresses after 165 s. One digest per epoch. |
| 300,000 messages/s for a minute | p99 381 ms, with the hot recipient paused |
| Every message accounted for | Of 63,000,000 sends, 56,641,306 were saved: 55,476,285 were delivered and 1,165,021 failed with a timely notice. None was lost, duplicated, reordered or looped. |

Rates are scheduled sends. Of the refusals, 6.3 M were on relays that were down, 42,102 were for overload, and 15,546 on relays that
were not ready. 241 messages between live relays were refused or failed. The final backlog of 7.1 M messages cleared in 78 s.

The bottleneck was the relay that received 6,750 messages/s, on a machine that was 10 to 28% idle. Three times its delay passed the
senders' retry timeout, and it then got up to 1.7 duplicates per message for up to 50 s. Senders are now [told that a request is queued](../docs/design/flow-control.md#timeouts-and-loss),
which leaves 0.01 to 0.12 with 200 relays, and has not run at full size. The power losses dropped unsynced writes but kept the boot ID, so they
did not exercise the [wait after a reboot](../docs/design/durability.md#what-a-start-waits-for).

### By size

Each column is one run of that schedule, scaled down. None of these broke a promise. In a later run of 4,000 relays, one
stalled its backlog; `1318f87` fixes the likely cause, and has not run this schedule.

| Relays | 400 | 4,000 | 40,000 |
|---|---|---|---|
| Commit | `91b9a40` | `cbf33d9` | `a98db54` |
| Route table limits | scaled | default | default |
| Machines; those that lost power | 4; 0 | 25; 1 | 250; 3 |
| All relays ready after | 16 s | 20 s | 43 s |
| Five minutes: p50; p99; worst 10 s p99, ms | 80; 174; 205 | 54; 158; 344 | 91; 1,065; 3,998 |
| Five minutes: greedy success | 99.6% | 99.9% | 99.8% |
| Mean hops; between strangers | 2.6; 3.0 | 1.7; 2.0 | 2.4; 2.9 |
| Busiest relay's share, probes included | 3.3% | 2.8% | 2.1% |
| Median route entries; peers | 1,025; 386 | 50,870; 1,291 | 50,563; 1,832 |
| Private MiB: median; largest | 10.5; 16 | 16.3; 50 | 18.2; 701 |
| Datagrams a second for each relay, after the load | 7 | 14 | 17 |
| Relay CPU a message; with embedding, µs | 3,245; 3,248 | 4,002; 4,011 | 4,528; 4,630 |

### Skewed placement and a cut-off site

2,560 relays, 1% of them with 80% of the accounts, carried 9,600 messages/s with a tenth offline. One of four sites was cut off
for 32 s. At commit `1318f87`, all 902,482 saved messages were delivered. p99 was 195 ms before the cut and 164 ms on each side during it.
Some messages took over 25 s after the healing, against a target of 15 s. The cause is fixed, and that run has not been repeated.

On 8 cores of one machine, with 400 relays and 12,800 accounts on each of four, the target holds:

```sh
meshlab generate --accounts 64000 --relays 400 --skewed --seed 7 --offline-share 0.1 --phase 0:5s --phase 1200:55s \
    --fault at=8s,action=partition,shard=3/4,for=32s --out workload
meshlab bench --workload workload --product-limits --rtt 80ms --warmup 20s --history healing.history
```

| | Two runs |
|---|---|
| From the healing to the arrival of waiting messages, in the history: p99, s | 4.9, 3.7 |
| The last of them, s | 5.5, 6.3 |
| Sends that got 429 | 0, 0 |
| Sends between connected relays that got 503, of about 30,000 | **64, 55** |
| All relays ready after, s | 29, 29 |

The 503s come from cut-off relays that reach none of their ten [replicas and witnesses](../docs/promises.md#fault-model), and so cannot commit.

**Relays with 200,000 accounts miss it.** With two of them among 200, on opposite sides, p99 is 16, 19 and 19 s, and the last message takes 21, 24 and 24 s.
They are ready after two minutes. For that run, generate with
`--accounts 500000 --relays 200 --skewed --follows-per-account 10 --seed 7 --phase 0:5s --phase 300:55s --fault at=8s,action=partition,shard=1/4,for=32s`.

## One machine

The machine is a KVM guest with 32 AMD EPYC cores and one virtual disk, which the relays and the load generator share. No run
is known to have lost, duplicated or reordered a message.

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/meshlab
MESHLAB=bin/meshlab RATE=20000 DURATION=10s SEED=1 benchmarks/run dense   # further arguments go to meshlab bench
```

The host took up to 18% of the guest's CPU time during some runs, which mostly affects p99. A cell with several values
lists separate runs. CPU is the user and system time of all relays per delivered message. Guest A also ran other work, so its runs of
1,000 relays had a higher scheduling weight than that work.

### Few, busy relays

Guest A shares a busy host. Guest B has the same size and a quieter one. The first five rows are of `9fc0d50` to `e8e315f`, and the others of earlier
versions. Only the first run refused sends: 30 of 2,250,000, for a cause that was not recorded.

| `benchmarks/run` | Guest | Relays | Messages/s | Length | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|---|---|
| `peak` | A | 64 | 150,000 | 15 s | 38, 32, 33 | 150, 64, 75 | 124, 106, 113 |
| `peak`, seed 3 | A | 64 | 150,000 | 60 s | 32 | 65 | 94 |
| `dense` | A | 4 | 20,000 | 20 s | 26, 26, 25 | 49, 47, 46 | 46, 45, 42 |
| `hot-recipient` | A | 128 | 16,000 | 13 s | 30, 30 | 44, 60 | 592, 597 |
| `no-hot-recipient`: its background traffic alone | A | 128 | 1,000 | 80 s | 1.9 | 13 | 1,645 |
| `peak` | B | 64 | 150,000 | 60 s | 42, 39, 38 | 87, 81, 78 | 97, 95, 93 |
| `dense --single-sends`, seed 2: one HTTP request a message | A | 4 | 5,000 | 10 s | 30 | 67 | 147 |
| `large-bodies`, seed 2: 16 KiB | A | 4 | 1,000 | 10 s | 26 | 56 | 622 |
| `one-pair`, seed 2: in order, 3.5 hops of 80 ms round trip | A | 64 | 5,000 | 10 s | 225 | 385 | 110 |

In `hot-recipient`, one account receives 15,000 messages/s, each from a new sender. Its relay is confined to 2 cores and
uses 1.3, mostly for key agreement. **That relay's other accounts had a p99 of 16 and 32 ms**, over about 1,150 messages. Without the hot account
it was 13 ms in the run above, and 5.1 ms in an earlier version on guest B. The target is at most twice that, and **is missed** against the lower figure.

#### Against NATS JetStream

**hypermesh delivers 1.6 to 1.8 times as many messages per CPU-second, at a lower p99. That misses the target of 2.**

NATS 2.15 has three servers, `replicas=3`, `sync_interval: always`, message IDs and a durable consumer with cumulative
acknowledgements. Its clients connect to the stream's leader, and publish every 25 ms so that both sides batch. It stores three
unencrypted copies of a message; hypermesh stores six, and encrypts at three layers. Both have 400-byte bodies and an open loop of
20,000 messages/s for 20 s, and ran in turn on guest A. In `dense`, no message stays inside one relay, and 92% take one hop.

```sh
cd benchmarks/nats && GOGC=800 go run . -rate 20000 -duration 20s -server-gomaxprocs 1 -publish-interval 25ms
```

| | CPU, µs | p50, ms | p99, ms |
|---|---|---|---|
| NATS, in turn with `dense` above | 74, 81, 74 | 29, 31, 31 | 51, 54, 56 |

Other loads, one run each on 6 cores of guest A while other work ran:

| Load | `dense`: CPU, µs; p99, ms | NATS | Ratio |
|---|---|---|---|
| 5,000 messages/s, both at once | 83; 41 | 130; 39 | 1.6 |
| 40,000 messages/s, in turn | 29; 59 | 45; 103 | 1.5 |
| 20,000 messages/s for 60 s, both at once | 36; 48 | 75; 728 | 2.1 |


### Many quiet relays

These runs have 1,000 relays with 50 accounts each, and strangers are 2.8 to 2.9 hops apart. Guest A ran `78cbce4`, and guest B
`b3687d4`. Steal is the CPU time that the host took during the run, start-up included. No message was refused or failed.

| `benchmarks/run` | Guest | Messages/s | Length | p50, ms | p99, ms | Worst 10 s, ms | CPU, µs | Steal, s |
|---|---|---|---|---|---|---|---|---|
| `typical`, at `714b669` | A | 4,000 | 60 s | 6.2 | 39 | 64 | 2,267 | |
| `sparse`, at `086609c` | A | 30,000 | 60 s | 80 | **223** | 274 | 756 | |
| `sparse` | B | 30,000 | 60 s | 92, 110, 92 | **217, 229, 197** | 270, 252, 217 | 761, 704, 759 | 31, 140, 38 |
| `sparse --limit process.batch_interval=20ms` | A | 30,000 | 20 s | 121 | 215 | 236 | 614 | 14 |
| `sparse --rtt 80ms` | A | 16,800 | 20 s | 291 | 471 | 483 | 1,458 | 48 |
| `lossy`: 250 ms, 1% loss | A | 8,400 | 15 s | 647 | 1,147 | 1,147 | 2,600 | 61 |

The disk sets the latency of `sparse`. It completes about 25,000 syncs/s, all on one CPU, so each relay
[commits](../docs/reference/settings.md#replica) about 12 times a second. The slowest 1% of messages wait about 100 ms for that commit to
start, and 60 ms for it to end. The relays use 23 cores. The first second is often the worst, so shorter runs can exceed 250 ms.

#### Quiet relays of earlier versions

These ran on guest B, with the `meshlab` of `1e01e7e` or earlier and `--relay-binary`. `durable` alternated with the runs above.
A dash is a run that did not finish within 130 s.

| `sparse` | Messages/s | Length | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|
| `baseline` | 8,000 | 10 s | 2,523, -, 3,015 | 6,226, -, 6,947 | 4,009, -, 4,984 |
| `durable` | 30,000 | 60 s | 274, 182, 217 | 1,393, 365, 606 | 813, 821, 818 |

#### Roofline

`benchmarks/floor` is a C program that does only the system calls of a message. Its arguments are processes, messages/s, packets and
syncs per message, and optionally a batch interval in ms. A message needs about 13 packets: a request, an acknowledgement and a
receipt per hop, two for each end's replica, and the client's request. The floor adds 33 µs for each of its 1.1 to 1.8 key agreements.

Each row ran on guest A, directly before or after the relays, because the guest's speed varies by a quarter.

| Run | `floor` | Its µs | Floor, µs | Relays, µs | Ratio |
|---|---|---|---|---|---|
| `typical` | `1000 4000 13 4` | 1,213, 1,143 | 1,230 | 2,267 | 1.8 |
| `typical` for only 20 s, shortly before `b3687d4` | the same | 791, 863 | 890 | 2,003 | 2.3 |
| `sparse`, half an hour after `floor` | `1000 30000 13 0.8` | 396 | 433 | 756 | 1.7 |
| `sparse` with a 20 ms interval | `1000 30000 13 0.7 20` | 194, 188 | 237 | 614 | 2.6 |

**A quiet relay is at about twice its floor, and one that batches is not within twice the floor for batching.** Half of a quiet relay's time is
in user code, which runs with cold caches after each of 16 or more wake-ups a message. In these young meshes it also still
builds follow links and verifies 0.4 to 1.3 hosting claims a message, which the floor omits.

### An epoch change at 80 ms

1,000 relays carry 16,800 messages/s, which is 70% of the 24,000 that they have carried. An epoch is published with a lead of 10 s, and
five hubs' relays pause for 20 s from its activation. The relays emulate the delay themselves, which adds up to one batch interval to each datagram.

```sh
RATE=16800 DURATION=48s benchmarks/run wide-area   # long-lead has a lead of 60 s
```

| `086609c`, guest A | p50, ms | p99, ms | Worst 10 s, ms | CPU, µs | Steal during the trace, s |
|---|---|---|---|---|---|
| The hot relay is exempt from the other relays' niceness | 258, 262, 256 | **438, 446, 438** | **471, 483, 492** | 1,492, 1,482, 1,499 | 3, 16, 4 |
| With `--exempt-hot-relay=false` | 274 | 471 | 926 | 1,475 | 24 |
| The same at `e8e315f`, with no other work | 252, 256 | 434, 442 | 598, 541 | 1,419, 1,423 | |

These runs meet the targets, a p99 of 500 ms and a worst window of 1 s, and refused no message. **The exemption makes the benchmark easier**, and
only the other rows are comparable with earlier versions' defaults. Without it, the relay that returns to 20,000 waiting messages gets about a quarter of
a core. Such runs of slightly earlier code, beside other programs, exceeded 1 s.

### Overload

`go test ./internal/lab/faulttest -v -full -run ThreeTimes` confines 32 relays to one core, and takes their highest goodput under a rising load as the
capacity. It then offers three times that to a new cluster for a minute. Four runs on a busy machine:

| | Messages/s | Share of capacity |
|---|---|---|
| Capacity | 8,079; 9,446; 13,319; 8,099 | |
| The first 10 s | 7,343; 7,198; 7,864; 6,634 | 91%; 76%; **59%**; 82% |
| The worst later 10 s | 11,334; 12,176; 12,810; 10,452 | 140%; 129%; 96%; 129% |

The first seconds are slower because no pair has a key yet.

### Next-hop search

A search in a full route table of 58,044 entries takes 852 to 933 ns on a busy machine and allocates nothing:
`go test ./internal/route -run '^$' -bench FullTable -benchmem`.

### Against earlier versions

Each tag's relays ran in turn with this version's. Start them with `--relay-binary` and the `meshlab` of commit `1e01e7e`, because they
cannot read the keys directories of a later one.

| Benchmark | Version | CPU, µs | p99, ms |
|---|---|---|---|
| `dense`, guest B | `baseline` | 255, 246, 254 | 18, 17, 13 |
| | `durable` | 56, 57, 48 | 35, 36, 35 |
| | `f6c2556` | 39, 40, 38 | 46, 47, 45 |
| `peak`, 15 s, guest A | `durable` | 129, 129, 123 | 76, 110, 97 |
| | This one | 112, 108, 108 | 83, 80, 76 |

In `dense`, this version has the lowest CPU and the highest latency: `baseline` does not batch, and `durable` has a shorter
interval. `--limit process.batch_interval` makes that trade. `baseline` cannot carry `peak`.
