# A quiet relay after the redesign for large relays

## Problem

With 1,000 relays at 4 messages/s each, 80 ms and 95% strangers, `58387a4` took 3,600 to 3,800 µs a message against 3,070 to 3,170 for `2d12b00`.
Its routes had 3.05 hops against 2.90, and its p99 was 328 ms against 287 to 315. All figures here are from real processes.

## CPU

Two meshes of 200 relays ran side by side. Tracepoints on 41 relays of each counted, in 4 s (about 660 messages):

| Event | `2d12b00` | `e2d790a` |
|---|---|---|
| Context switches | 24,221 | 31,286 |
| `futex`; `nanosleep`; `sched_yield` | 419; 860; 26 | 5,085; 4,530; 618 |
| `getrandom` | 4 | 17,547 |
| `epoll_pwait`; `timerfd_settime`; `sendmmsg` | 34,882; 9,370; 6,331 | 33,493; 9,077; 5,896 |

So the new driver, the shard queue, the transport's pacer and the peer clock add no wake-up. The runtime's monitor thread added ten a message.
`0f2c418` had removed raw system calls on client sockets, because they gain 4% on a busy relay, whose monitor is awake anyway. On a quiet one, each
ordinary call wakes it. The new check of free space, a `statfs` after most writes, did the same.

Five meshes of 60 relays then ran side by side on a saturated machine, once. Each row includes those above it. Differences of 5% are within the noise.

| Version | µs a message | Decision |
|---|---|---|
| `e2d790a` | 3,938 | |
| Raw calls for client sockets and `statfs`, and reused goroutines for writes to clients | 3,521 | Kept. The two were not separated by a valid run. Stack growth had been 2% of the profile. |
| A lone signature job starts at once instead of after 50 ms | 3,319 | Kept. It saves a timer's wake-up for each claim signed or checked. This build also had the early follow lookups below. |
| Code and heap in huge pages, as in `2d12b00` | 3,213 | Not restored |
| `2d12b00` | 2,844 | |

On a quiet 32-core machine with 1,000 relays, the kept changes and the exact far entries below took **3,210 µs and 16.2 packets, and `2d12b00` 3,192 µs and 17.2**, one run each.
On the saturated machine the table still shows 17% more, all of it user time. Pure computation such as X25519 was slower there too, so colder caches are
the guess. It was not confirmed. A run of eight meshes at once overloaded the machine and is void.

## Routes

At 80 ms, p99 is about 325 ms if more than 1% of messages take six hops or more, and about 290 ms otherwise. With 1,000 relays:

| Version | Mean hops | Six or more, % | Median peers |
|---|---|---|---|
| `2d12b00` | 2.91 | 0.47 | 452 |
| `1407e43` with early follow lookups | 3.03 | 1.91 | 403 |
| Advertised entries thinned from a random phase (`1e5fecc`), at 1,500 messages/s | 3.03 | 1.16 | 399 |
| And a small relay's join seeks the ideal gap of each far entry | 2.99 | 1.00 | 446 |
| That, with early follow lookups, on a busy host | 2.97 | 1.02 | 454 |

A join accepts any known entry within a fifth of the ideal gap, which adds no route and no peer. Requiring `gap == idealGap` in `claimKnownEntry`, for a small relay's
first pass, restored the peers. It was **not kept**: p99 fell only from 328 to 324 ms, a join needs more lookups, and one seed of `TestBurstOnASlowUplinkDelaysNoOtherAccount`
then had a p99 of 2.01 s against its limit of 2 s. Without the change its outbound seeds have 1.29 and 1.57 s.

The lower rate of follow lookups was the wrong guess. Looking up the first 64 follow entries at 8 a second saved 0.02 hop and nothing of the tail, so it was dropped.
**p99 remains worse: 328 ms against 287.** Tables have 80 fewer entries and greedy success is 99.4% against 99.6%. The cause is unknown.

## Conversations

With 80% of messages continuing a conversation, in 20 s of a mesh that was 15 s old, a message took 11.7 and 11.8 packets against 16.2, and 2,736 and 3,013 µs against 3,396.
The host was busy in these runs, and both builds had changes that were dropped. 94% of later messages took one hop, at a p50 of 124 to 127 ms. A mesh of 100 relays, which is linked completely, took 9.0 packets.

**That misses half of the CPU and of the packets.** A shortcut removes only transits. A message over one still needs six packets, four of them for its two commits, and four syncs.

## Footprint

Two runs of `meshlab footprint --duration 30s` on a saturated machine gave 0.90 and 1.00% of a core and 21.0 MiB idle. At 4 messages a second they gave
1.43 and 1.26%, and **31.5 and 31.7 MiB**, where `e9d6abb` had 0.83% and 27.3 MiB on a calmer one. The growth of memory was not investigated.

## Not built

| Option | Estimate | Why not |
|---|---|---|
| Check a quarter as many claims on first use | 0.4 packets and 3% | It finds a false claim later. Its one run was void. |
| Let a last hop's acknowledgement wait for the receipt after transits too | 1 packet of a first message | A lost request would be resent 125 ms later. |
| Send to the second replica every 2 s | 0.25 packets | It widens what the loss of two disks can lose. |
| Reseed only in steps that draw a secret | 2% | Every machine shares one generator. |

An emulated round trip costs a timer's wake-up for nearly every datagram, in both versions. A real network does not.
