# The tail over HTTP/2

**Problem.** With events, sends and acknowledgements on each client's HTTP/2 connection, p99 was 109 to 164 ms, against 5 to 19 on a WebSocket.
An earlier run with `GOGC=off` had not helped, so the collector had been ruled out. That was wrong: the generator set its own `GOGC`, so it could still collect.

All figures are from real processes: 8,000 clients, 2,000 messages a second, two cores for the servers.

## Finding it

The worst latency of each half second showed a spike every 7 s. `GODEBUG=gctrace=1` showed a collection of the relay at the same period, and in that run none of the generator:

    gc 19 @21.325s 9%: 5.3+696+0.063 ms clock, 10+640/367/0+0.12 ms cpu, 486->495->269 MB, 583 MB goal, 67 MB stacks, 2 P

Marking took 0.7 s on that busy machine, and 640 ms of its CPU time was assists, although only 9 MB was allocated meanwhile. The likely reason is that every
goroutine starts a cycle without credit and then assists for at least 64 KB, and thousands of different ones wake each second. Four cores for the relay left
the tail as it was (p99 670 ms), so it is no lack of capacity.

| Busy machine, at the same time, the generator's collector off | p99, ms | With `GOGC=off` |
|---|---|---|
| hypermesh | 389 | 79 |
| Centrifugo over HTTP/2 | 615 | 45 |

## Decision

Nearly all of the heap and the garbage belong to `net/http` and TLS: buffers, header tables and three goroutines for each connection.

| Option | Why not |
|---|---|
| A higher `GOGC` | The spikes cover 8% of the time. To get under 1% takes about 2 GB of headroom (calculated). |
| Smaller header tables | They are a ninth of the heap, and a smaller decoder table can break clients that write before they have read the settings. |
| An own HTTP/2 server | The WebSocket already avoids the cost. |

So the relay is unchanged, and the comparison is corrected. It had set hypermesh over HTTP/2 against Centrifugo over a WebSocket. `-server centrifugo-http2` uses
Centrifugo's server-sent events and its emulation endpoint, with one request a message where hypermesh has two. On a quiet machine p99 is 223, 115 and 143 ms
against Centrifugo's 268, 275 and 222.

Once, on a machine with a load average over 150, a collection took 1.3 s and the relay then answered 503 for want of a responsive peer. It had only one.

## Reconnection

`-restart` kills the relay, and counts from then. With 8,000 TLS clients at 80 ms, p99 is normal again after 7 to 9 s, of which handshakes take 3 s of both cores.
A guess was that a larger storm would collapse, once handshakes wait past the 10 s timeout for a header. It does not: 18,000 clients on one core, which is
14 s of handshakes, were all served after 21 s (one run).
