# A large relay waits for memory

## Problem

With 600,000 accounts on 8 cores, a relay could not hold 90,000 sends and as many arrivals a second, and at 45,000 its p99 was 721 ms. The profile was flat:
after X25519 no function had over 5%, and the top ones were the first instruction to touch an account, a conversation or a map's slot.
[Two](busy-relay-cpu.md) [earlier](cold-caches.md) attempts had removed single pointer hops and gained little. All figures are from real processes.

## Roofline

One read at a random address, in ns, on the 32-vCPU AMD EPYC guest (two runs of a C loop, on a busy machine):

| Memory | Each depends on the last | 32 independent ones |
|---|---|---|
| 64 MiB | 267, 265 | 29, 27 |
| 1 GiB | 646, 615 | 55, 69 |
| 1 GiB in huge pages | 409, 415 | 40, 39 |

A send and an arrival pass through 13 stages, tens of milliseconds apart: routing in the API, submission, first attempt, commit, the read of the `sent` event,
the receipt, and so on. Nothing stays cached between two, and by a count from the code they make about 170 dependent reads. At 600 ns that is 100 µs, nearly
all of the measured cost; overlapped and in huge pages it would be 7 µs. Ciphers, hashes, key agreements and system calls are about 35 µs, so the
floor is about 42 µs and 8 cores give 89 at 90,000 a second. The misses are thus the target, and their number matters ten times less than whether they overlap.

## Changes

RESULTS

## Design

- **Prefetching is a pass of its own,** which changes no state (`delivery/prefetch.go`). Every stage already has a queue, so the pass walks one level of
  pointers at a time for up to 64 items. The stages are unchanged, and a wrong hint costs only time. It repeats some work, such as hashing handles.
- **Packets are queued until the step's `Advance`** (`delivery/intake.go`), because the transport delivers one at a time. Their results waited for that anyway.
- **A shard takes submissions at the start of its batch.** Before, each write of a client was split among 8 shards and run at once, about five sends a step on whichever core was free.
- **`flatmap`.** The wrong guess was that built-in maps would overlap well in a short loop. They were still 8% of the profile: a lookup reads the directory, the table,
  the control word and the slot in turn, and about 100 instructions leave room for only a few lookups in the processor's window.
- **Huge pages by reservation.** The runtime maps each new range of the heap without `MADV_HUGEPAGE`, and most kernels give huge pages only on request.
  The [earlier trial](shards.md#where-the-time-goes) collapsed pages afterwards, which copies them under a lock, and was rejected after one bad run. Now the relay allocates
  untouched objects at its start, marks them and frees them, so the heap later grows into marked ranges. The prototype used one object. That can touch gigabytes,
  because the runtime clears all of an object that overlaps used memory, so it uses 16 MiB chunks. A relay that grows past 4,096 accounts gets huge pages at its next start.
- **Half a second of plaintext.** The log kept 256 bundles, which is 130 ms of a shard at 11,000 sends a second. An event is read about a round trip after its record,
  so events were read from the file and decrypted, and more of them the further the shard fell behind.

## Not built

| Idea | Estimated gain | Why not |
|---|---|---|
| X25519 for eight pairs at once with AVX-512 IFMA | 12% | No maintained Go library has it, and [our own arithmetic](key-agreements.md) on long-term keys was rejected. |
| `sendmmsg` outside the shard's mutex | none | It is 2% of the profile, and at the limit all 8 cores are busy. |
| No wake-up of a stream for a `sent` event that it filters out | 2% | Such a client gets its checkpoints from those reads, and needs them to acknowledge. |
| Indexes in place of pointers throughout delivery | 3% | With huge pages and half the objects, collection is about that much. |
