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

On a machine that ran nothing else: 600,000 accounts on 8 cores, 24 peers at 80 ms, 90,000 sends and as many arrivals a second for 14 s. One run each.
CPU is that of all 25 relays, and includes work on refused sends. Each row adds to the one above.

| Version | Refused | p50, ms | CPU, µs a message | One collection, ms |
|---|---|---|---|---|
| `f4470f5` | 266,271 | 2,884 | 191 | 959, 1,044 |
| Prefetching (`b4f9515`), fewer objects (`252e404`), a wider timer heap (`a22553d`), submissions in the batch (`c41b36e`), reused goroutines (`b2b8170`) | 76,358 | 2,163 | 161 | 782, 809 |
| Huge pages (a prototype of `439c1c4`) | 0 | 451 | 131 | 474, 621 |

The last run had worked off its backlog after 11 s, and then had a p99 of 247 to 290 ms on about 7 cores.

Few changes have a figure of their own, because the development machine had a load of 50 to 470. There, two versions ran side by side with 150,000 accounts:

| Change | Evidence by itself |
|---|---|
| Prefetching | 1.88 against 1.75 cores, in one pair of runs |
| Fewer objects, the timer heap, submissions in the batch | Not separated. The heap was about 1% of the profile before and after, but a second heap was added meanwhile. |
| Reused goroutines | Growing stacks had been 1.8% of the profile |
| Half a second of plaintext (`fdc2d71`) | Reading and decrypting old bundles had been 6% of the profile. It is as much again once the relay is seconds behind. |
| `flatmap` (`cb0d77f`) | Built-in maps had been 8% of the profile, and `flatmap` is 4%, without its prefetch instructions. Side by side, the gain was within the noise. |
| Reused command buffers (`94a6214`) | A quarter of the 1.9 KB that was allocated for a send and an arrival |
| One inversion for a batch of keys (`a1ccae2`) | 1.8% of the profile before, and under 0.5% after |
| One agreement for two shards (`f141a47`) | Calculated: 14% of the agreements. Not measured. |

## Result

| Load | Before | With all changes (`ecb8c82`) |
|---|---|---|
| 45,000, 200 peers | p99 721 ms; 4.6 to 6.1 cores | p99 795 and 705 ms, but 287 and 274 from second 10 on; about 4.4 cores |
| 90,000, 24 peers, 60 s | Not run for so long | 2.9% refused, p50 1.7 s. The host kept the guest's CPUs waiting for 111 s in all, and the relay got about 6.8 cores. |
| `dense`, in turn with `e434dfb` (at `f141a47`) | 60.9 and 53.7 µs; p99 59 and 58 ms | 52.3 and 51.5 µs; p99 56 and 53 ms |

**The garbage collector did cause the bad seconds.** Before huge pages, a cycle took two of the 8 cores for 0.8 s beside a load of 5.3, and that second had a p99 of 1,163 ms.
Now the load is 4.4 cores, and the worst second with a cycle had 335 ms. What remains is the start of the trace, where every pair is new: 90,000 agreements a second need
nearly four cores, and the replicas' windows are still closed. Two such seconds decide the p99 of 30.

**90,000 is not sustained for a minute.** An earlier attempt is void: the host took up to 20 cores, and 5.0 million sends were refused. Both long runs had huge pages, as had the bad run of the
earlier trial, so they stay a suspect. Against that, the waits were of CPUs that the host did not schedule, and other benchmarks without huge pages had such waits in the same hour.

**`dense` gains little.** With 50 accounts a relay, the first five changes measured 45.8 and 51.4 µs against 45.8 and 46.2. Its state nearly fits the caches, and prefetching repeats work.
Its profile has key agreements at 8%, the links' cipher at 6%, sealing at 5%, copies at 5% and the kernel at 16%, and nothing else above 4%. Twice NATS would need 34 µs.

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
