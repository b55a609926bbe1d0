# One connection for each user

**Superseded in its batching threshold** by [A batch interval without a threshold](batch-interval.md).

**Problem.** Every benchmark used one stream a relay. With 8,000 TLS clients at 2,000 messages a second, 2d12b00 had a median of
32 ms where Centrifugo with a synced Redis had 3, took 87 to 103 KiB a connection, and had a p99 of 272 to 792 ms over HTTP/2.

All figures are from real processes, with two cores for all servers. `benchmarks/phones` is the generator unless another is named.

[batch-interval.md](batch-interval.md) replaces the threshold of 512 connections below, and [http2-tail.md](http2-tail.md) finds the remaining tail.

## Memory

An HTTP/2 client costs three goroutines, header tables and buffers: 90 to 96 KiB, before and after this work. A WebSocket can leave
`net/http` behind. The libraries considered were `gobwas/ws` (no buffers, but control frames are the caller's), `gorilla/websocket`
and `coder/websocket`. The last was taken because it dials through an `http.Client`, which the Go client already configures.

| Step | What it removes (not measured apart) |
|---|---|
| The handler returns after the handshake, and a new goroutine reads | The request, and a stack grown by the TLS handshake |
| The hijacked buffers are replaced by 1 and 2 KiB | 5 KiB |
| The writing goroutine and its buffers exist only during output | A stack and a batch |
| The engine runs on the shard's goroutine | Its deep calls on each connection's stack |

Together: 30 to 33 KiB idle, and 32 to 34 under load with 4,000 to 18,000 clients.

## Latency

A local message waits for about three and a half batch intervals: at its home, twice at the replica, and at its home again.
On a shared machine, one run each:

| Interval of both relays | p50, ms | p99 | CPU a message, µs |
|---|---|---|---|
| 7 ms | 15.2 | 29 | 236 |
| 1 ms | 3.7 | 13 | 243 |
| none | 2.0 | 10 | 343 |
| Centrifugo | 3.1 | 11 | 413 |
| 7 ms, at 10,000 a second | 84 | 274 | 175 |
| none, at 10,000 a second | 35 | 313 | 173 |

So the long interval buys no capacity here, and little CPU beyond a short one: socket calls dominate, and no batch shares those.
With streams it is the other way round ([batching-and-loss.md](batching-and-loss.md)).

| Rule considered | Why not |
|---|---|
| Batch only above some utilization | It would raise the CPU cost of every stream workload below that. |
| An interval inversely proportional to utilization | At saturation a step's fixed cost would be about 30%. |
| An interval that shrinks with the number of accounts | A large relay with streams needs the long one. |
| **A tenth of the interval from 512 client connections on; input from one peer alone starts no batching** | Chosen. The second part keeps an idle replica from adding its own 14 ms. |

The two parts were measured together: p50 15.9 to 3.3-3.6 ms, and CPU 250 to 305 µs, in the same run. The price is higher where
messages cross relays (575 to 617 µs for two relays that each commit), and over HTTP/2 (below). It is paid in wake-ups of a
mostly idle process: at 10,000 a second a message costs 148 to 160 µs.

## The HTTP/2 tail

A batching relay on one processor sleeps between batches in `ppoll`, holding the processor, after one `runtime.Gosched`. That call
returns after at most 61 other goroutines. An HTTP/2 request takes about ten goroutine switches, so the relay slept for 7 ms with
work left, advanced its node once in each such cycle, and looked too idle to be given a second processor. On a loaded machine it
fell so far behind that it lost its link (one run), or had a median of 289 ms against 19 and 55 without the sleep.

The timer now sleeps only if no goroutine is runnable. **That alone changed little on a calmer machine** (p99 359 against 321 ms).
With the shorter interval as well, the generator that had shown the tail gives, in three alternating runs on a quiet machine:

| Events and acknowledgements over HTTP/2 | p50, ms | p99 | CPU, µs |
|---|---|---|---|
| 2d12b00, alone on the machine | 36 to 39 | 315 to 453 | 304 to 308 |
| b914a08, beside four other setups | 2.3 to 2.5 | 9 to 13 | 644 to 655 |
| Centrifugo, in the same runs | 1.8 to 2.0 | 4 to 35 | 510 to 540 |

A tail remains when sends use each client's HTTP/2 connection too: p99 109 to 164 ms at 1.4 of the 2 cores. A guess was the
collector, but `GOGC=off` left 163 ms, and a fixed `GOMAXPROCS=2` left 168. Its cause is not isolated, and can be the generator.

A first unit test of the timer counted unfinished goroutines at each expiry. It passed without the fix, because they run after
the sleep and before the next expiry, and was removed.

## Roofline

From a profile with the 7 ms interval, 208 µs a message in the home relay on a shared virtual machine:

| Part | µs |
|---|---|
| Two `write` calls: the result and the event, with loopback delivery | 44 |
| Four `read` calls: the send, the acknowledgement, and one `EAGAIN` after each | 10 |
| TLS, framing and JSON | about 55 |
| The node: engine, event reads, log write and replication | 87 |
| Scheduler, poller and collector | 13 |

The system calls on client sockets and the node are a floor of about 140 µs, and 10,000 a second reach 148 to 160 with the replica
included. At 2,000 a second the rest is wake-ups. The long interval reached 0.51 to 0.57 of Centrifugo's CPU in three runs. The default
reaches about its median instead, at 0.57 to 0.63 of its CPU.

## Reconnection

`meshlab bench --phones`, 16,000 accounts on 8 relays 80 ms apart, 2,000 messages a second, plain HTTP, one run each: p99 139 ms;
133 ms with 5% slow and 5% sleeping second devices. With all relays killed for 2 s, 99.8% of the sends from 1 to 2 s after
the restart were delivered, and the worst window's p99 was 360 ms. That figure leaves out the 5 to 7 s until the benchmark counted a
relay as ready. A TLS connection costs the relay 0.7 ms, so 8,000 of them take 3 s of two cores.
