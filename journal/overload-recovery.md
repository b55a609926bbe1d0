# Recovery from a returning backlog

## Problem

At 40,000 relays, 4,200 relays returned together to 7.6 M waiting messages, and the mesh was still overloaded 285 s later
([scale-runs.md](scale-runs.md), run 5). The first remedy, one probe a second while links queue, had never been tested under
overload, because the simulator had no capacity limit. `ec9fd13` gave each simulated machine one datagram queue, and the code of
that commit never recovered in it. The transport took no delay sample once the delay exceeded its timeout, so no gate ever closed.

## One congestion level, and pacing by answers (`a3b927d`)

One level, from delay and loss, replaced three gates. Backlogs and hints take tokens that answers refund, so their rate follows what
the network completes. At that commit the simulated backlog cleared in 39 to 46 s on saturated machines and in 4 s on healthy ones.
A new message could then wait 7.7 s behind its own pair's paced backlog, so since `8b6a57c` each one pulls four waiting messages ahead.
Those figures were taken during development and were not repeated.

Each mechanism was later disabled by itself (near `54c338b`, and for the last two columns after `cbf33d9`). These are simulated seconds until the backlog has arrived, for seeds 1 to 3
of the plans in `internal/sim/overload_test.go` (60 relays).

| Disabled | Healthy | Saturated, long queue | Saturated, loss | Hot recipient |
|---|---|---|---|---|
| Nothing | 5, 5, 5 | 21, 28, 19 | 30, 26, 29 | 53, 48, 51 |
| The relay's pacer | 5, 5, 5 | 36, 40, 33 | 38, 44, 37 | 49, 48, 52 |
| Delay samples after a probe | 5, 5, 5 | 25, 27, 20 | 23, 31, 29 | 81, 59, 89 |
| Loss as congestion | 5, 5, 5 | 22, 29, 23 | 30, 35, 31 | 47, 49, 46 |
| The shortest path after a hint (`ec1d143`) | 6, 5, 5 | 27, 28, 21 | 32, 27, 27 | 53, 48, 52 |
| The limit on probes of silent links (`3830591`) | 5, 5, 5 | 21, 28, 19 | 30, 26, 29 | 53, 48, 51 |
| Each destination's credit (below) | 5, 5, 5 | 20, 24, 18 | 23, 27, 29 | 161, 92, 117 |

No single mechanism brings the collapse back. Sixty relays have too few links to reach the limit on probes.

## A popular account returns (`88d5384`)

A review of the full-size schedule found a case that the above misses. The paused hot recipient returns to 1.1 M messages, about 30 from
every relay. No sender's own links are congested, and its pacer is full from other destinations. Any one answer released a relay's whole
backlog for that account again, and the 4 MiB link buffers in front of the recipient filled with copies.

Now each destination's backlog has its own credit after a long outage. Simulated, one seed: 200 relays, 6,000 messages of 900 bytes, and
only the recipient's machine limited. Each cell has the seconds to the last arrival, and the messages that never arrived.

| Datagrams a second; longest queue | Before | A late answer earns 0.5 | **A late answer earns 1** |
|---|---|---|---|
| 1,000; 100 ms | 63; 0 | 43; 0 | 46; 0 |
| 1,000; 1 s | 158; 0 | 43; 0 | 41; 0 |
| 300; 100 ms | 314; 1,242 | 170; 0 | 192; 0 |
| 300; 1 s | 291; 122 | 236; 1 | 223; 0 |

Redundant copies at the recipient fell from 9,100 to 11,700 to between 220 and 2,400 (middle column). A credit of 1 was chosen because 0.5
would nearly stop a backlog on a path that is always slow. On real processes, 119,000 messages from 200 relays reached a one-core
relay in about 13 s at an 80 ms round trip (one run, no comparison).

The first version kept probes 12 s apart for as long as the recipient answered "busy". A relay that is recovering its log answers the
same, and simulator seed 516 took 31 s against a limit of 30 s. Since `cbf33d9` that evidence expires 15 s after the last answer. The
table predates this.

While the account was away, each new message for it sent a probe, so its whole traffic ended at one ring neighbour. A relay now sends
at most one such probe in 10 s, and relies on the neighbour's hint. At full size that is at most 3,600 a second instead of 15,000 (calculated).

## Retry storms at a hot recipient

At 40,000 relays (`a98db54`), the hot recipient's relay had three storms of up to 50 s, with 1.7 copies for each message. Once its delay
passed the senders' timeout of about 300 ms, their retries kept it there. Each sender has one message for it in 5 s, too few to adapt.

Hops are acknowledged and failures are reported, so silence mostly means a queue. A silent attempt is now repeated after at least 600 ms,
and next at about 5 s; there were five repetitions in that time. Reported failures are retried as quickly as before. Simulated p99 in
seconds, with 90 relays and three workload seeds:

| Datagrams a second; pause | Before | Timeouts of at least 1 s and 1 s | **600 ms and 1.5 s** |
|---|---|---|---|
| 300; 1 s | 1.6 to 2.1 | 0.6 to 1.0 | 0.8 to 1.1 |
| 300; 2 s | 4.8, 9.2, infinite | 1.6 to 2.0 | 1.8 to 2.2 |
| 250; 1 s | 29, 30, infinite | 2.0 to 2.7 | 1.5 to 2.7 |
| 250; 2 s | 31, 37, infinite | 8.9, 15, infinite | 8.1, 10, infinite |

In the second row, redundant copies fell from 980 to 2,126 to between 159 and 222. We chose 600 ms because a message that is silently lost
still arrives within a second. The cost is that a message which is silently lost twice takes about 5 s. The last row shows that
a storm is still possible where the recipient cannot carry one copy of each message. An infinite p99 means refused sends.
[queue-reports.md](queue-reports.md) continues this on real processes.

## Admission

`ThreeTimes -full` had a goodput of 21 to 73% of capacity in its first 10 s. One second of unconditional admission was several seconds
of work, so `247788d` shortens the queue as soon as links are congested. Afterwards, on real processes with 32 relays on one core of a
shared machine:

| Variant | Goodput in the first 10 s |
|---|---|
| **From congestion level 2, a limit of 2 s of deliveries** | 59% and 79% in whole runs, then 97% or more; 57% and 77% in shortened runs |
| The same with 3 s | 45%, beside the 57% run |
| From level 1 | 81%, beside the 77% run. Dropped: little gain, and more refusals in a brief stall. |

The dip that remains is mostly the filling of the queues. In the 77% run, deliveries by second were 4, 668, 3,947, 3,385, 3,768, 4,013 and 5,474.

Two defects made admission refuse too much:

- Messages for offline recipients counted against the limit on stalled messages. A relay with a few hundred of them refused sends to
  any recipient that paused during mild congestion. Only the growth during the present congestion counts now.
- A paused relay forgot its throughput, and then got the sends of the pause at once. With 64 real relays at 3,000 messages/s, 2 s
  pauses of the hot relay, of 30% and of 90% of all relays caused 2 refusals before `436995b` and none after (one run each).

## Open: healing with skewed placement

On separate machines at `2b589bc` (2,560 relays, 80% of the accounts on 25), a quarter of the relays were cut off for 31 s. After healing,
the backlog took 14 s plus a tail, one second's new messages had a p99 of 18.6 s, and 321 sends got 429. A similar run before the pacing had
peaked at 2.6 s. It did not reproduce at smaller sizes:

| Run with the same skew | Result |
|---|---|
| Simulated, 400 relays | worst p99 991 ms; 844 ms without the pacer; 991 ms with congestion ignored |
| Simulated, 800 relays | everything arrived within 7 s, also with 8 attempts for each hint instead of 4 |
| Real processes, 400 relays | worst p99 5.0 s, no 429 |

In the large run, most slow messages ended at the same instant, and over half of the ring repairs came more than 7 s after the healing.
So the ring merge is the likelier limit. The 18.6 s matches the probe that guards against a lost hint. Neither has been shown.
