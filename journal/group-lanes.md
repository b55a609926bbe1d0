# Two connections between a group's machines

## The problem

All shards' appends, responses, heartbeats and pings shared one queue and one TCP connection. After a burst, one machine falls behind as a follower, and its
catch-up saturates its downlink. The responses that its own shards' commits need then wait behind megabytes of other shards' entries. Those shards stall, their peers
retransmit, and the downlink stays saturated.

## The change

Appends, snapshots and the lists of peers go on a bulk lane, and everything else on a control lane. dc4c931b accepts the second connection unchanged, so the
release does not matter. Raft already tolerates the reordering. [A stalled bulk lane](bugs/network/stalled-bulk-lane-keeps-leader.md) then needed its own detection.

## What it gains by itself

Real processes on one busy 32-core machine, four cores for each run. A group of three with six shards has half of 100,000 accounts, and 16 peers 80 ms away. It gets 6,000
messages a second, and 2.5 times that for 12 s. `tc` limits each machine to about 31 Mbit/s, of which the steady load takes 85%, with a queue of 0.5 s. Versions ran side by side.

| Version | Runs | Recovered within 48 s | Retransmissions, of first attempts |
|---|---|---|---|
| dc4c931b | 3 | 0 | 38, 31, 39% |
| d7989174, the split alone | 3 | 1, after 24 s | 1, 23, 15% |
| ca493b43 and f79e9532, with the round's other fixes | 8 | 0 | 18 to 24% |

**So the split does not end this collapse.** An earlier prototype of the same change had passed at this load. It does change the collapse's course: the backlog now
drains until about 18 s after the burst, with a p99 of 2 to 5 s, and only then one machine's shards stall. With dc4c931b the p99 is never finite again.

## Why it still fails

`ss -ti` and `status`, every 4 s in a failing run:

| Seconds after the burst | 15 | 23 | 31 | 35 |
|---|---|---|---|---|
| The machine's lag in each of the other four shards, MiB | 4.7 to 5.7 | 4.2 to 5.2 | 5.0 to 5.9 | 5.3 to 6.2 |
| Round trip to it, ms | 280 | 290 | 385 | 390 |
| Unsent and unacknowledged bytes on a **control** connection to it, KB | 35 | 209 to 236 | 441 to 448 | 564 to 569 |

- The catch-up never ends, because its leaders pace it by their own commits, which are prompt. They do not see that it takes the follower's whole downlink.
- Each control connection then moves only about 15 KB/s, with two to four segments in flight and a window of 16. It is offered about 45 KB/s, so its frames wait 10 s and more.
  The limit is probably the kernel's bound on a socket's packets in a local queue, so a bottleneck on another host may behave differently. That was not tested.
- No election happens, and no link ends. The stalled shards drop 3,400 requests a second as `log_stalled`, and probes and retransmissions replace them.

[The cause was another one](catch-up-from-spare-capacity.md), and is fixed. At the time, two things were left to try. A follower should grant its catch-up credit, since only it knows its own commits' delay. And responses are cumulative, so the control
lane needs only each member's latest, which requires that the queue stays in the process (`TCP_NOTSENT_LOWAT`).

## Cost

One more TLS connection for each direction of each pair of machines, and a ping for each 64 KiB of log data. [Calm traffic](cost-of-the-bug-fixes.md) shows no difference.
