# A busy relay's cold caches

## Problem

[The first attempt](busy-relay-cpu.md) left `dense` at 39 µs a message, where twice the messages per CPU-second of NATS needs about 31.
This one saves a tenth, and so **misses that too**. All figures are from real processes on a busy machine. Versions ran at the same time on the same 6 cores;
compare only within a row.

## Where the time goes

Batch intervals of 7, 14 and 28 ms took 39.6, 34.7 and 32.8 µs, at a p99 of 50, 95 and 182 ms. So 9.5 µs is a fixed cost of each batch, and
30 µs remains at any latency. NATS, run beside it, took 62 to 63 µs at a p99 of 47 to 53 ms, so there was no latency to trade either.

The fixed cost is high because nothing stays cached through a sleep on this guest. One step of a pointer chase took, in ns:

| Memory | Without a sleep | After 7 ms | The same in huge pages |
|---|---|---|---|
| The same 32 KiB every time | 4 | 75 | 80 |
| 2 MiB spread over 32 MiB | 50 | 330 | 196 |

## Changes

| Change | Without, µs | With | Decision |
|---|---|---|---|
| The log writes straight from one ring buffer (e2d245b) | 44.7, 38.8, 40.2 | 43.7, 37.9, 39.2 | Kept; it replaces three kinds of buffer |
| A busy mailbox keeps its array (521d84d) | 37.9, 39.2 | 38.2, 39.4 | Kept for 2 lines: a fifth less garbage, no less CPU |
| Up to 64 MiB of heap in huge pages, from the first second (f103f91) | 38.2, 38.6, 39.0 | 37.8, 37.9, 38.1 | Kept |
| Commit in every second batch | 39.5, 41.8 | 37.4, 40.0 | Alone, it adds 6 ms to p99 |
| That, and a replica waits for its write and acknowledges at once (a prototype of 5c579b6, at 7.5 ms) | 42.4, 38.8 | 40.4, 36.4 | Kept, at 7 ms: half the syncs, and p50 falls by 2 ms |
| Pair keys by value, and one accepted ID inside its pair (6aa1c76) | 37.7, 38.3, 39.0 | 38.2, 38.6, 39.0 | Kept only for [a hot recipient](hot-recipient.md) |
| Prefetching, and the history's open-addressing index (a prototype of b40da7b) | 39.5, 41.7, 36.4 | 38.1, 40.1, 34.5 | Kept, but for three prefetches that its profile did not support |
| **All of them** (ec8baff against 0fa4a26, with other changes in between) | 43.1, 44.3, 42.9 | 39.7, 39.9, 39.2 | |
| Commit in every third batch | 39.7, 39.9, 39.2 | 38.7, 39.1, 38.6 | Dropped: a typical second's p99 rises from 45 to 51 ms |
| A batch interval of 8 ms | 40.4, 37.7, 40.5 | 39.7, 36.8, 39.7 | Dropped: p50 rises by 3 ms |
| Datagrams of 8,952 bytes | 43.3, 40.4 | 41.9, 39.4 | Dropped: few paths carry them |
| Smaller socket batches, so that their buffers stay cached | 43.3, 40.4 | 43.8, 41.0 | Dropped |
| No huge pages | 45.8, 46.6 | 46.7, 47.1 | Dropped |

The wrong guess was that removing a pointer hop saves its cache miss. The profile only moved it to the next access. A miss is saved when
it starts early and overlaps real work: the history's lookups fell from 1.0 to 0.3 µs behind a hash and a decryption.

The earlier attempts at rarer commits and at prompt acknowledgements each failed alone. One saves CPU and costs an interval, and the other gives that interval
back. Both apply only from 8 KiB a commit, so quiet relays get no further wake-up.

The ring first grew only after it had wrapped around, so the start of a burst was read from the disk, and e2d245b loosened a test for that.
376a27d restores both; it took 36.2 µs beside 36.4. The ring holds up to 0.5 s and 8 MiB of synced records, where the former buffers held twice that.

On 6 cores, 12 relays with 34,000 messages/s took 84 and 86 µs at 0fa4a26, with a p99 of 57 ms. In turn with that, this version took 79 and 85 µs, with 50 and 51 ms.
With the machine to itself, 9fc0d50 took 45.7, 45.3 and 41.9 µs in `dense`, and NATS 73.8, 80.6 and 74.0.

## Not built

| Idea | Estimated gain, µs | Why not |
|---|---|---|
| A second socket that wakes a suspended relay only for commits, and a 15 ms interval | 1.5 | Three more cold wake-ups take most of the saving. |
| Edwards arithmetic with AVX2 for key agreements (curve25519-voi: 32 µs against 37) | 0.4 | A new remote key takes 4.6 µs more to decompress. |
| AES-128 on links (359 ns a datagram against 391) | 0.2 | It needs a negotiation. |
| Let the runtime's monitor thread sleep; it wakes every 10 ms during suspensions | 0.5 | Every ordinary system call wakes it again. |
| Shorter `delivered` records | 0.7 | Each record must stand alone after a trim. |

What remains is flat: after key agreements (9%), the socket (6%) and the links' cipher (7%), no entry of the profile is above 5%.

At 40,000 messages/s with both systems at once on 6 cores, `dense` took 31 µs at a p99 of 121 ms, and the NATS run ended without a result; its error
was not kept. The documented run was made in turn.
