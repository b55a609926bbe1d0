# The log of a busy relay

## Problem

`peak` stores each message six times: both ends' logs, and two replicas of each. The device received 740 MB/s for it, and one
of two 60 s runs missed the p99 of 250 ms. All figures are from real processes, with versions alternating or side by side.

## Zero fill (93461fa)

A small write into new blocks is padded with 64 KiB of zeros, so that the following syncs change no file system metadata.
That applied up to 32 KiB, which is most writes of a busy log, so their blocks were written twice. The limit is now 8 KiB.

| | 32 KiB | **8 KiB** |
|---|---|---|
| `peak`, 10 s: MB written | 5,981, 6,003 | 4,834, 5,049 |
| `peak`: µs a message | 138, 140 | 146, 139 |
| `dense`: µs a message | 76, 76, 73 | 76, 81, 68 |

It saves a sixth of the bytes and no CPU. Durability does not depend on the fill: a synchronized write completes only after
its extent is converted, and an unconverted extent reads as zeros, which `Open` treats as a torn tail. Writes over 32 KiB
always took that path.

## Refused asynchronous writes (530b2b8)

On Linux 6.18, a profile of `peak` showed `pwrite64` and hardly any `io_submit`. Tracepoints counted 8,403 blocking writes and
946 asynchronous ones in a second. A refused write is noticed one batch interval later, and then runs on a thread.

Wrong guesses, each refuted by a probe with `RWF_NOWAIT`: timestamp updates, unwritten extents as such, and requests that the
block layer must split. The cause is that each write of a log begins with the previous one's last block. ext4 of that kernel
refused 49 of 50 writes that span a written and an unwritten block, and none that do not. Linux 7.3 refused neither.

| `peak`, 8 s, Linux 6.18 | p50, ms | p99 of the last second, ms | µs a message |
|---|---|---|---|
| Always `RWF_NOWAIT` | 107, 68, 69 | 167, 109, 94 | 125, 127, 128 |
| **Omitted while most writes are refused** | 57, 45, 44 | 88, 65, 63 | 130, 130, 129 |
| Never | 79, 46, 41 | 75, 68, 62 | 128, 131, 129 |

The adaptive form was chosen because a submission without the flag blocks the relay while the device's queue is full.
Quiet relays keep the flag: 160 of them took 1,803 and 1,841 µs a message before, and 1,794 and 1,770 µs after. 1,000 relays
at 20,000 messages/s had a p99 of 274 and 295 ms before, and 295 and 248 ms after. A [rule for each write](sparse-latency.md) later replaced it.

## Two changes without a measurable gain in CPU

`dense` for 10 s, both versions at once on 4 cores each of a busy machine, in µs a message:

| Change | Before | After |
|---|---|---|
| 786a4c8: a `sent` event that the client filters out is not read or decrypted | 72, 68, 71 | 73, 74, 70 |
| a4d6fbc: recent records stay in rotating buffers, instead of one that is copied | 63, 66, 58 | 62, 58, 64 |

a4d6fbc does save memory: the largest relay had 54, 55 and 51 MiB instead of 82, 82 and 83.

An experiment let a relay that batches wait for its write and acknowledge it one interval earlier. It adds a wake-up to each
batch. Its figures were lost, and it was not merged.

## What remains

A `dense` relay's profile has 21% in system calls, 10% in AES-GCM, 7% in key agreements, 5% in XChaCha20-Poly1305 and 3% in
SHA-256. That is 46% which the design requires, so the relay is at about twice its floor. The largest other entries are copying
(6%) and map probes (3%).
