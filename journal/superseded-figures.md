# Superseded figures of the components

The manual has figures of the current code only. These were in it until b09d2f08, and have since been measured again or removed. They keep the
runs that are too expensive to repeat for each release, such as the power losses in QEMU. Unless one names its commit, it is of 6b503134 or earlier.

## Whole relays on one machine

These are of 748df51, on a guest with 32 AMD EPYC cores.

### Calm traffic

These are of b90af6ad, in three runs that alternated with dc4c931b on an otherwise idle guest with 32 AMD EPYC cores, whose host withheld 3 to 91 CPU-seconds in a run. All relays are 80 ms apart.
No run refused, lost or reordered a message.

| Load | Version | p50, ms | p99, ms | CPU, µs | Target |
|---|---|---|---|---|---|
| The 60 largest relays, up to 43,000 messages/s | b90af6ad | 256, 256, 254 | **360, 360, 360** | 300, 300, 291 | a p99 of 300 ms |
| | dc4c931b | 172, 168, 166 | 311, 315, 303 | 357, 346, 336 | |
| 40 Zipf relays, 5,000 messages/s | b90af6ad | **229, 227, 227** | **369, 369, 365** | 602, 602, 586 | 140 and 280 ms |
| | dc4c931b | 145, 143, 143 | 287, 283, 283 | 701, 664, 650 | |
| 32 quiet relays, 128 messages/s | b90af6ad | 205, 205, 205 | **332, 328, 328** | 2,051, 2,025, 1,992 | a p99 of 300 ms |
| | dc4c931b | 125, 124, 125 | 252, 248, 248 | 2,513, 2,376, 2,311 | |

### The batch interval

These are the Zipf and quiet workloads of [the manual](../docs/performance.md#calm-traffic) with the seeds 4103 and 4104, at 68c71fe2:

| Variant | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| Zipf, `--limit process.batch_interval=6ms` instead of 7; the host was busy in the first run | **145**, 137, 137 | **283**, 274, 274 | 875, 658, 676 |
| Zipf, `--rtt 80ms` | **150, 150, 150** | **295, 295, 295** | 597, 612, 621 |
| The same at 6b503134 | 270, 270, 270 | 418, 414, 414 | 567, 586, 565 |
| Quiet, `--rtt 80ms` | 123, 123, 124 | 246, 246, 287 | **2,624, 2,656, 2,734** |
| The same at 6b503134 | 205, 205, 205 | 328, 332, 328 | 2,604, 2,858, 2,669 |

### One large relay

`benchmarks/run large-relay` has 600,000 accounts on 8 cores, 80 ms from its peers, and starts with no key cached. The target is a
p99 of 400 ms with no refusal.

| Sends, and as many arrivals, a second | Fault | Result |
|---|---|---|
| 45,000 | none | p99 of 274 to 287 ms from second 10 on; **705 to 795 ms** with the first seconds, in which every pair needs a key agreement |
| 90,000 | none | Saturated: **2.9% refused** |
| 15,000, with 200,000 accounts | cut off for 30 s | All waiting messages have arrived after 12.3 s. |

### Other loads

| `benchmarks/run` | Load | p99, ms | CPU, µs | Version 0.1: p99; CPU |
|---|---|---|---|---|
| `peak` | 64 relays, 150,000 messages/s | 84 to 186 | 122 to 126 | 99 to 201; 113 to 117 |
| `hot-recipient` | 15,000 messages/s from new senders to one account, on 2 cores | **148 to 192** | 509 to 539 | 17 to 25; 472 to 489 |
| `no-conversations` | 1,000 relays at 80 ms, 4 messages/s each | 291 | 2,819 | 287 to 324; 3,150 |
| `conversations` | The same; 80% continue a conversation, and 94% of those take one hop, at a p50 of 123 ms | | **2,221** | CPU 2,837 |
| `sparse` | 1,000 relays saturate the machine with 30,000 messages/s | **729 to 1,851** | **881 to 912** | 205 to 217; 799 to 829 |
| `wide-area` | 1,000 relays, 8,400 messages/s at 80 ms, an epoch change with silent hubs | 483 | 2,510 | 492; 2,453 |
| `new-base` | Every address changes under 5,700 messages/s | 463; worst 10 s **1,400** | | |

`sparse` and `hot-recipient` are regressions from version 0.1. `typical`, `lossy`, `long-lead`, `zipf`, `large-bodies`,
`one-pair`, `no-hot-recipient` and `epoch-change` have [no later figures](figures-of-748df51.md#other-benchmarks) than
that version's.

| `go test ./internal/lab/faulttest/... -v -full -run` | Result |
|---|---|
| `SlowUplink`: one account sends or receives 16 MB at once over 5 Mbit/s | The relay's other accounts keep a p99 of 0.5 to 1.4 s. |
| `ThreeTimes`: 32 relays on one core get three times their capacity | Goodput is 49 to 91% of the capacity in the first 10 s (`OverloadStarts`, 12 runs on an idle machine), and **23 to 76%** on a busy one (8 runs). It needs half, and **3 of those 20 runs failed**. |

At ad0f3774, on a guest whose host withheld little, three runs of `peak` for 12 s refused 1.9, 0.2 and 0.3% of their sends. Their p99 was infinite, 311 and 344 ms, at 146 to 156 µs a message.

## Components

These were measured at 6b503134 or earlier, except for the simulated failovers, starts and partitions, and the slow download.

### Replication

Relays in QEMU guests, on ext4 with a volatile disk cache, went through 140 power losses under load: singly, with their replicas,
all at once and during recovery. None of 71,459 saved messages was lost, repeated or reordered
([method](power-loss.md)). That run predates statements. Physical disks were not tested.

The next table is from real processes on a shared, heavily loaded 32-vCPU AMD EPYC guest with a virtual ext4 disk; ranges over
three runs. The times are from process start to `/readyz`, in `hypermesh cluster up --relays 3` with a 518 MB log of 16 kB
messages.

| | Seconds |
|---|---|
| Restart, log in the page cache | 0.4-0.6 |
| Restart, log not in the page cache | 0.8-2.3 |
| Restore of an erased data directory, over loopback | 2.7-5.8 |

While a relay with a million-message mailbox and 0.9 GB of logs starts or restores (`meshlab mailbox`, 4 cores), its longest pause
is 0.2 to 0.3 s, the launch of the process included.

On the same guest, one log took 9,000 sends and as many arrivals a second at 80 ms, and both of its replicas were paused. Commits
resumed on a suffix after about a second, and a copy of the whole 100 MB took 12 s
([method](replication-by-capacity.md)). Replication sends 1,800 to 2,100 bytes for each message of about 300: the
record at each end, to two replicas.

The rest is from simulation at 80 ms round trip. A commit takes 82 ms (`go test ./internal/replica -v -run CommitsContinue`). The
slowest one takes 0.3 s when the primary dies silently, and 0.7 s when both replicas of a small log do, in a network that is too
small for a tolerance. On a log of 1 MB a second with ten named relays, whose replicas have lately been late, those are 0.7 s and
1.1 s (`-run BusyLogSurvives`).

Starts that wait for a relay that has left for good, among 400 relays with 25 ms disks. The others leave two minutes into the
outage (`go test ./internal/replica -run '^$' -bench StartWithRelaysOffline -benchtime 4x`):

| The stop | 10% leave | 30% leave |
|---|---|---|
| Power loss of a tenth of the relays | 2 of 160 | 21 of 160 |
| Power loss of 40% at once | 14 of 640 | 123 of 640 |
| Clean shutdown and reboot | 2 of 160 | 21 of 160 |
| Crash | 0 of 160 | 6 of 160 |

With 250 real processes on the loaded guest, all of 150 starts after a power loss could commit within 4.9 s when a tenth had just
left. 140 had also linked to their ring neighbours within 10 s, and the last after 15 s. A kill and a changed stamp stand for the
power loss (`go test ./internal/lab/faulttest/storage -v -timeout 1h -full -relays 250 -run NeedNoOperator`).

Whole relays that refuse sends a minute into a partition of 400
(`go test ./internal/sim -run '^$' -bench BlockedBy -benchtime 2x`):

| Partition | Relays that refuse | With `max_absent_relays` 0 |
|---|---|---|
| Two halves | 62 of 1,600 | 2 |
| One site of ten | 2 of its 80 | 2 |

### Flow control

    HYPERMESH_LONG_SIMULATIONS=1 go test ./internal/sim -v -flow-seeds 3 -run 'Backlog|HotRecipient|LargeRelay|SlowDisks|OverloadIs|SlowUplink|Saturated'

These acceptance tests run whole relays in the simulator, at a round trip of 80 ms. The results are the range over three seeds.

| Scenario | Required | Result |
|---|---|---|
| A tenth of 60 relays return to 100 messages from each relay | They arrive within 15 s. | 6 to 7 s |
| The same on machines that carry four times the steady load, with a long or a short queue | within a minute, with few detours | within 30 s |
| One account on a saturated machine returns to 30 messages from each relay | within 75 s, with few redundant copies | 47 to 48 s; 1 to 2% copies |
| A hot recipient on a nearly saturated machine pauses for 2 s | under 10% copies | 3% |
| A relay with 30% of the accounts pauses or is down for 30 s | backlog gone in 30 s; no 429 or failure | 4 to 6 s |
| It is cut off for 30 s with a third of the relays | the same in 15 s | 3 to 8 s |
| For 10 s, a machine with 8 of 120 relays carries half of its steady load, and then 2.5 times that load. Its queue is long, or short. | It recovers in 25 s, and at most about doubles its datagrams. | 8 s; 14 s (one seed) |
| It carries nothing for those 10 s, so that its links end | 50 s, and no more datagrams | 23 s (one seed) |
| Its relays run only every few seconds | 2 s | at once |
| The same four faults with only 1.5 times the steady load afterwards | the same | 20 to 21 s; 18 to 23 s; 34 to 38 s; at once |
| Every sync takes 25 ms | p99 of 320 ms | 303 ms |
| Three times the capacity for 30 s | refusals; 600 deliveries a second, including the time to drain | 770 to 840; drained in 1 to 3 s |
| One account sends 16 MB at once over an uplink of 5 Mbit/s | the relay's other accounts keep a p99 of 2 s | 1.2 to 1.4 s |
| One account on that relay receives 16 MB at once | the same | 0.5 to 0.9 s |

### Overlay

Simulated at 80 ms round trip, one seed; means per relay. 4,000 relays host 200,000 accounts with Zipf placement, and route the
messages that start a conversation.

    go test ./internal/overlay -run '^$' -bench Schedule -benchtime 1x -timeout 1h -args \
        -relays 4000 -accounts 200000 -placement real -limits '{"advertised_entries":16000}'

| Accounts on the relay | Under 10 | 10 to 255 | 256 or more |
|---|---|---|---|
| Relays | 2,594 | 1,319 | 87 |
| Peers; route entries | 55; 4,200 | 150; 12,900 | 1,300; 29,000 |
| Datagrams for a cold start, which ends after 20 s | 560 | 1,900 | 31,000 |
| Datagrams a second, routed messages included, in the minute after a tenth of the relays stop | 3.7 | 14 | 190 |
| The same with ordinary churn | 1.5 | 5.1 | 110 |
| The same in the 210 s of an epoch that moves 10% of the accounts | 1.8 | 6.1 | 120 |

Routes take 2.0 hops, and 99.8% are [greedy](../docs/design/forwarding.md). While a quarter of all accounts are down that falls
to 99.1%, because far entries on bulk relays wait for their return. `-bench Lifecycle` adds partitions, and the time until the
ring is exact.

A shard with 75,000 accounts has about 650,000 entries of 16 bytes in each full epoch. The state for 2,300 peers and 41,400
entries takes 1.7 MiB, and 6.3 MiB with 30 epochs held (`-bench FullTable`).

### Spreading an epoch

In simulation (`go test ./internal/epoch -run '^$' -bench Spread`: 80 ms round trip, about 26 links a relay, 1 s a download, 5 s
an embedding):

| Relays | All have the manifest | All have activated | Exchanges a relay starts in that minute |
|---|---|---|---|
| 400 | 1.1 s | 12 s | 30 |
| 4,000 | 2.1 s | 14 s | 31 |

A relay behind a line of 5 Mbit/s (`tbf`) had the 281 MB base of 2,000,000 accounts active after 491 s, although it was killed
once on the way. That is one run of real processes ([method](resumable-downloads.md)).

### Links

`go test -v -run 'Goodput|Uplink|Saturated' -bench . ./internal/transport`, on one core of an AMD EPYC KVM guest, without sockets.
Rows with a network are simulated unless they say otherwise.

| Measure | Result |
|---|---|
| Busy link, 500-byte frames, both ends | 675 MB/s, no allocation |
| Handshake, both ends | 0.54 ms |
| Heap for each link, at 2,300 links | 1,560 bytes |
| Heap for each peer with its channels, at 12,000; one shard, eight (`-bench ManyPeers ./internal/channel`) | 2.0 KB, 3.6 KB |
| Announcing a shard to a linked peer, by the same command | 12 µs |
| 80 ms round trip; no loss, 1%, 4% | 23, 12 and 9 MB/s |
| 20 ms, 1% loss, both ends reading every 7; 20; 50 ms | 34; 22; 12 MB/s |
| A TCP flow beside two bulk streams on 10 Mbit/s, where 3.2 is fair: 80 ms and a buffer of 15; 100; 500 ms | 4.9; 6.1; 8.2 Mbit/s |
| The same at 20 ms | 4.6; 6.0; 8.4 Mbit/s |
| p99 of control frames beside two bulk streams on 5 Mbit/s, 80 ms, a buffer of 100 ms; 2 s | 139; 270 ms |
| Real processes: Linux CUBIC beside an overloaded relay, behind a router with 10 Mbit/s and a 100 ms buffer. The relays are 1; 20; 80 ms apart. | 3.0; 3.0; 3.9 Mbit/s |
| 36,000 peers dial one shard of a large relay at once | all linked in 13 s, of which the handshake limit is 9 |
| Real processes, 80 ms, 4% loss, 200 messages of 16,000 bytes a second over 4 relays (`meshlab bench --rtt 80ms --loss 0.04`) | none refused or failed; saved in 188 ms, p99 356; without loss 91 and 180 |
| 1,000 peers return to a relay whose steps take 300 ms | all linked in 3 s |

With half of 80 real relays behind NAT, a tenth with only IPv6 and a twentieth without UDP, no message failed, and p99 was
[1.5 times](figures-of-748df51.md#relays-behind-nat) that of a public network.

### Accounts

Five relay processes on one overloaded 32-core machine, at raised priority and a round trip of 80 ms. One hosts 600,000 accounts.
Each request was made 50 to 300 times in turn over HTTP, in four runs.

| On that relay | Median | p99 |
|---|---|---|
| Create an account | 2.4 to 3.3 ms | 9 to 31 ms |
| Create a token | 83 to 85 ms | 93 to 150 ms |
| Delete an account | 86 to 90 ms | 104 to 176 ms |

Commands now share commits: at 80 ms, in a build before e379b46e, 64 concurrent creations took 0.24 to 0.28 s
([method](account-coordinator.md)). A token or deletion waits one round trip for the replica, so that losing the
machine neither loses a confirmed token nor revives a revoked one.

In another run, a relay with 30,000 accounts in four shards saved 993,639 messages of 200 bytes with `auto_retry`, for 19,990
accounts of a relay that was stopped. Their timeout was 10 s. Sixteen other conversations crossed the sender's relay.

| Those messages | Other conversations: median, p99 | The sender's relay |
|---|---|---|
| before | 125, 137 ms | 66 MiB of memory |
| waiting | 127, 146 ms | 911 MiB of memory, 371 MiB of log, 0.5 cores |
| draining, which ended 28 s after the other relay's start | 150, 204 ms | |

[The resources page](../docs/reference/resources.md) has the replay and the memory of a large relay after an hour.

## Memory, CPU and disk

### A typical relay

    meshlab footprint --duration 30s --relay-binary bin/hypermesh

The relay has 50 accounts, 2,301 peers and three epochs. The active one has about 55,000 route entries, and the limits allow about
58,000. This is one run on a saturated machine, which raises the CPU figures. The targets are 30 MiB, and 1% of a core when idle.

| State | Private memory | CPU, of one core |
|---|---|---|
| Idle | 16.9 MiB | 0.89% |
| 4 messages a second in each direction, after an hour's worth | 29.8 MiB | 1.57% |

The peers are the product's state machines inside `meshlab`. Every epoch has the same snapshot, and no
epoch activates during the measurement. Only `follow_lookups_per_second` differs from its default. Nearly every message starts a
new **pair** of sender and recipient, which is the worst case. The hour's traffic is sent in 72 s, so the key cache holds three
times its usual number, and the relay has 40.1 MiB at the end of that burst.

| What grows with traffic | Kept for | Bytes each | At 4 messages a second |
|---|---|---|---|
| Pairs | an idle hour; on a busy relay [mostly on disk](../docs/design/storage.md) | about 240 | 14,400 to 16,700 |
| Statuses and idempotency keys | an hour; likewise | about 75 | 14,600 |
| Fingerprints of received messages, but a pair's last | one to two hours | 12 to 24, and 48 for the pair | at most 28,800 |
| Pair keys | 10 to 20 minutes | about 150 | at most 9,600 |
| Unacknowledged events | until acknowledged | 32, and the pair stays | none if clients acknowledge |

The last row has no time limit: if no client ever reads, a typical relay grows by up to 80 MiB a day. The first two keep the
memory of their largest size until a restart.

In virtual time, the delivery state after 24 hours is 7.0 to 7.4 MiB, with 2,000 hosted accounts, and the log is 26 to 28 MiB.
That holds with an epoch every 10 minutes, with none at all, and with a restart every 50 minutes.

    go test ./internal/delivery -run '^$' -bench TypicalRelay -benchtime 24x

### Zipf placement

    GOMEMLIMIT=20GiB meshlab zipf --accounts 595000 --duration 20s --epoch-lead 90s   # --groups 1 makes it a group

The largest relay is a real process with 198,000 accounts in four shards, **36,002 links** and 1.3 M route entries. Its peers run
inside `meshlab`, without delay or churn, and their ring entries are all on it. This is one run of 64ab277d on a saturated machine,
where the peers' work is part of every duration. [The journal](many-peers.md) has the method and the other runs.

| Step | Duration | CPU | Private memory | Sent |
|---|---|---|---|---|
| All peers join | 101 s | 67 s | 660 MiB | 289 MB |
| Idle, while the peers still fetch entries | | 15% of a core | 735 MiB | 2.5 MB/s |
| 3,000 messages a second each way | | 203 µs a message | 966 MiB | 8.4 MB/s |
| A restart, until it is ready | **23 s**; 10.5 s in an earlier run | 33 s | 829 MiB | 113 MB |
| An epoch moves 8% of the accounts | 90 s | 53 s | 970 MiB | 145 MB |

It has about 400 descriptors, none for links. As a group, each of three machines holds all 36,000 links in 0.5 to 1.0 GiB, and
idles at 11 to 17% of a core. After one is killed, the others serve its shards within 2 s, and have their whole rings after **11 s**.

Small relays among real neighbours (`--full-mesh --peers 1000 --accounts 50000 --largest-share 0.1`; one run, just before cb516f4f):

| Accounts | Links | Private memory | Idle CPU, of one core |
|---|---|---|---|
| 4, the median | 74 | 8.6 MiB | 0.09% |
| 50, the mean | 254 | 10.9 MiB | 0.23% |

### Histories

One shard on real files, without a replica or the API, at da0a7bd6 on 4 cores: `go test ./internal/delivery -run '^$' -bench LargeHistory`.
It has 10 GB of [history](../docs/design/storage.md): 29 million events of 75,000 accounts.

| | Result |
|---|---|
| A page of 50 from the device, p50 and p99 | 1.7 and 11 ms for the 100 largest accounts; their list takes 4.6 and 13 ms. From the page cache, p99 is under 2 ms. |
| Memory | 2.8 bytes an event |
| Restart | 0.6 to 0.7 s, and 0.25 s with empty histories |

If every account keeps one, a message takes four times the engine's CPU and nearly three times the log's writes
(`-bench AgedShard -aging-history-days 30`). A move carries the account's history, a restore copies all of them, and a group's machine reads them at its start.

### Large mailboxes and long runs

On 4 cores, the unreleased version reads a mailbox of 600,000 messages in 1.9 to 2.1 s, restarts in 1.3 to 1.6 s, and restores it in
2.8 to 2.9 s (`meshlab mailbox --messages 600000`). The journal has the memory and disk use of an early version with
[a million messages](figures-of-748df51.md#a-mailbox-of-a-million-messages), and in a
[soak of 45 minutes](figures-of-748df51.md#soak).

[Compaction](../docs/design/storage.md) frees space in segments of up to 64 MiB, so an emptied mailbox can leave a few hundred MiB
on disk. A relay also stores two other relays' logs on average.

## Epochs

### Cost to a relay

```sh
meshlab drift w/graph.snapshot --epochs 1 --share 0.1 --sign-up-share 0.0002 --edited-share 0.0001 --out next.snapshot
benchmarks/epoch-cost w/graph.snapshot next.snapshot
```

The relay downloads each epoch from a peer and computes its addresses. CPU time and writes include its
[workers](../docs/design/epochs.md); memory is the largest worker's peak, mapped files included. It hosts no account, so
[relinking](../docs/design/overlay.md) is extra. Three runs each, on 8 cores of an otherwise idle machine:

| Epoch | Download | CPU time | Memory | Written |
|---|---|---|---|---|
| 0.1% of accounts replace all their follows | 0.5 MB | 0.7-0.9 s | 160-163 MiB | 6 MB |
| 1% do | 3.3 MB | 0.9-1.2 s | 178-182 MiB | 19 MB |
| 10% do | 32 MB | 2.6-2.8 s | 198-202 MiB | 173 MB |
| 10% replace one follow each | 1.6 MB | 0.8-0.9 s | 162-164 MiB | 12 MB |
| A base, with an empty cache | 281 MB | 20-22 s | 643-650 MiB | 991 MB |

Writes are 4 MB of radii plus about five times the revision. Some epochs also rewrite a whole table, the totals or merged layers:
up to 150 MB more.

Those revisions were the first of their base. A long history costs more, because the relay reads through more
[layers](../docs/design/epochs.md). The next figures are for the worker alone, after 144 revisions of 1% with sign-ups (530 MB,
which is near the [limit](../docs/guides/publishing.md)). They are single runs on a busy machine; the download and the check
of the base add about 0.4 s.

| After 144 revisions | CPU time | Memory |
|---|---|---|
| A further revision of 1% | 2.1 s; 2.8 s when layers merge | 232; 205 MiB |
| A further revision of 10% | 6.3 s | 227 MiB |
| A newcomer applies 142 of them, after embedding the base | 142 s, and 3.6 GB written | 318 MiB |

The cache then takes about 2.5 GB.

Workers run at low priority, so the relay keeps forwarding. `benchmarks/run epoch-change` measures its latency meanwhile.

### Stability

`meshlab drift` is an offline simulation. In each epoch a share of the accounts changes its follows, in one of three ways:

| `--change` | An account |
|---|---|
| `relocate` (default) | replaces all follows by ones like those of a random other account. It usually has to move. |
| `replace` | replaces all follows, half by follows of its followees and half by popular accounts |
| `single` | replaces one follow |

**One epoch** (`--epochs 1 --share 0.1`), one seed each. Two accounts that are neighbours on the ring are an adjacent pair; each
pair that separates may cost a link. Generated graphs have 100,000 accounts, except the default one.

| Graph | Pairs kept at 10%: `relocate` | `replace` | `single` | Angles changed at 0.1%: `relocate` | Pairs kept at 10% by a new base |
|---|---|---|---|---|---|
| Default | 79% | | 99.98% | 0.08% | |
| `geometric` | 81% | 99.7% | 99.99% | 0.07% | 17% |
| `communities` | 84% | 99.6% | 99.97% | 0.06% | 4% |
| `preferential` | 92% | 91% | 99.8% | 0.03% | 4% |
| Nostr (Martti Malmi's crawl) | 77% | 85% | 95% | 0.11% | 29% |
| Slashdot (Leskovec et al., SNAP) | 80% | 83% | 93% | 0.10% | 38% |

After [144 epochs of 1% change](figures-of-748df51.md#addresses-after-144-epochs) without a new base, routes are within
0.04 hop of those of a fresh embedding, because relays also have ring links. Routing along follows alone decays until the next base.

When 100,000 zero-stake accounts follow one account of the default graph, none of the 2,000,000 addresses of its base changes, and
routes between them have the same hop histogram.

### Embedding a base

```sh
/usr/bin/time taskset -c 0,1 hypermesh embed w/graph.snapshot --out graph.table
```

The whole process at b0a3ac81, validation of the snapshot included, in three runs on 2 cores of a busy machine. Peak memory includes
mapped files.

| Accounts | Follows | Wall time | CPU time | Peak memory |
|---|---|---|---|---|
| 2 M | 60 M | 3.7-5.0 s | 7.2-9.6 s | 390-515 MiB |
| 10 M | 301 M | 26-30 s | 51-58 s | 1,766-1,814 MiB |

For the larger graph, a relay on 2 cores that was forwarding meanwhile had these costs, in [one run](embedding-memory.md#beside-a-relay-that-forwards).
It fits in 2 GiB if little else runs. The snapshot has 3.3 GB, so the [cache](../docs/design/epochs.md) needs up to 23 GB.

| 10 M accounts | Download | Workers' CPU time | Their private memory | Written |
|---|---|---|---|---|
| A base | 1,485 MB | 87 s | 1,716 MiB | 5.1 GB |
| 10% replace all their follows | 174 MB | 13 s | 581 MiB | 1.1 GB |

- 8 cores are 6.7 times as fast as one.
- Small graphs take well under a second: 0.07 s for 20,114 accounts, and 0.66 s for Nostr's 183,534.
- Without AVX2, as on arm64, the default graph takes 16 to 18 s on 2 of these cores (`-tags purego`).
- The default graph needs about 800 M random memory reads. At this machine's rate they alone take 4 CPU-seconds.

### Publishing

With the CSV files of `meshlab generate --accounts 2000000`, which have 60 M follows, on 4 cores of a busy AMD EPYC virtual
machine:

| Command | Time | Peak memory |
|---|---|---|
| `graph import` | 35 to 48 s; 59 s with `--test-keys` | 2.0 GiB |
| `graph import` of 120 M follows | 109 s | 3.0 GiB |
| `graph import --previous`, first revision | 37 s | 3.7 GiB |
| `graph apply` of 1,000 follows; of 600,000 | 2.0 to 2.2 s; 5.5 to 6.1 s, on idle cores at e666064c | 1.5 GiB |
| `epoch sign`, first revision | 1 s | 0.7 GiB |
| `epoch sign`, 144 revisions of 1% change | 38 s | 3.5 GiB |

Every command that reads a snapshot checks all its revisions, so expect `epoch publish` to take as long as `epoch sign`, and
`graph import` twice that longer. The base has 647 MB, or 1,124 MB with 120 M follows.

## Route quality

Measured again at d35c9b15, it was within 0.04 hop of 748df51, except for Nostr on 18,353 relays: 2.84 hops then, and 2.93 now. The cause was not looked for.
[Uneven networks](figures-of-748df51.md#route-quality-in-uneven-networks) were not repeated.

## Many machines

The workload `even` was that of `benchmarks/generate` at 748df51. [Later runs](scale-runs.md#33-a-rehearsal-with-4000-relays) have real relay sizes and groups.

### 4,000 relays

This is a tenth of the full size, at cabcca2a: 200,000 accounts and 15,000 messages/s on 24 machines. The targets are those of [the full size](../docs/performance.md#40000-relays).

![Latency through the faults at 4,000 relays](../docs/images/latency-4000.svg)

| Seconds | Events | p50, ms | p99, ms | Worst 10 s, ms | Greedy | CPU, µs |
|---|---|---|---|---|---|---|
| 20-40 | | 68 | 190 | 203 | 99.98% | **2,998** |
| 40-140 | An epoch spreads, which moves 10% of the accounts | 63 | **463** | **1,131** | 99.99% | **2,680** |
| 140-170 | It activates, and the relays of 20 hubs go silent | 67 | **1,819** | 2,556 | 99.8% | **2,878** |
| 170-210 | They return | 63 | **541** | 942 | 99.94% | **2,527** |
| 210-270 | A host loses power, and gets a new boot ID | 60 | **778** | **1,393** | 99.95% | **2,889** |
| 270-300 | One of the four sites is cut off | 60 | **680** | 893 | 99.96% | **5,118** |
| 300-340 | It returns | 61 | **4,129** | **6,816** | 99.06% | **2,444** |
| 340-370 | The largest group loses a machine for good | 59 | 137 | 184 | 99.99% | **2,485** |
| 370-430 | Twice the rate. At its end, a starved leader takes 12 s to hand over. | 67 | **352** | **9,568** | 100.00% | **1,652** |
| 20-430 | | 63 | **762** | **9,568** | 99.9% | **2,527** |

Of 7,050,000 sends, 6,774,837 were saved: 6,707,347 were delivered, and 67,490 failed with a notice. None was lost, duplicated, reordered or looped, and no notice was late.
Outside the cut, **88 to 93%** of all sends arrived within 1 s, where the target is 95%. At this size the groups host only 63% of the accounts, so 7% of the messages have a relay that is offline.
From second 170 to 300, one host that withheld five cores set the p99. [The journal](where-the-time-goes.md#run-38-after-the-changes) has the causes for each phase.
The groups on the host that lost power count as down for 50 s, because a third of their clients ran there. The CPU time goes mostly to [the wake-ups of small relays and groups](cold-wake-ups.md).

### 40,000 relays

This is of 748df51. 2,000,000 accounts are placed evenly, with 160 relays on each of 250 machines. One account is sent 5% of all messages, and its
relay has a 251st machine (`--shard I/251:1`, `--epoch-lead 255s`). A tenth of the relays are offline, and one leaves every
second. Of 3,205 replicas sampled on ten machines, none was on its owner's machine.

![Latency through the faults at 40,000 relays](images/latency-40000.svg)

| Seconds | Messages/s | Events | p50, ms | p99, ms | Worst 10 s, ms | Greedy | CPU, µs |
|---|---|---|---|---|---|---|---|
| 40-170 | 150,000 | An epoch spreads; 10% of accounts change their follows | 74 | 193 | 207 | 99.85% | 4,336 |
| 170-300 | 150,000 | Three machines lose power, and their 480 relays restart | 63 | 332 | 836 | 99.84% | 4,680 |
| 300-340 | 150,000 | The epoch activates, and the 200 hubs' relays go silent | 62 | 303 | 393 | 99.94% | 5,153 |
| 40-340 | 150,000 | All five minutes | 68 | 215 | 836 | 99.86% | 4,587 |
| 340-360 | 150,000 | The hubs return | 71 | **4,653** | **7,668** | 99.54% | 3,780 |
| 360-420 | 300,000 | | 76 | 266 | 295 | 99.94% | 2,902 |

The targets are a p99 of 500 ms, and 1 s in the worst window. The whole run had a p99 of 262 ms. At 300,000 messages/s, the median
machine had 1.6 idle cores. Two groups of messages were slow:

- When the hubs return, a new message to the hot account waits behind its sender's earlier ones. The last of those arrived 22 s
  later.
- The three machines that had restarted all their relays stayed saturated for up to two minutes. They receive 1.2% of all
  messages, with a median of 1 to 3 s meanwhile.

| Check | Result |
|---|---|
| Messages | Of 66,000,000 sends, 59,378,394 were saved: 57,933,424 were delivered, and 1,444,970 failed with a notice. None was lost, duplicated, reordered or looped, and no notice was late. |
| Refusals | 6.6 M on relays that were down, 28,180 on relays that were not ready, 3,394 timeouts and 657 for overload. Of 53,245,264 messages between live relays, 278 were refused or failed. |
| Cold start from 8 bootstrap endpoints | The median machine was ready after 45 s, and the last after 61 s. |
| Epoch | Every machine had the addresses 34 s after the publication. One digest for each epoch. |

The power losses dropped unsynced writes but kept the boot ID, so they did not exercise the
[wait after a reboot](../docs/design/durability.md#what-a-start-waits-for). Zipf placement has not run at this size.

### The 1,000 largest relays

These are the largest of 40,000 relays with Zipf placement, from 200,000 accounts down, at their real load of 126,000 messages/s, at cdbdd59e.
80% of the messages continue a conversation. Of 40 machines, the eight largest relays each have their own (`--seed 3101`, `--shard I/40:8`,
`--epoch-lead 120s`, `--exempt-hot-relay`, `--accept-within 2s`). The targets are 300 ms, and 1 s in the worst window.

![Latency through the faults on the 1,000 largest relays](images/latency-largest.svg)

| Seconds | Events | p50, ms | p99, ms | Worst 10 s, ms | Greedy | CPU, µs |
|---|---|---|---|---|---|---|
| 0-40 | | 88 | 231 | 299 | 99.96% | 506 |
| 40-70 | An epoch spreads | 93 | **356** | 393 | 99.98% | 546 |
| 70-110 | The largest relay pauses from 75 to 105 | 95 | **3,080** | **12,714** | 99.8% | 704 |
| 110-160 | Its backlog drains | 92 | **2,163** | **9,437** | 99.3% | 510 |
| 170-230 | That epoch is active, and another spreads | 91 | **426** | 655 | 99.98% | 572 |
| 230-300 | An eighth of the relays, the largest among them, are down for 30 s | 113 | **infinite** | **infinite** | **98.6%** | 784 |
| 0-300 | | 95 | **3,047** | **infinite** | 99.5% | 607 |

All 36,491,412 saved messages were delivered, once and in order. After the pause, a pair's new messages wait up to **17 s** behind its old ones.
After the restart the median relay is ready in **17 s** and the last in **39 s**, where the run allows 10. Until then they refuse sends.

With `--groups 500` on 60 machines (`--shard I/60:2x3`, without `--accept-within`), each fault hits only one machine of a group. All 37,912,748 saved messages were delivered, and
96.4% of all sends within 1 s. The p50 was 86 ms, the p99 **4.5 s** and the worst window **23 s**, at 1,123 µs a message. Slow seconds occurred without any fault too.
The worst followed the return of the largest group's paused machine. A failover took a median of 1.1 s, and at most **6.7 s**.

### A group on real machines

The group has 600,000 accounts and 12 shards, and twelve other machines run its 60 peers ([commands](groups-on-real-machines.md)).
No run refused, lost or repeated a message.

| Machines | Sends, and as many arrivals, a second | Commit | Result | Target |
|---|---|---|---|---|
| 3 | 45,000 | cdbdd59e | p99 of 207 ms | 300 ms |
| 3 | The same; one is killed, returns, and another is paused | cdbdd59e | Saved again after 1.6 s, and **4.1 s**; worst 10 s 4.1 s | 2.5 s; 5 s |
| 6 | 60,000 | 235b8744 | p99 of **504 ms** | |
| 6 | 90,000 | 235b8744 | p50 of 158 to 191 ms, p99 of **6.6 to 14.7 s**, while a host withheld three cores | 300 ms |

At 235b8744 and 10,000 messages a second, each machine of a group lost power, then all three, and then the whole network. All 920,035 saved messages were
delivered once and in order, with no operator. The losses dropped unsynced writes, and kept the boot ID.

## Sweeps of the simulator

At b1ec62a3, the first 2,500 seeds of each of the two kinds of group passed, with 2.6 million sends.
