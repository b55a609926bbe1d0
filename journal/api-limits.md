# What one client can take

**Problem.** Four ways in which one client stopped a relay or its other clients: 2 MiB of `[` overflowed the stack; 1,100 event
streams under `ulimit -n 1024` made the next log segment fail; 256 unread pages took 2.7 GiB; and at `max_connections` the health
checks failed too. Each is a resource without an owner, so the search was for the others of its kind.

| Resource | Found | Bound now |
|---|---|---|
| Stack | The fast JSON decoder recurses without limit, in the relay and in the Go client | 16 levels. Counting brackets settles almost every line; only one with more than 16 gets the exact scan. |
| Decoded size | 2 MiB of `null,` is 400,000 entries of `/v1/acks` | Commas are counted before decoding. |
| A page | It was built whole, and a read could overshoot by 32 bodies of 16 KiB, each 6 times larger as JSON | It is written as it is read. A read asks only for as many events as would fit if each had the largest body. |
| Kernel buffers | Up to 4 MB for each unread response, outside the process's own memory | `TCP_NOTSENT_LOWAT` of 128 KiB |
| An account's requests | Any number of bodies; for each of 256 streams a window, 262,144 suspended pairs and 16,384 unread failures | 48 MiB, 4 windows and 524,288 pairs for the account; 256 failures a stream |
| Descriptors | A fixed 4,096, whatever the limit | The limit less a sixteenth and 384 a shard |
| Connections | Idle sockets without a token could hold all of them | See below. |
| The client's memory | It read a response of any size | 16 MiB; 1 GiB for the operator's lists |

## Connections

A reserve for health checks does not help by itself: before a request is read, nothing says which kind a connection is, and 64
idle sockets fill the reserve. So the rule is eviction. A connection is pinned while it carries an authenticated request, accounts
can pin all but 64, and a new connection replaces the one that has been unpinned longest. An account with more open requests
than there are free connections gets no more, which leaves half to the others.

Counting the relay's own open files was rejected: the log grows after the clients have taken their share, so it would also need
to evict streams. The reserve is an estimate, and a relay with very many segments under a low limit could still exceed it.

That left the reserve, and requests without a token on HTTP/2 connections, to [bounded-descriptors.md](bounded-descriptors.md).

## Slow readers

At 800 kbit/s a 4 MiB page needs 42 s, and both ends timed out at 30. Timeouts now restart with progress, and a page ends after
10 s of transfer, so that a client with its own fixed timeout also gets somewhere. The test runs at 800 and 30 kbit/s in virtual time.

## Proxies

A default nginx buffers request bodies, speaks HTTP/1.0 to the relay and drops `Upgrade`. A default Caddy forwards WebSockets,
but over HTTP/1.1 it is half-duplex. HTTP/2 in the client would have helped with Caddy under TLS only. Detecting a proxy by a
timeout would cost 10 s at each start.

What passes both is a finite request with a streamed response. A `Follower` needs nothing more, since it acknowledges in separate
requests; it splits its subscriptions at nginx's 1 MiB. The relay reads such a body whole before it responds. A `Sender` tries a
WebSocket, and the relay's 426 tells it at once to post one batch at a time. That adds up to one more wait for a save to each message.

nginx's default also sends no `X-Forwarded-For`, which made `/metrics` public. HTTP/1.0 now counts as forwarded.
