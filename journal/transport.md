# Link transport

## Problem

A typical relay has 2,300 mostly idle peers, 30 MiB and 4 messages a second, so memory per link and
packets and wake-ups per frame decide its cost. A large relay streams its log to a replica at over
100 MB/s on one link. The earlier figures that favoured Noise over UDP (4.6 KiB a link against 21 KiB
for TLS) had no retransmission, replay window or congestion control, so they had to be checked with a
complete transport.

## UDP against TCP with TLS 1.3

Real processes and sockets on loopback, GOMAXPROCS=1, a shared 32-vCPU AMD EPYC guest at load 6. The
program is `internal/transport/comparison` in commit 493b61e. A client sends 500-byte frames and the
server answers each with 80 bytes. Figures are the server's, from three alternating runs of 3 s.

| Traffic | This transport, µs per frame | TCP + TLS, µs per frame |
|---|---|---|
| Sparse: 1,000 links, one frame every 5 ms | 211, 182, 175 | 228, 314, 315 |
| Spread: 1,000 links, 64 frames outstanding | 18.1, 17.9, 18.3 | 26.3, 27.4, 26.1 |
| Dense: one link, 1,024 outstanding | 0.65, 0.60, 0.67 (640-750 MB/s) | 0.88, 0.88, 0.91 (570-590 MB/s) |
| Live heap and stacks per link, at 1,000 links | 1.7 KB | 15.8-16.8 KB, plus kernel sockets |

UDP stays. The memory gap is structural: 2,300 TLS links would take 37 MB, more than a relay's whole
budget. The CPU gap is partly the driver's: the UDP side uses `internal/udp` (batched system calls,
segmentation offload) and the TLS side the standard library with a goroutine per connection. I expected
TCP to win the dense case; it did not. TCP with fewer peers was not built: at equal memory it would
have a tenth of the links.

## Decisions

**Acknowledge byte ranges, not packet numbers.** A receiver keeps at most 64 out-of-order ranges and
lists all of them, so each acknowledgement is its complete state. Nothing acknowledges an
acknowledgement, and an idle receiver holds no history. One packet number is included, which gives
unambiguous round-trip samples and loss detection by order. Reusing the replay window's bitmap was
rejected on paper: one receive batch can hold more packets than the bitmap.

**When to delay an acknowledgement.** The first rule was the round trip alone: delay under 12 ms,
where a receipt comes back in time to share the datagram, and otherwise acknowledge at once to save
the timer wake-up. That is wrong for a distant replica, which answers after one disk sync whatever the
distance. A two-bit predictor per link now learns whether this end replies within 25 ms. In simulation
at 80 ms, ten exchanges with prompt replies cost the responder 12 datagrams, against 20 when each
acknowledgement travels alone.

**Silence is one unanswered probe, not one timeout.** If the first timeout were silence, 1% loss would
detour 2% of sparse hops. Waiting a round trip for the probe gives 205 ms at an 80 ms round trip. A
probe timer that fires late moves the start of the wait, so a relay that was itself paused for 30 s
blames no peer.

**Expanded keys are a bounded cache.** Measured without sockets, visiting 2,300 links in turn (the
cache's worst case), three runs:

| | Heap per link | Frame and reply, both ends | Garbage per exchange |
|---|---|---|---|
| Every link keeps both AES-GCM states | 2,376 B | 8.8, 7.2, 8.2 µs | none |
| 1,024 states for the relay (chosen) | 1,166 B | 11.1, 10.8, 10.9 µs | 2.6 KB |

That is 2.8 MB of a 30 MiB budget, for 3 µs on a frame whose wake-up costs 180 µs. Relays with up to 512
active links never miss.

**No timestamps in the handshake.** WireGuard rejects replayed initiations by timestamp, which locks
out a relay whose clock stepped back. Here the responder waits for the first sealed packet. The cost
is one more datagram and its acknowledgement per handshake.

**Simultaneous open.** With only the rule "the lower ID initiates", 6 of 500 seeded runs (half of them
with loss and reordering) opened a link and replaced it at once: the lower ID had answered before it
began to dial. The response now names the responder's own running handshake, and an initiator that
has answered that one drops its own. The same seeds give 0 of 500.

**Congestion control.** Reno's one datagram per round trip needs about 8 s to regain 5 MB/s at 80 ms
after a 30% reduction (computed). Growth is therefore at least 1/32 of the window.

The first version shrank the window on every loss. On real processes, one ordered pair at 80 ms with
1% loss then fell from 5,000 to about 400 messages a second, which matches the first row below. A loss
now counts as congestion only if the round trip shows a queue or over 1/32 of recent bytes were lost.
Simulated, 10 s, one seed, 80 ms unless stated:

| Path | Every loss | Queue or heavy loss (chosen) |
|---|---|---|
| 1% random loss | 273 kB/s | 11.7 MB/s |
| 1% random loss, 250 ms | 104 kB/s | 3.6 MB/s |
| 0.01% random loss | 11.9 MB/s | 21.1 MB/s |
| 1 MB/s bottleneck, 200 ms queue | 920 kB/s, 4.1% lost | the same |
| 1 MB/s bottleneck, 15 ms queue | 863 kB/s, 0.6% lost | 874 kB/s, 2.6% lost |

The last row is the cost: behind a shallow buffer the sender runs near the tolerated loss, and I expect
it to take more than its share from TCP there. Fairness was not measured.

## A wrong measurement

The idle-link benchmark first reported 342 ns and 6.3 KB a link. Its clock stood still, so the
handshake rate limit had opened only 125 of the 2,300 links.
