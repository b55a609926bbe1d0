# What replication costs a message

## Problem

With 1,000 quiet relays and conversations, a message should cost half of version 0.1's CPU and packets. On the 1,000 largest relays it should put at most 3,000 bytes on the wire, and put 3,415.

## Counting

A temporary build labelled each datagram with its frames. Simulation of 1,000 relays at 4 messages/s, 80 ms, 80% conversations, at `e434dfb`:

| Kind | Datagrams | Bytes |
|---|---|---|
| Appends to the primary, and its answers (4.0 with real processes, whose lazy records mostly share a commit) | 4.8 | 1,130 |
| The request and the receipt at 1.3 hops, and the acknowledgements of transits | 2.9 | 770 |
| The second replica: 1.1 with records, 0.4 acknowledgements | 1.5 | 1,170 |
| Keepalives, nearly all the overlay's | 1.4 | 45 |
| Handshakes, hellos, lookups and claims | 1.2 | 170 |

With 100 real relays a message took 24 context switches and 110 system calls. No function had over 3% of the profile, and Go's scheduler with `epoll` had 23%.
Commits, requests and receipts alone are 6.9 datagrams, and the second replica's records 0.9 more. Half of 0.1 is 8.2.

An idle relay of a settled mesh of 60 sends 0.84 datagrams a second, and takes 0.09% of a core, the benchmark's polling included.

## Options for a quiet relay

| Option | Result | Decision |
|---|---|---|
| The owner asks the second replica for its sync, and the answer is unreliable and carries the link's acknowledgement | Saves the replica's timer and a datagram every 5 s | Kept |
| Also send to it only every 5 s (`c4dd6f7`) | About 0.4 datagrams by the count above | Reverted in `cbdbe23`. The loss of two disks lost 5 s of records instead of 1 s, and three fault tests had to wait longer before their fault. |
| The end of an emulated delay does not advance the node | Calculated 4%, and nothing on a real network. Its own gain was not measured. | Kept, because it makes the emulation more like one |
| The sender's commit waits for the receipt | Calculated 1.3 datagrams and 1.3 syncs | Not built: the 202 would take 245 ms instead of 83 |
| The recipient's commit stands in for the sender's replica | 2 datagrams and a sync | Not built: the loss of the sender's disk would lose `sent` and `delivered` events |
| One replica | 1.5 datagrams and a third of all bytes | Not built: two failed disks would lose everything |
| Commit acknowledgements of events after 5 s | None at 4 messages/s. A quieter relay has no other commit within 5 s either. | Not built |

Real processes, 1,000 relays, 15 s, alternating on an idle machine. `5e351c8` sent every 5 s, and also has the overlay's fewer keepalives:

| | Version | µs a message | Datagrams | p99, ms |
|---|---|---|---|---|
| Conversations | `2d12b00` | 2,830; 2,925 | 16.4; 16.5 | 287; 287 |
| | `5e351c8` | 2,222; 2,337 | 9.9; 9.9 | 258; 256 |
| | `6f36121`, which sends every second; `2d12b00` beside it | 2,221; 2,837 | 10.3; 16.3 | 266; 287 |
| None | `2d12b00` | 3,093 | 17.3 | 287 |
| | `5e351c8` | 2,556 | 14.6 | 287 |
| | `6f36121`; `2d12b00` beside it | 2,819; 3,150 | 14.9; 17.5 | 291; 324 |

That is 78% of the CPU and 63% of the datagrams, so **half is missed**.

## Bytes

The 1,000 largest relays on real machines, one run each, with other changes between them:

| Bytes a message | Before | `8988c4a` |
|---|---|---|
| Copies made by compaction, each sent twice | 144 | 75 |
| All replication, with those | 2,294 | 2,197 |
| Everything | 3,415 | 3,346; 2,810 before the first fault |

Compaction copies `live / (size - live)` bytes for each that is appended. A log may now be four times its first 32 MiB of live data. A higher ratio for large logs would lengthen each start.
By that formula a log whose hour of history far exceeds 32 MiB approaches one copy for each byte, which a run of five minutes does not show.

The three records of a message have about 275 bytes of fields, over half of them IDs. Flags for repeated fields would save 40, or 2.3% of all bytes, for a new format. Leaving dead bodies out of the second
replica needs it to lag by several seconds, which a failover would have to make up. Neither was built.

## A mass failure

After an eighth of those relays were killed, p99 rose a second time 10 s later, which is when their logs are copied to new replicas. So copies are now paced. **That was a wrong guess:** the
second rise is still there, at 3.5 s against 5.6. Dead links also time out after 10 s.

| Slowest commit in simulation, 80 ms, after false alarms | Before | After |
|---|---|---|
| The primary dies | up to 1.3 s, calculated | 0.6 s |
| Both replicas of a log of 1 MB/s die | not measured | 1.1 s |

A false alarm now adds at most 0.4 s, and the second replica catches up from the first probe on.

An overloaded relay declines a log above 16 MiB. The gain of that rule has not been measured on real machines.

## Memory

A typical relay had 32.4 MiB under traffic. Single runs of `meshlab footprint` on a saturated machine; each row includes those above it:

| Change | MiB |
|---|---|
| None | 34.4; 36.6 |
| One busy sample no longer sets `GOGC` to 100, the heap profile samples every 8 MiB, 128 witnessed owners, and smaller idle buffers | 31.2 |
| `GOGC` 15 when quiet | 29.8 |

Of 18 MiB of live heap, pair keys had 3.8, pairs 3.1, route entries 2.5, and links with their ciphers 3.
