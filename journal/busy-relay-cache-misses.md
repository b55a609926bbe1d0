# Cache misses and wake-ups of busy relays

**Problem.** The aims were twice the messages per CPU-second of NATS, and half the CPU of 6b503134 on the 60 largest relays. All figures are from real
processes on a shared machine, whose speed varied by a factor of two. So versions ran side by side, and small gains are shares of a profile.

## Changes

| Change | Without | With | Decision |
|---|---|---|---|
| Prefetch a datagram before decrypting it | AES-GCM's decryption is 3.05% of `dense` | 1.24% | Kept |
| Checksum a stream's bytes when they are sent, not when they are acknowledged | 1.77% | 1.92% | The bytes were cold there too. |
| That, on the packet's copy, and prefetch the next segment | 1.77% | 0.60% | Kept |
| A relay with several shards takes its socket out of the poller between batches | 11.6 to 12.7 µs a datagram, in a receiver of 10,000 a second | 6.0 to 6.6 µs | Kept |
| The same, on a relay of 100,000 accounts with 8 peers, one run | 168 µs a message | 162 µs | Its peers send in bursts. A real one has thousands. |
| Cache angles by rank while a large relay builds its ring | 56 CPU-seconds for 24 large relays' first 50 s | 51; the overlay's part fell by 26% | Kept |
| Prefetch a conversation's first message at its commit | 2.3% in the dispatcher | No lower | Dropped |

Decryption took almost three times as long as encryption, which is the same work. The wrong guess was the kernel's buffers exceeding the level 2 cache; a batch is only
about 100 KB. The cipher is just too slow a reader for the processor to run ahead of.

Sleeping between two reads does not stop the wake-ups: a descriptor stays in Go's poller, and each datagram wakes the thread that waits there. Only closing it
removes it, so the socket has two. A relay with one processor never had that cost, because it sleeps without the poller.

A cold start's ring is the largest item of any profile: about 40% of large relays' CPU in their first 20 s. **A benchmark of large relays needs a warm-up of
30 s or more**, or it measures that. The first version of the cache gained almost nothing, because nested iterators made every walk allocate. What remains is misses in the route table itself.

## Profile and roofline

Shares of one profile each, after these changes. `large` is a relay with 100,000 accounts in two shards, at 8,000 messages a second. The roofline is the
work that the design requires: system calls, ciphers and key agreements.

| % of the CPU | `dense` | `large` | Quiet relays |
|---|---|---|---|
| Datagrams' system calls | 4.0 | 2.2 | 9.3 |
| Log writes | 5.1 | 2.1 | 14.1 |
| Clients' system calls | 2.9 | 2.0 | 3.0 |
| Key agreements and signatures | 8.0 | 5.0 | 0.7 |
| Ciphers, hashes and checksums | 8.5 | 3.7 | 2.4 |
| **Roofline** | **28.5** | **15.0** | **29.5**, and its wake-ups |
| Delivery engine, with its prefetching | 32.8 | 41.4 | 8.5 |
| Copies, allocation, page faults and collection | 13.3 | 12.8 | 4.8 |
| Transport, forwarding and driver | 8.9 | 9.1 | 18.7 |
| JSON and HTTP | 6.6 | 8.4 | 4.2 |
| Log bookkeeping | 3.7 | 2.2 | 6.9 |
| Scheduler and timers | 2.8 | 9.7 | 24.5 |
| Marks and the rest | 3.2 | 1.3 | 2.8 |

So `dense` is at 3.5 times its roofline and `large` at 6.7, and **both aims are missed**. Apart from prefetching, no function of the engine exceeds 1.5%: a message visits
about a hundred objects in five batches, and each visit misses the cache. Halving that needs another layout of the engine's state, with a pair's conversation,
key, shortcut and deduplication state in one slot, and sessions that point at their account.

## Not built

| Idea | Estimated gain | Why not |
|---|---|---|
| No dead bodies for the second replica | 4% | Replicas hold the same bytes at the same positions, which a failover and a restore rely on. |
| Eight key agreements at once with AVX-512, and AES-GCM with vector instructions | 6%; 1% | No maintained Go library has them. |
| A record that reaches the link without its four copies | 2.5% | The log's tail, the link's queue and the packet would share buffers and lifetimes. |
| Profile-guided optimisation, longer batches, huge pages for small heaps | | [Tried before](busy-relay-cpu.md) |
