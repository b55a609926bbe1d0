# A hot recipient's neighbours

## Problem

While one account received 15,000 messages/s, its relay's other accounts had a p99 of 67 ms instead of 4.3 ms. Every relay on
the paths to it had enough input to batch, and so delayed every step of every other message too.

## Design (98d92e6, 2cba9c5)

A decaying majority vote finds the account that most of a relay's messages are for. That account's commits wait up to 20 ms for
each other. The relay itself does not batch, unless its timer shows that it waits for a CPU. 98d92e6 also lengthened the batch
interval of other busy relays from 5 to 7 ms.

`hot-recipient` on real processes, with latencies in ms. There is only one run without the detector.

| | Detector off | **On** |
|---|---|---|
| The hot account: p50 | 38 | 20, 23, 18 |
| Its relay's other accounts: p50 | 32 | 6.1, 7.5, 4.6 |
| The same: p99, which is the slowest of 84 messages | 186 | 35, 60, 39 |
| The same without the first second | 49 | 16, 24, 12 |
| Other relays' accounts: p50 | 28 | 2.6, 3.3, 2.5 |
| CPU, µs a message | 450 | 567, 603, 543 |

It costs a quarter more CPU. Without a hot account, p50 is 2.0 ms and that relay's p99 is 5.1 ms, so the aim of at most twice
that is missed. The slowest messages are in the first 200 ms, when the load steps up from nothing. The likely cause of the rest
is that all accounts share one log: another account's commit first writes and replicates the hot account's waiting records.
A second log for the hot account was not built.

## A real p99

`hot-recipient` now sends 80 more messages a second to the other accounts, for about 1,150 samples. The same addition to `no-hot-recipient` made that relay
batch and raised its p99 to 21 ms, which would have met the aim falsely. So the baseline keeps its load and runs longer. One run each, in ms:

| | Other accounts: p50; p90; p99 | Hot account: p50 |
|---|---|---|
| A second agreement worker only from a backlog of 512, instead of 128 | 4.0; 8.9; 26 | 17 |
| That, and a hot account is told apart before any other traffic is seen | 5.0; 11; 24 | 40 |
| **Neither** (`0c2ee35`, on the second guest) | p99 22 | 14 |

Both changes were dropped. In the first row, 10 of the 14 slowest messages were in the first 300 ms, and the other 4 within 20 ms of each other.

The second guest's host was busy during two other runs. The baseline had 19 ms while its CPUs waited 99 s for the host, so the earlier 5.1 ms remains the reference.
In one `hot-recipient` run they waited 558 s: p50 was 6.8 s and 49 sends were refused. It was stopped 15 s after the trace with notices outstanding, and has no result.

## Tracing the wait

The guess about the shared log was mostly wrong. Timestamps inside the hot relay, and a separate process that synced a block every 4 ms, showed
that a slow message waited for its relay to *notice* a write's completion, or was among the first.

| Cause | Change |
|---|---|
| With a worker on each of its 2 processors, the runtime polled for input only every 10 ms | One processor more than jobs (3a48cd2), from a hot recipient's first job on (ec8baff) |
| Two workers and the state machine shared 2 cores in time slices of 3 ms | The last worker needs a backlog of 384, and a batch overlaps the callbacks of the previous one (6aa1c76, 204783f) |
| For 120 ms the senders had not detected the account. They batched, and asked the shared disk for 30,000 syncs/s (computed) | Detection after half as many messages, and without other traffic at first; senders share commits for 40 ms |
| A garbage collection marked for up to 21 ms | Keys and accepted IDs are no separate objects (6aa1c76): up to 14 ms |
| Another account's commit carried up to 300 of the hot account's messages | Its home commits them every 5 ms (ec8baff) |

Each row is one run with the tracing on, and adds to the one above. In ms:

| Version | Other accounts' p99 | Hot account's p50 |
|---|---|---|
| 0fa4a26 | 33 | 13 |
| A free processor | 26 | 16 |
| Earlier detection; senders share commits for 80 ms. Other work probably ran on the hot relay's cores, so it moved to others after this run. | 38 | 21 |
| The last worker from a backlog of 1,024; fewer objects. The disk stalled for 41 ms. | 20 | 11 |
| The same, on a slower host, where that backlog became a standing queue | 15 | 78 |
| 204783f | 12 | 14 |

The senders' wait went back to 40 ms, because a client with a fixed number of requests in flight is limited by it.

Two runs of the benchmark itself at 9fc0d50 gave 16 and 32 ms, so **the aim is still missed**. The relay then used 1.35 cores, and the hot
account's p50 was 30 ms: when one worker cannot keep up, the backlog of 384 is a standing queue. `no-hot-recipient` gave 13 ms, which would meet the
aim in one run. But the p99 of all its messages had risen from 3.8 to 13 ms too, in nearly every second and on an idle machine. That looked like a
regression. But runs of 8 s on the same guest gave 14.6, 14.6, 14.0 and 14.6 ms for 0fa4a26, 5c579b6, 7e8181e and ec8baff. The cause is
the guest or older code, and is not established, so 5.1 ms remains the reference.

## Without the mode

Removing the detector made `hot-recipient` slower. Real processes on a quiet 32-core machine, 10 s of load; each value is one run. Latencies are in ms.

| Version | p50 | p99 | p99 of a typical second | Other accounts' p99 | CPU, µs |
|---|---|---|---|---|---|
| `2d12b00` | 7.7, 6.9 | 17, 25 | 14 | 10, 10 | 489, 472 |
| `7151267`, `f49ce3e` | 32, 32, 32 | 170, 148, 192 | 48 | 190, 162, 223 | 509, 539, 539 |
| Every relay batches for 2 ms | 479 | 803 | 650 | 248 | 730 |
| No relay batches | 19 | 40 | 36 | 38 | 647 |
| No shortcuts | 42 | 174 | 63 | 162 | 580 |
| No shortcuts, and 2 ms | 22 | 170 | 34 | 178 | 724 |
| A batching relay adds processors after 30 ms of overlapping jobs, not 200 | 33, 33 | 100, 92 | 49 | 109, 112 | 539, 536 |
| That, and offloaded work shortens the interval as a cost that no batch merges | 22, 23 | 95, 68 | 35 | 88, 88 | 553, 564 |

The run's p99 is its first second, in which the hot relay does its key agreements on one processor. The median is the batches: a message waits for one at its sender, and for several at the hot relay.
With shortcuts that relay also gets its messages from 127 peers, about one in a datagram, and has little CPU to spare for shorter batches.

Neither of the last two rows was kept. The last took `peak` from 124 and 126 µs a message to 135, and its median from 34 to 23 ms. The one before it left `peak` as it was (121 and 130 µs), but may harm a saturated machine.
With it, `sparse` had a p99 of 2,130 ms and 906 µs a message, against 295 ms and 765 µs for `2d12b00`. At half that size on a busy machine, p99 was 1,180 ms with it, 565 without and 139 for `2d12b00`,
at 1,154, 1,153 and 1,005 µs. Those are single runs. So `sparse` has regressed without that change too, with about the same packets and syncs for each message, and the cause is not known.
**The aim of staying within 10% of `2d12b00` is missed.** No variant without a mode came near it.
