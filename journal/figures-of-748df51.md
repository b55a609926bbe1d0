# The figures of 748df51

These sections were in `docs/performance.md` until the manual was shortened. They have every run, command and comparison behind
the [summary that remains there](../docs/performance.md). 748df51 forwarded a message before its sender's commit, so later versions are
slower.

## Many machines

Each is an 8-core AMD EPYC virtual machine in one of four sites 80 ms apart, assigned independently of the graph, so a quarter of all links
are short. Packets have at most 1,500 bytes, and cross user-space tunnels that take one to two cores. Machines differ in speed by up to a factor
of 2, and their hosts take a varying share of their CPU. Each machine computes the addresses for itself, its relays share that result, and
digests are compared. All relays have the same priority and default limits; the load generator has a higher priority. Each result is one run.

```sh
benchmarks/generate even workload   # or zipf, or largest; every machine can generate its own copy
```

Then [run one part on each machine](../docs/reference/meshlab.md#many-machines), with `prepare --product-limits` and `nice -n -10 meshlab bench --relay-niceness 10`.

### By size

Each column is that schedule at the same load for each relay (`RELAYS=4000 benchmarks/generate even workload`). None broke a promise.

| Relays | 400 | 4,000 | 40,000 |
|---|---|---|---|
| Route table limits | [scaled](../docs/reference/meshlab.md#test-clusters) | default | default |
| Machines; those that lost power | 4; 0 | 26; 1 | 251; 3 |
| All relays ready after, s | 14 | 31 | 61 |
| Five minutes: p50; p99; worst 10 s, ms | 126; 229; 244 | 52; 164; 582 | 68; 215; 836 |
| Mean hops; between strangers | 2.1; 2.9 | 1.7; 2.1 | 2.2; 3.0 |
| The busiest relay's share of all forwarding | 1.6% | 0.5% | 0.5% |
| Median route entries; peers | 1,016; 389 | 41,546; 1,066 | 50,086; 1,514 |
| Private memory: median; largest, MiB | 11; 16 | 14; 60 | 15; 346 |
| Datagrams a second from each relay, after the load | 1 to 3 | 4 to 5 | 4 to 5 |
| CPU a message over the whole run; with embedding, µs | 3,418; 3,419 | 4,742; 4,744 | 4,631; 4,649 |

With one machine in each site, every replica of the smallest run is 80 ms away, which raises its median.

### The 1,000 largest relays

These are the largest of 40,000 relays with Zipf placement, from 200,000 accounts down, at their real load of 126,000 messages/s.
80% of the messages continue a conversation. Of 44 machines, the eight largest relays each have their own (`--shard I/44:8`,
`--epoch-lead 120s`).

| Seconds | Events | p50, ms | p99, ms | Worst 10 s, ms | Greedy | CPU, µs |
|---|---|---|---|---|---|---|
| 0-70 | An epoch spreads | 61 | 178 | 266 | 99.96% | 558 |
| 70-230 | The largest relay pauses for 30 s; the epoch activates, and another spreads | 65 | **1,376** | **13,238** | 99.8% | 630 |
| 230-300 | An eighth of the relays, the largest among them, are down for 30 s | 88 | **14,680** | **27,525** | **99.0%** | 916 |
| 0-300 | | 67 | **5,571** | **27,525** | 99.65% | 679 |

All 36,573,276 saved messages were delivered, once and in order. Of 35,298,261 sends between live relays, **8,521** were refused.
99% of a conversation's later messages took one hop. A message put **3,398 bytes** on the wire, two thirds of them for
replication; the target is 3,000. The targets for latency are 400 ms, and 1 s in the worst window.

They are missed when the largest relay returns. It needs 5 of its machine's 8 cores with the tunnel and the load generator, so
30 s of waiting messages take 20 s or more to drain, and a pair's new messages wait behind its old ones. After its restart it also
rebuilds its ring, and is ready only after **28 s**; the median relay takes 9.5 s. While the eighth is down, no second has a p99
above 1.4 s.

### Zipf placement and a cut-off site

3,840 relays on 25 machines have Zipf placement, from 19,200 accounts down, and carry 14,400 messages/s, 80% of them in conversations. The schedule is that of the
40,000 relays, and one of the four sites is also cut off. Its messages count again from the moment of the healing.

```sh
RELAYS=3840 benchmarks/generate zipf workload --fault at=100s,action=partition,shard=2/5:1,for=32s
```

| Seconds | Events | p50, ms | p99, ms | Worst 10 s, ms | Greedy | CPU, µs |
|---|---|---|---|---|---|---|
| 40-100 | An epoch spreads | 50 | 133 | 137 | 99.98% | 1,962 |
| 100-130 | A site is cut off | 44 | 172 | 639 | 99.95% | 4,280 |
| 130-170 | It returns | 53 | **5,177** | **7,274** | 99.6% | 2,162 |
| 170-300 | A machine loses power | 49 | 131 | 143 | 99.97% | 2,013 |
| 300-340 | The epoch activates, and the hubs' relays go silent | 48 | 166 | 244 | 99.97% | 6,163 |
| 40-340 | All five minutes | 50 | 236 | **7,340** | 99.9% | **2,406** |
| 340-360 | The hubs return | 56 | **5,964** | **6,685** | 99.4% | 1,577 |
| 360-420 | 28,800 messages/s | 50 | 145 | 147 | 100.0% | 1,181 |

Of 5,860,633 saved messages, none was lost, duplicated or reordered, and no notice was late. 197 sends between live relays were refused or failed. New messages were back under
500 ms 8 s after the healing. The target for CPU is 1,500 µs, at full size. The run's `backlog.p99_ms` of 85 s is an upper bound: it timed an arrival just before a relay's readiness from an earlier fault.

## One machine

The machine is a KVM guest with 32 AMD EPYC cores and one virtual disk, which the relays and the load generator share. A cell with several
values lists separate runs, which alternated with those of the other version.

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/meshlab
MESHLAB=bin/meshlab DURATION=10s SEED=11 benchmarks/run dense --warmup 8s   # further arguments go to meshlab bench
```

### One large relay

`large-relay` has 600,000 accounts on 8 cores, 80 ms from its peers. The load starts at once, with no key cached. The target is a p99 of 400 ms with no refusal.

| Sends, and as many arrivals, a second | Peers | Length | p99, ms | p99 from second 10 on, ms | Refused | Cores |
|---|---|---|---|---|---|---|
| 45,000; two runs | 200 | 30 s | **795, 705** | 287, 274 | none | 4.2 to 5.6; 6.6 in the first second |
| 90,000; one run, in which the host took up to 4.7 of the machine's cores | 24 | 60 s | **infinite**; p50 1,737 | **infinite** | **2.9%** | about 6.8, saturated |

At 45,000, only the first two seconds miss the target, while every pair needs a key agreement. No later second has a p99 above 335 ms, garbage collections included.
At 90,000 the relay has no headroom, so the backlog of those seconds lasts. Key agreement is its largest cost, a fifth.

```sh
benchmarks/run large-relay --period 10s-30s
```

The second row has `--keep-largest 25` and `--rate 300000` in that workload, because the machine cannot also run 200 peers at that rate.

### Faults of a large relay

The relay has 8 cores and 24 peers at 80 ms, and a p99 of 260 ms before the fault. Times count from the end of the fault; a restart ends when the relay is ready.
Each row is one run, in which no message failed.

| Accounts; sends and as many arrivals a second | Fault | Waiting messages: 99%; all have arrived after | New messages have a p99 under 400 ms after | Refused between live relays |
|---|---|---|---|---|
| 600,000; 45,000 | Killed and started at once, after 40 s of load. It is ready after **10.8 s**. | 8.8; 18.4 s | 9 s | none |
| 600,000; 45,000 | Paused for 30 s | 12.5; 29.6 s | 12 s | none |
| 200,000; 15,000 | Cut off for 30 s | 6.2; 12.3 s | 5 s | its local messages during the cut, and some sends of the next second |

The targets are 10 s until it is ready, and 30 s for the backlog, or 15 s after a partition. In the first seconds after the pause, new messages have a p50 of 3.3 s. They share
the log with 857,000 waiting ones.

```sh
meshlab generate --compact --accounts 2000000 --follows-per-account 6 --relays 40000 --placement zipf --largest-share 0.3 --keep-largest 25 --focus 1 \
    --conversation-share 0.8 --hot-share 0 --phase 60000:5s --phase 150000:65s --fault at=12s,action=pause,relay=0,for=30s --out workload
meshlab bench --workload workload --product-limits --rtt 80ms --warmup 8s --hot-relay-cpus 0-7 --relay-cpus 8-31
```

The other rows use `--fault at=40s,action=restart,relay=0`, and `action=partition` with `--largest-share 0.1`.

### A burst on a slow uplink

One of 32 relays at 80 ms has an uplink of 5 Mbit/s with a buffer of 500 ms, which Linux's `tbf` imposes. One of its accounts sends or receives 16 MB at once, while the
others exchange about 20 messages a second. The target for those is a p99 of 2 s. The values are of three seeds, and nothing was refused.

| The burst is | It takes, s | The other accounts' p99, s |
|---|---|---|
| sent | 92, 97, 92 | 0.9, 0.9, 1.4 |
| received | 61, 62, 60 | 0.5, 0.6, 0.6 |

```sh
go test ./internal/lab/faulttest -v -full -run SlowUplink -seed 1
```

### Three times the capacity

32 relays share one core. The test measures their capacity, offers three times that for a minute, and requires half of the capacity in every 10 s.
**It passed 3 of 13 runs**, eight at a time on a busy machine. Every failure was in the first 10 s. Goodput later exceeds the capacity because pairs with cached keys are preferred.

| Capacity, messages/s | Goodput in the first 10 s | In the next 10 s | Afterwards |
|---|---|---|---|
| 3,703 to 10,068 | **25 to 63%** of the capacity | 61 to 171% | 76 to 246% |

Version 0.1 handles the start of such an overload [better](overload-admission.md#what-is-still-worse-than-version-01), and passed both of its runs. At 24,000 sends a second
for 16 s it delivered 4,600 to 9,000 a second, and 748df51 **3,800 to 7,100**.

```sh
go test ./internal/lab/faulttest -v -full -run ThreeTimes
```

### Few, busy relays

| `benchmarks/run`, no added delay | Version | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|
| `dense`: 4 relays, 20,000 messages/s for 8 s | 748df51 | 29, 29, 31 | 53, 52, 55 | **47, 48, 54** |
| | 0.1 | 26, 25, 26 | 49, 46, 47 | 41, 37, 41 |
| `peak`: 64 relays, 150,000 messages/s for 8 s | 748df51 | 34, 34, 45 | 84, 94, 186 | 122, 125, 126 |
| | 0.1 | 36, 34, 36 | 201, 99, 106 | 117, 113, 116 |
| `hot-recipient`: 15,000 messages/s from new senders to one account, on 2 cores | 748df51 | 32, 32, 32 | **170, 148, 192** | 509, 539, 539 |
| | 0.1 | 8, 7 | 17, 25 | 489, 472 |

Its third `peak` run refused 222 of 1,200,000 sends. Version 0.1 had a separate mode for a hot recipient's relay, which
[one flow control](../docs/design/flow-control.md) replaced. That relay's other accounts now have a p99 of **162 to 223 ms**, against 10 ms.
The first second of those 10 s runs sets both p99s; a typical second has 48 ms, against 14.

### Against the first working version

40 relays with Zipf placement and conversations carry 5,000 messages/s at 80 ms. The first working version, which does not batch, is `baseline` in
[the journal](baseline.md).

| Version | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| 748df51 | 152, 154, 152 | 307, 299, 303 | 404, 377, 395 |
| `baseline` | 166, 166, 164 | 248, 254, 248 | 2,503, 2,496, 2,412 |

```sh
meshlab generate --accounts 5000 --relays 40 --placement zipf --conversation-share 0.8 --rate 5000 --duration 10s --seed 21 --out workload
meshlab bench --workload workload --rtt 80ms
```

### Against NATS JetStream

| Target: 2 times NATS | hypermesh, `dense` | NATS | Ratio |
|---|---|---|---|
| CPU at 20,000 messages/s, µs; runs of 10 s in turn | 48, 49 | 74, 64 | **1.4** |
| Highest sustained rate on 4 cores, messages/s; one search each | 47,000 | 59,300 with six streams; 45,200 with one | **0.8** |
| CPU at that rate, µs | 44 | 61; 68 | **1.4** |

A rate is sustained if a run of 8 s has no refusal and a p99 of at most 250 ms. hypermesh then uses only 2 of the 4 cores on average. At 69,300 it refused 0.2%
at a p99 of 311 ms. Its limit is presumably the first second, in which most keys are agreed; that is not verified.

NATS 2.15 has three servers, `replicas=3`, `sync_interval: always`, message IDs and a durable consumer with cumulative
acknowledgements. Its clients connect to the stream's leader, and publish every 25 ms so that both sides batch. It stores three
unencrypted copies of a message; hypermesh stores six, and encrypts at three layers. Both have 400-byte bodies and an open loop.

```sh
GOGC=800 go run -C benchmarks/nats . -rate 20000 -duration 10s -server-gomaxprocs 1 -publish-interval 25ms
SECONDS_PER_RUN=8 benchmarks/highest-rate hypermesh   # or: nats -streams 6
```

### Many quiet relays

1,000 relays with 50 accounts each send 4 messages a second at 80 ms. These are single runs of 15 s.

| `benchmarks/run` | Version | CPU, µs | Packets | Latency, ms |
|---|---|---|---|---|
| `no-conversations` | 748df51 | 2,819 | 14.9 | p99 291 |
| | 0.1 | 3,150 | 17.5 | p99 324; 287 in another run |
| `conversations`: 80% continue one | 748df51 | **2,221** | **10.3** | later messages: p50 123, 94% in one hop |
| | 0.1 | 2,837 | 16.3 | p50 203 |

The target with conversations is half of 0.1's CPU and packets. A message of one hop still needs 6 packets and 4 syncs, mostly for its two
replicas, and each wakes a process with cold caches. `benchmarks/floor` is a C program that does only those system calls, which gives the
floor; its arguments are processes, messages/s, packets and syncs per message, and optionally a batch interval in ms.

### A new base

In `new-base`, every address changes under 5,700 messages/s among the 120 largest of 8,000 Zipf relays, on 16 cores of a busy machine. In one run with 95 s of lead, all 656,022 messages were delivered,
at a p99 of 463 ms and 99.98% greedy. No second of the relinking, the activation or a hub's pause had a p99 above 470 ms. The worst window was **1.4 s**, from a stall of 2 s just after all relays had loaded the
epoch from their shared cache; its cause is unknown. With 35 s of lead, relinking saturates those cores for 5 s, and some sends are refused. A real new base has 30 minutes.

### A saturated machine with 1,000 relays

Both benchmarks have `--warmup 15s`. `sparse` has `SEED=21`, and each version generates its own trace. `wide-area` is a single run, in which the build of 748df51 had one
[trial setting](hot-recipient.md#without-the-mode) that was not kept.

| `benchmarks/run` | Version | p50, ms | p99, ms | Worst 10 s, ms | CPU, µs |
|---|---|---|---|---|---|
| `sparse`: 30,000 messages/s for 10 s | 748df51 | 279, 207, 191 | **1,851, 1,180, 729** | | **881, 899, 912** |
| | 0.1 | 102, 98, 89 | 217, 213, 205 | | 799, 802, 829 |
| `wide-area`: 8,400 messages/s at 80 ms for 52 s, through an epoch change with silent hubs | 748df51 | 291 | 483 | 557 | 2,510 |
| | 0.1 | 274 | 492 | 532 | 2,453 |

`sparse` is a regression from version 0.1, and its cause is not verified. A message needs fewer packets (9.8 against 10.2) and hops (2.35 against 2.62), and no send was refused.
But it costs 12% more CPU, which leaves about 2 cores idle in the slowest seconds, against 3.7. Saving a message takes two to three times as long, and the median relay has 500 peers, against 440.

### Other benchmarks

These have no current figures. [Those of version 0.1](figures-of-0.1.md) remain for comparison.

| Command | Load |
|---|---|
| `benchmarks/run typical`, `lossy` | 1,000 relays at 4,000 messages/s; at 250 ms with 1% loss |
| `benchmarks/run long-lead` | `wide-area` with 60 s from an epoch's publication to its activation |
| `benchmarks/run zipf` | the 200 largest relays of a tenth of the real shape |
| `benchmarks/run large-bodies`, `one-pair`, `no-hot-recipient`, `epoch-change` | 16 KiB bodies; one ordered pair; the background of `hot-recipient`; an epoch change on one core |

## One connection for each user

`benchmarks/phones` gives each client a TLS connection and one partner, and sends 2,000 messages of 300 bytes a second. All server
processes share two cores. A hypermesh message is synced on two relays and acknowledged by its reader. Centrifugo 6.9.1 syncs one
copy in Redis, and has no acknowledgements. Cells are three runs of 15 s, on a 32-vCPU AMD EPYC guest that ran each table's rows at the same time.

```sh
go build -o bin/ ./cmd/hypermesh ./benchmarks/phones   # for Centrifugo, add centrifugo and redis-server to PATH
PATH=$PWD/bin:$PATH taskset -c 2-3 phones -server hypermesh -server-cpus 0-1 -warmup 4s -duration 15s
```

| `-server`, with 8,000 clients | p50, ms | p99, ms | CPU a message, µs | KiB a client, under load |
|---|---|---|---|---|
| `hypermesh`: WebSocket | 1.7, 1.8, 1.8 | 4, 4, 4 | **306, 307, 314** | 32-35 |
| `centrifugo`: WebSocket | 2.1, 1.9, 2.0 | 169, 14, 87 | 524, 483, 488 | 125-133 |
| `hypermesh-http2`: server-sent events and single requests | 3.6, 2.5, 2.4 | 223, 115, 143 | **672, 668, 677** | **98** |
| `centrifugo-http2`: the same | 2.7, 2.5, 2.6 | 268, 275, 222 | 648, 639, 643 | 119-121 |
| `hypermesh -split`: every message crosses relays | 4.4, 4.4, 4.4 | 9, 8, 8 | 329, 317, 326 | 32-34 |

The target for CPU is half of Centrifugo's, and the WebSocket reaches 0.58 to 0.64. Socket calls and the node need about 140 µs a message. At this
rate the rest is wake-ups and cold caches. Over HTTP/2 both servers have a p99 of about 10 ms in most seconds. Their tails are Go's garbage collections,
which scan three goroutines for each connection about every 7 s. hypermesh's WebSockets showed no such tail.

| `-server hypermesh` with | p50, ms | p99, ms | CPU a message, µs | KiB a client |
|---|---|---|---|---|
| `-clients 1000` | 1.8-2.7 | 4-32 | 289-294 | 39-41 |
| `-clients 4000` | 1.7-2.0 | 4-15 | 304-307 | 34-36 |
| `-clients 18000`, near that machine's limit of 20,000 open files | 1.5-1.6 | 3-6 | 291-308 | 31-32 |
| `-rate 10000` | 10-14 | 39-183 | 149-153 | 38-40 |
| `-rtt 80ms -split` | 125-126 | 130-131 | 331-341 | 34 |
| `-rtt 80ms -restart` | 83-509 | 5,506-7,060 | | |

The last row kills the relay of all 8,000 clients when the 15 s begin, and starts it again. Clients reconnect with backoff and repeat their unanswered
sends; latency counts from the scheduled send. Every message arrived once. For messages sent 7 to 9 s after the kill or later, each second's p99 is under 100 ms again.
A TLS handshake costs the relay 0.75 ms, so the handshakes alone take 3 s of its two cores.

### Relays behind NAT

80 real relays in network namespaces, with small route tables, 80 ms and 300 messages a second, through an epoch change and the loss of the busiest gateway. In the mixed network half are behind NAT, a tenth have only IPv6 and a twentieth no UDP.
The method is `go test ./internal/lab/faulttest -v -run 'BehindNATWithout|WithPublicAddresses' -full -seed N`, with its two waits halved, data on a tmpfs, and one run each on a shared machine. No message failed. The latencies are [without the sender's commit](tentative-forwarding.md).

| Seed | p50; p99 in ms, all public | Mixed | Ratio of p99 |
|---|---|---|---|
| 61 | 164; 311 | 203; 467 | 1.50 |
| 62 | 164; 303 | 203; 447 | 1.47 |
| 63 | 164; 299 | 205; 451 | 1.51 |

Twelve relays with every kind of access lost no link in 35 s without a message, behind routers that forget a mapping after 30 s. Each sent 4.6 datagrams a second.

## Before version 0.1.0

These come from the pages on the simulator and on memory and disk, and were not measured again.

### The simulator at scale

Cold start from three bootstrap endpoints at an 80 ms round trip, with scaled route tables. One run
each, on 8 threads of a busy 32-vCPU AMD EPYC guest. Every message of the complete runs was delivered. These runs predate version 0.1.

```sh
meshlab generate --accounts 200000 --relays 4000 --rate 15000 --duration 3s --compact --out WORKLOAD
meshlab simulate --workload WORKLOAD --warmup 120s
```

| Relays | 400 | 4,000 | 20,000 | 40,000 |
|---|---|---|---|---|
| Accounts per relay | 50 | 50 | 5 | 5 |
| All ready after (virtual) | 15.2 s | 18.0 s | 19.3 s | 98.7% at 40 s, then stopped |
| Warm-up | 120 s | 120 s | 20 s | |
| Mean hops; between strangers | 2.64; 2.93 | 2.22; 2.94 | 2.00; 3.25 | |
| p99 latency | 283 ms | 283 ms | 283 ms | |
| Peers per relay, mean (max) | 290 (329) | 985 (1,953) | 257 (9,764) | |
| Route entries per relay | 1,121 | 3,849 | 474 | |
| Background datagrams/s per relay | 7.2 | 8.1 | 30 | |
| Background bytes/s per relay | 251 | 281 | 5,196 | |
| Simulator's wall time; peak memory | 22 s; 1.3 GB | 356 s; 23 GB | 503 s; 42 GB | 615 s; 51 GB |

Background traffic covers the last quarter of the warm-up, so at 20,000 relays it is not a steady state.

### A mailbox of a million messages

    meshlab mailbox --idle 20s

999 senders on three relays write to one account on a fourth. Each read checks every message and its order. With its copies of their logs,
the relay has 939 MiB on disk. This is one run, with the machine to itself.

| Step | Time | Private memory at its end |
|---|---|---|
| Fill | 15 s | 275 MiB |
| Idle, mailbox full | 20 s | 50 MiB |
| Read through one event stream | 3.0 s | 67 MiB |
| Kill and restart, until ready | 3.9 s | 115 MiB |
| Erase the data directory and restore, until ready | 7.2 s | 241 MiB |
| Acknowledge everything, then idle | under 0.1 s, then 20 s | 17 MiB |

A relay keeps forwarding while it checks its logs at a start, and while it replays its own.

### Soak

```sh
meshlab generate --accounts 400 --relays 8 --rate 800 --duration 45m --offline-share 0.125 --churn 0.0167 \
    --fault=at={1..43..3}m,action=epoch,share=0.1 --out soak
meshlab bench --workload soak --limit delivery.retention=5m --limit delivery.message_timeout=150s \
    --json > soak.json    # see "timeline" and "resources"
```

One relay is always down, and another one every minute. Each relay carries 25 times a typical relay's load. **Retention is 5 minutes instead of
an hour**, so that the steady state begins by minute 15; with the default, memory and disk use rise for the first hour. This is one run,
on 2 shared cores.

| Minutes | Memory of all relays, mean | Largest relay | Disk of all relays, mean | Peak | Median of each second's p99 |
|---|---|---|---|---|---|
| 15 to 20 | 237 MiB | 51 MiB | 898 MiB | 1,013 MiB | 38 ms |
| 20 to 25 | 240 MiB | 68 MiB | 885 MiB | 973 MiB | 39 ms |
| 25 to 30 | 274 MiB | 72 MiB | 905 MiB | 1,009 MiB | 39 ms |
| 30 to 35 | 254 MiB | 47 MiB | 907 MiB | 974 MiB | 39 ms |
| 35 to 40 | 271 MiB | 58 MiB | 909 MiB | 1,038 MiB | 38 ms |
| 40 to 45 | 267 MiB | 56 MiB | 912 MiB | 999 MiB | 39 ms |

None of 1,882,046 saved messages was lost, repeated or reordered. The p99 was 170 ms, and 606 ms in the worst 10 s, [without the sender's commit](tentative-forwarding.md). 2,208 failed with a notice,
when their two relays were down in turn for longer than the shortened `message_timeout`.

## Route quality in uneven networks

These offline simulations are of 748df51 or earlier. [Route quality](../docs/reference/route-quality.md) has the method and the default graph.

### Skewed placement and crashes

Skewed placement (`generate --placement skewed`, then `--placement w/placement.csv`) puts 80% of the accounts on 1% of the relays.
There are 50 accounts a relay on average, and 4,000 or 10,000 pairs a row.

| Condition | `greedy_success` | Delivered | Mean hops |
|---|---|---|---|
| Default, no follow entries, as just after a cold start | 99.88% | 100% | 3.26 |
| Default, `--crash-hubs 200 --crash-share 0.3` | 99.5% | 99.65% | 2.78 |
| Skewed default | 99.90% | 100% | 2.69 |
| The same with `--crash-hubs 200`, whose relays host 27% of the accounts | 98.4% | 99.3% | 2.79 |
| The same after repair: a placement without those relays | 99.88% | 100% | 2.60 |
| Skewed `communities`; `preferential` | 99.90%; 99.88% | 100% | 2.79; 2.82 |
| Skewed Nostr; Slashdot | 99.95%; 100% | 100% | 1.58; 1.16 |
| Skewed S1; wiki-Vote | 100% | 100% | 0.88; 0.39 |
| Skewed Nostr; Slashdot, `--crash-hubs 20` | 99.4%; 99.8% | 99.6%; 99.8% | 1.59; 1.17 |
| Skewed S1; wiki-Vote, `--crash-hubs 20`. They have only four large relays, and one. | 73%; 91% | 75%; 92% | 2.65; 1.65 |

A running mesh [repairs its ring](../docs/design/overlay.md#failures-and-returns) within seconds, and retries.

### Zipf placement

This network is a fifth of the full size, with tables scaled to match. Each row has 6,000 pairs, and all were delivered.

```sh
meshlab generate --accounts 400000 --relays 8000 --placement zipf --largest-share 0.1 --out z
hypermesh graph import --follows z/follows.csv --accounts z/accounts.csv --out z.snapshot
hypermesh embed z.snapshot --out z.table
meshlab route-eval z.snapshot --table z.table --relays 8000 --placement z/placement.csv --pairs 6000 \
    --advertised-entries 9830 --follow-entries 1638
```

| `--follow-entries` | `greedy_success` | Hops: mean, p99 | Busiest relay |
|---|---|---|---|
| 0 | 99.93% | 2.34, 4 | 8.4% |
| 1,638 | 99.97% | 2.22, 4 | 7.0% |

### A hot recipient

Routes to one account converge on its ring neighbours, until its followers have linked to it. With `--to-hub 1 --pairs 1000`, on
the default model with `--seed 7`:

| `--follow-entries`; a relay gains one in about 4 s | 0 to 64 | 128 | 256 |
|---|---|---|---|
| Share of the account's messages through the busiest transit relay | 27% | 15% | 5.5% |
| Mean hops | 3.09 | 2.86 | 2.41 |

Nearly every relay hosts a follower of that account. `route-eval` lets all of them link to it, whereas its relay accepts only
`max_inbound_links`. While the account is offline, every probe for it ends at one ring neighbour.

## Addresses after 144 epochs

This offline simulation is of 748df51 or earlier.

**144 epochs** of 1% change, with sign-ups, deletions, renames and new keys, and no new base. Each cell has the revised addresses,
then a fresh embedding of the last graph. [Route quality](../docs/reference/route-quality.md) defines the measures.

```sh
meshlab drift graph.snapshot --sign-up-share 0.002 --edited-share 0.0005 --relays 10000 --pairs 20000
```

| Graph | Change | Mean hops | `greedy_success` | `account_greedy_success` |
|---|---|---|---|---|
| `geometric` | `relocate` | 2.42; 2.42 | 99.89%; 99.92% | 63%; 88% |
| | `replace` | 2.45; 2.45 | 99.88%; 99.88% | 53%; 84% |
| `communities` | `relocate` | 2.44; 2.41 | 99.92%; 99.97% | 38%; 75% |
| `preferential` | `relocate` | 2.50; 2.47 | 99.84%; 99.90% | 22%; 78% |
| Nostr | `replace` | 2.21; 2.17 | 99.46%; 99.31% | 44%; 54% |
| Slashdot | `relocate` | 2.84; 2.82 | 99.68%; 99.63% | 29%; 63% |
| | `replace` | 2.88; 2.88 | 99.69%; 99.69% | 33%; 58% |
| Default, on 40,000 relays; 0.1% sign-ups, no deletions ([method](revision-cost.md#a-long-history)) | `relocate` | 2.88; 2.88 | 99.77%; 99.92% | 65%; 89% |

Relays route as well as before, because they also have ring links. Routing along follows alone, which the last column measures,
decays until the next base.
