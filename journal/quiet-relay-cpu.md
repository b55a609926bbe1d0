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
