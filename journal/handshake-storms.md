# 36,000 handshakes at once

## Problem

A large relay's shard may be dialled by most of the network when it returns. Its limit of 4,000 handshakes a second allows 36,000 in 9 s. `BenchmarkHandshakeStorm` took 133 simulated seconds.
Peers that start together retry together, and the responder takes one burst of 500 from each wave.

| Simulated | All linked after | Datagrams from each peer |
|---|---|---|
| Fixed timeouts | 133 s | 43 |
| 0.5 to 1.5 times the timeout, once a cookie has shown that the responder is busy | 13 s | 7.3 |

The limits were also fixed when a shard started, and a new shard starts without accounts. They now grow with it.

## What needed no change

- A link takes 1,560 bytes and one entry of a timer heap, so 40,000 take 62 MB in each shard.
- Only 1,024 expanded AES keys are kept, so with 40,000 links nearly every packet expands one. That takes 0.55 µs. ChaCha20-Poly1305 needs no expansion and would save about 0.4 µs
  on a short packet of such a link, but costs 0.4 µs more on a full one of a replica's. Keeping every key would double a link's memory.
- A stream carries 1.9 MB a round trip, 23 MB/s at 80 ms. Each shard has its own log, and even 7,500 messages of 600 bytes a second are 4.5 MB/s (calculated).
