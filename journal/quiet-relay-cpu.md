# The CPU of a quiet relay

## Problem

At 4 messages/s a relay, a message cost about 2,500 µs, three times the floor. It takes 20 wake-ups and 15 packets.
Shares of the relays' CPU in one profile of `typical`:

| Work | Share, % |
|---|---|
| Sending datagrams, over half of it to wake the receiver | 19 |
| Go's scheduler and `epoll` | 16 |
| Verifying hosting claims: 1.3 a message in a young mesh | 6 |
| Key agreements for messages | 5 |
| Submitting log writes | 5 |
| Handshakes of follow links, which still fill in at one a second | 4.5 |

Every other function is small, and simple ones are slow: `Log.Deadline`, a few comparisons, takes 0.6%. So the rest is cache and
TLB misses. With its lookups and packets, filling follow links is an estimated 15%. A settled mesh of 100 relays takes 11.3
packets and 1,660 to 1,790 µs a message when the machine is otherwise calm.

## Changes

The machine's speed varied by a factor of two between runs. So the last four rows ran both versions at the same time on the same 8
cores, as separate meshes of 80 or 100 real processes. Each pair is µs a message without and with the change. For the first four,
only what their commits say was kept.

| Change | 4 messages/s a relay | 30 messages/s | Decision |
|---|---|---|---|
| Let the runtime's monitor thread sleep while batching (98ffb60) | | It took 9% | Kept |
| `GOGC` 100 while batching (e340c3a) | | Own gain unknown | Kept |
| No timer for most lazy records, or for the second replica's acknowledgement (123e327) | Own gain unknown | | Kept |
| Nested `epoll` for the socket (4048f02) | 3% worse | 2% better | Reverted |
| Code in huge pages | 3,000, 2,959; 1,684, 1,650 | | Part of the next |
| **Code and heap in huge pages** (588e839; a prototype first) | 1,662, 1,597; 2,578, 2,416 | 846, 778; 1,151, 1,140 | Kept |
| Profile-guided optimisation | 3,000, 3,097; 1,684, 1,722 | 846, 853 | Dropped |
| 10 ms of timer slack, to slow the monitor thread | | 841, 809 | Dropped: it applies to all of the runtime's short sleeps |

Huge pages were expected to save 20%, and saved 1 to 8%. The prototype's `MADV_HUGEPAGE` cost 2 to 3 MiB. Collapsing only regions
that are half resident costs 1.2 MiB. Profile-guided inlining makes code larger, which probably hurts when all of it is cold.

No packet was dropped from the protocol. On a short link a hop's acknowledgement already rides on the receipt, and a replica's on
its reply. On a long link it travels alone, but without it a silent hop would cost an end-to-end timeout instead of a detour.

## Counting the wake-ups

Tracepoints on 250 relays at 1e01e7e, whose follow links were complete, gave these counts for each message:

| Event | Count |
|---|---|
| Sleeps in `epoll` | 15.5, for 10.3 `recvmmsg`, 4.4 completions of writes, 1.3 client requests and the timers |
| Preemptions | 1.8 |
| Sleeps of the monitor thread, and on futexes | 0.5 |
| System calls | 79: 32 `epoll_pwait`, 12 `timerfd_settime`, 19 on the socket, 9 for AIO, 5 for clients, 1 `getrusage` |

So the runtime adds almost no wake-up. The protocol needs 11.8: the request and the receipt at each hop, the client's request, and three
for each commit. Two more are completions of a relay's own writes, and the rest are keepalives, the second replica and acknowledgements
of clients. That mesh took 1,686 µs between floors of 880 and 784 µs. With 1,000 relays that were 20 s old it was 2,003 µs between 791 and 863.
There, filling follow links adds 0.28 lookups and 0.17 handshakes to a message, and claims rise from 0.3 to 1.25.

Nothing was built, because each estimate from the profile was small:

| Option | Estimate |
|---|---|
| Poll for the own write's completion when the replica's acknowledgement arrives | 3.5%, for a second completion path through four packages |
| Leave a timer armed when its deadline moves later | A loss: a call costs 3.5 µs, and a spurious wake-up 50 |
| Cache the deadlines of held logs | 1.5% |
| Read AIO completions from the mapped ring | 0.6% |

Half of the time is the kernel's, and equals the whole floor. Cryptography is 10% and Go's scheduler 7%. The changes in
[sparse-latency](sparse-latency.md) do not move it: 128 relays, side by side, took 1,755 and 1,642 µs before, and 1,733 and 1,647 after.

The ratio to the floor fell from 2.3 to 1.8 with a run of 60 s instead of 20 s, and a floor that was 14% higher at that hour, not with any
change to the relay. `floor` itself now uses `recvmmsg` and `sendmmsg`, as the relay does. Alternating, that gave 1,046, 1,017 and 1,024 µs against 980, 1,027 and 971.

## A third attempt

Meshes of 60 relays ran side by side on 6 cores, while the machine's speed varied by 40%.

| Change | µs a message without; with | Decision |
|---|---|---|
| An acknowledgement on a stream shares the next commit: 4.04 syncs a message instead of 4.29 | 1,727; 1,679, with other changes of that hour | Kept |
| Wait up to 2 ms for a write in `io_getevents`, instead of in Go's poller (ad779ab) | 1,679, 2,333, 2,438; 1,665, 2,325, 2,446 | Reverted (714b669) |
| Verify claims with curve25519-voi | 63; 41 for one signature, so an estimated 2% | Not adopted: its latest version is from 2023 |
| An own event loop that keeps its processor | An estimated 6%, and only on short links | Not built: it would delay every other goroutine and timer |

I expected 5% from the second. So a wake-up's cost is the switch and the cold caches, and not the route through the runtime.
As a whole, 714b669 is no cheaper than 0fa4a26: 2,333, 2,438 and 2,488 µs against 2,308, 2,385 and 2,467. In a profile, more frequent huge page
passes and one more scan of the held logs had taken about half of the first gain.

Three runs of `floor` with the 0.9 syncs of the last `sparse` run were void: the disk fell behind, and they completed 9,191 to 112,620 of 90,000 messages.
