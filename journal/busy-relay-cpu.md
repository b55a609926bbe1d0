# The CPU of a busy relay

## Problem

The aim is twice the messages per CPU-second of NATS, which means about 30 µs in `dense`. It is missed. All figures are from real processes. The
machine's speed varied by 15% between runs, so versions ran at the same time on the same 6 cores unless stated; compare only within a row.

## Profile and floor

`perf` with the kernel, at 1e01e7e, in µs a message. The floor is an estimate of the part of the same profile that is in ciphers, hashes and system calls.

| Component | Measured | Floor |
|---|---|---|
| Key agreements: 29,000 in the 20 s | 4.2 | 3.7 |
| Sealing a message and its receipt | 3.2 | 2.0 |
| Links: 3,300 bytes encrypted, sent, received and decrypted | 7.3 | 5.2 |
| Own log: three records sealed, and read again | 3.6 | 1.1 |
| Replication and three copies' writes | 4.9 | 2.7 |
| API: JSON, hashes and TCP | 5.6 | 2.6 |
| Forwarding | 2.3 | 0 |
| Runtime: timer, monitor thread, huge pages | 2.5 | 0.6 |
| The rest: the delivery engine's bookkeeping | 13.6 | 0 |
| Total | 47.2 | 17.9 |

Much of the rest is cache misses at about 0.2 µs each: a message is touched in five batches, and little stays cached across the sleep between two.
Allocation and garbage collection take 1 µs. Even a batch interval of 28 ms took 40 µs, at a p99 of 186 ms.

## Changes

| Change | Without | With | Decision |
|---|---|---|---|
| [Bundles of records](log-bundles.md) (2dd6faa) | 40.9, 47.3, 43.1 | 39.0, 45.2, 41.6 | Kept |
| Three cheaper lookups (813312b) | 39.7, 45.0, 45.3 | 38.9, 43.4, 43.4 | Kept |
| Read a send stream 64 KiB at a time (61bd71c) | 33.6, 42.0, 43.0 | 33.0, 42.7, 41.7 | Kept: 0.3 µs in a profile, for 20 lines |
| Keep a held log's tail buffer (e6dc9b5) | 136 buffers in a test | at most 8 | Kept; its CPU was not measured |
| An open-addressing index of the history (b826f53) | 32.6, 43.1, 43.0 | 33.6, 42.0, 43.0 | Reverted |
| [No sealing between neighbours](direct-routes.md) (8abbb3c) | 39.0, 45.2, 41.6 | 32.2, 38.7, 36.0 | Reverted |
| Profile-guided optimisation | 45.3, 45.8, 42.9 | 45.0, 44.5, 42.8 | Dropped; it also slows quiet relays |
| The whole heap in huge pages | the same | 48.5, 44.8, 42.5 | Dropped |
| Batches every 4.5 ms, commits every 17 ms | 37.2, 38.3 | 37.9, 38.8 | Dropped |
| Every 3.5 and 18 ms, and sends read every 10 ms | the same | 37.4, 38.6 | Dropped |
| Batches every 10 ms that wait for their writes and acknowledge them | 37.0, 34.8 | 36.1, 32.8 | Dropped: same p50, but p99 56 against 49 ms in the calmer run |

In profiles, the three lookups saved 0.4 µs (recent attempts), 0.2 µs (the last hop) and 0.45 µs (Montgomery forms). The last needs
pairs that share a remote account, so a large network gains less from it. In the first runs of the read and history rows, other work
overloaded the cores and sends were refused.

The wrong guess behind the rarer commits was that syncs are the fixed cost of a batch. They fell from 0.050 to 0.021 a message, and the added wake-ups cost as much.

In turn on an otherwise idle machine, 1e01e7e took 44.3, 44.6 and 39.0 µs, f6c2556 took 39.1, 39.9 and 37.8, and NATS 71.9, 62.8 and 57.3.

## Not built

| Idea | Estimated gain, µs | Why not |
|---|---|---|
| No dead bodies for the second replica | up to 3.7 | A body lives until its event is acknowledged, which is after that replica gets it. A longer lag would stall commits at a failover. |
| Only authenticate replica frames, which are ciphertext already | 1 | Recorded traffic would lose forward secrecy. |
| AES-GCM with vector instructions | 2 | Neither Go 1.26 nor 1.27 has it. |
| Datagrams of 1,452 bytes | 0.4 | It needs path MTU discovery. Larger ones would help only loopback. |
| A precomputed table for each remote key (curve25519-voi: 11 µs an agreement instead of 41) | 2 | A table takes 92 µs and 40 KiB, so only a network of a few hundred accounts gains. |
| Write straight from the log's tail | 0.6 | Its last block changes during the write. |
| Batches aligned by the calendar clock | 4 | It needs synchronized clocks and short links. |

With 16 KiB bodies, copying is 15% of the profile and AES-GCM 14%; no single copy is over 2.1%. With one request a message,
a third is `net/http` and its TCP calls. Neither was changed.
