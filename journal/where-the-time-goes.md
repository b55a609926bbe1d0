# Where the time goes

These figures are from **4,000 relays, a tenth of the full size**, and from the record of the only [full-size run](scale-runs.md#34-full-size). That run cost 665 core-hours
and this one 50, and the machine budget has room for few of the former. They are kept for code that passes the small reproductions.

This is [run 37](scale-runs.md#37-where-the-time-goes), one run of `f2f5a60f`: 15,000 messages a second for 350 s and then 30,000 for 60 s, on 24 virtual machines with 8 cores, in four sites 80 ms apart.
It was drained, and no message was lost, duplicated, reordered or looped, and no notice late. Processors differ between such machines by up to a factor of two, and their traffic passes a tunnel that uses their cores.

## The table

A request's limit is 40 ms for each hop, and 5 ms for a commit: a round trip of 4 ms in a site, and a write. The two homes' commits overlap. The typical message takes one hop between sites, and the
slowest 1% at least three. So **the limit is 45 ms for the typical message, and 125 ms for the slowest 1%**.

"Finished" is in seconds from the phase's first event, for half of the machines, 90% and the last. The shares are of the mean machine's eight cores, without the one that lost power.
"Kernel" includes sending, receiving and submitting writes. "Waits" is the share of the time in which some task waited for a processor; for the disk.

| Phase | Typical; slowest 1%, ms | Finished, s | Its limit, s | Computing | Kernel | Stolen | Idle | Waits | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Cold start, until ready | | 32, 36, 37 | 13 (a) | | | | | | Two of the last three ran the largest group, which handed shards over three times because of stolen time. |
| Calm, 20-40 s | 62; 190 | | | 13% | 24% | 15% | 47% | 23%; 12% | Further hops, and two hosts of the largest group, which withheld over two cores. |
| An epoch spreads, until it is held; 40-140 s | 68; 541 | 4, 5, 5 | 0.4 (b) | 14% | 24% | 16% | 47% | 23%; 13% | A slower machine: 76% of the slowest 1% were from or to one group, one of whose hosts had 2.9 stolen cores. |
| It activates and the hubs pause, until the largest group's messages of the first second arrive; 140-170 s | 85; 3,408 | 8, 15, 16 | 0.7 (c) | 16% | 26% | 17% | 41% | 30%; 12% | More work on a slower machine: one shard's takeover saturated the other, which was then handed over. |
| They return, until the paused single relays have their backlog; 170-210 s | 73; 1,360 | 4, 8, 8 | 0.1 (d) | 13% | 23% | 19% | 45% | 25%; 14% | Slower machines: 99% of the slowest 1% had a home with four or more stolen cores, against 45% of all. |
| A host loses power, 210-270 s | 62; 401 | | | 14% | 25% | 15% | 46% | 25%; 12% | Slower machines: 93% against 19%. |
| A site is cut off, until the p99 stays under 1 s; 270-300 s | 69; 942 | 6, 12, 28 | 0 | 20% | 26% | 16% | 38% | 34%; 11% | More work: lookups and probes multiply the datagrams by five. Later, slower machines. |
| It returns, until its backlog has arrived; 300-340 s | 75; 6,160 | 10, 16, 16 | 1 (e) | 17% | 26% | 16% | 41% | 30%; 14% | Waiting for that site's saturated tunnels, and then for one shard of the largest group. |
| Its first 10 s | 143; 8,782 | | | 26% | 33% | 12% | 28% | 50%; 17% | |
| The largest group loses a machine, until its messages of the first second arrive; 340-370 s | 69; 623 | 2, 17, 17 | 0.7 (c) | 13% | 23% | 15% | 48% | 22%; 11% | Waiting, [for a cause not yet found](#unexplained). Sends were saved again after 1.8 s. |
| Twice the rate, 370-430 s | 70; 598 | | | 17% | 28% | 14% | 41% | 31%; 15% | 91% of the slowest 1% were the largest group's, mostly while a host withheld four cores. |
| The load ends and the offline relays return, until the last delivery | | 7, 11, 15 | 3 (f) | | | | | | Probably waiting for those to start. |
| The same, until every failure's outcome is known | | 249, 271, 307 | 3 (f) | | | | | | Waiting, on idle machines. 5,037 were open after 10 s, and 1,039 after 130 s. |
| **The whole trace, until the last delivery** | **70; 1,311** | **437, 441, 445** | **430** (g) | **15%** | **25%** | **16%** | **44%** | **27%; 13%** | The largest group had 24% of all messages, and 53% of the slowest 1%. |

- (a) A host's relays used 100 CPU-seconds, which is 13 s of eight cores. It bounds this code, not the hardware.
- (b) The measured CPU time of one machine's embedding.
- (c) The election timeout of 600 ms, two commits and a hop.
- (d) 3,830 messages, and a round trip.
- (e) 139,000 messages at the marginal 640 µs each, on the 89 idle cores. The largest group's 22,000 need as long on its two shards, at about 100 µs each.
- (f) The median time of a restart.
- (g) The load is in open loop, so the trace's length is the limit. The relays' CPU time is 98 s of all processors.

| A request, ms | Typical | Slowest 1% | Limits |
|---|---|---|---|
| Saved | 15 | 487 | 5; 5 |
| Seen by its recipient | 70 | 1,311 | 45; 125 |
| Reported to its sender | 141 | 1,835 | 85; 245 |

**Calm traffic is within twice the limit, at 1.4 and 1.5 times. The whole run's p99 is ten times the limit, and its worst 10 s, 9.2 s, are 73 times.**

## What the machines do

Of the mean machine's 3.2 busy cores, single relays use 1.0, groups 0.7, the clients 0.4, and the tunnel, kernel threads and the measurement 1.1. It sends 10,800 packets and 31 Mbit a second, and makes 3,700 writes of 1.2 ms.

| The relays' CPU time on two hosts without the largest group, one of them in the cut site | Calm | The cut's first 10 s | The 10 s after it |
|---|---|---|---|
| Cores of a host, stolen time included | 2.1 | 3.8 | 3.9 |
| Computing | 52% | 65% | 62% |
| Sending and receiving datagrams | 7% | 11% | 10% |
| Submitting writes | 4% | 2% | 2% |
| Sleeping and waking | 20% | 14% | 12% |
| The rest of the kernel | 17% | 8% | 14% |

A message costs 2,500 µs, but a further one only 640: twice the rate adds a quarter to the CPU time. The rest goes to [wake-ups](cold-wake-ups.md).

No counter divides datagrams by kind, and one can carry several frames. These are the nearest counters, of the whole network:

| Each second | Calm | The hubs pause | The cut begins | It ends | The failover |
|---|---|---|---|---|---|
| Seconds | 100-140 | 140-150 | 270-280 | 300-310 | 340-350 |
| Messages delivered | 13,800 | 11,900 | 10,300 | 24,300 | 13,700 |
| Datagrams sent | 95,000 | 255,000 | 466,000 | 492,000 | 114,000 |
| Hops of delivery requests | 17,600 | 28,600 | 34,900 | 69,300 | 22,800 |
| Retransmissions among their attempts | 660 | 3,300 | 3,600 | 15,700 | 1,600 |
| Hops of lookups | 3,100 | 33,400 | 61,700 | 75,700 | 7,400 |
| Hops of hints | 310 | 1,100 | 810 | 16,500 | 1,200 |
| Probes of links | 3,700 | 16,600 | 99,400 | 54,900 | 1,200 |
| Requests for a peer's accounts | 1,100 | 8,000 | 39,400 | 11,500 | 1,000 |
| Handshakes | 1,300 | 2,200 | 5,500 | 3,600 | 700 |

### After the cut

For 6 s, four of the returning site's hosts sent 37,000 to 51,000 packets a second, where a tunnel saturates at about 45,000. They dropped 350 to 1,000 a second, and had one idle core. 90% of the backlog had arrived after 8 s.

The rest was mostly the largest group's. One of its machines answered no status request within 1 s until second 308, and its shard was then 90 to 100% busy until 314. That host had two to five stolen cores, and the whole process used half a core.
Each second from 300 to 310, the group forwarded 3,300 lookups
and 1,300 delivery requests for others, beside 2,850 arrivals of its own. It deferred 10,600 frames, lost 1,900 datagrams in its receive buffer, and refused 540 sends, which the clients repeated.
Its profile is flat: the delivery engine has 10%, forwarding 9%, the Go scheduler 9%, and the datagrams' system calls 8%.

### A takeover

After the kill, a shard with 3,000 peers had a leader after 0.7 s, served after 1.2 s, and joined the mesh after 4.3 s. At the hubs' pause that took 7.4 s.
The new leader sent **19 further datagrams a peer**, at 9,000 to 13,000 a second, or 23,000 in a handover. It made 4,000 exchanges, verified 6,100 claims and changed 40,000 neighbours.
In three such profiles the overlay's timers have 15%, key agreements for pairs 8%, the claims' signatures 7%, and the datagrams' system calls 7%.

At the pause, the lookups that the group forwarded rose from 120 to 1,860 a second. Its other shard was 80 to 100% busy from second 144 to 152, and was then handed over: a second takeover.

### Stolen time

Outside the faults' seconds, a message with one hop between sites took:

| Most stolen cores on a host of its two homes | Under 1 | 1 to 2 | 2 to 3 | 3 to 4 | 4 or more |
|---|---|---|---|---|---|
| Typical; slowest 1%, ms | 58; 138 | 64; 174 | 69; 190 | 75; 298 | 98; 832 |

### Unexplained

- After the kill, about 230 messages to the largest group arrived 3 to 17 s later, half of them after 13 s, when its shard was less than half busy. Those that took over 12 s were all sent within a second of the kill. Most took one hop.
- In the seconds after the pause, the resumed machines of groups counted 4,771 sends as refused for storage, although the five that I checked used at most 13 MB of 8 GB. No client recorded that refusal.

## Full size

[Run 34](scale-runs.md#34-full-size), of `529653de`, had no such measurements, and was not drained. Its record has only this:

| | Measured | Limit, or the figure at 4,000 relays |
|---|---|---|
| Cold start | The median host after 52 s, the largest group after 139 s | 32 s and 37 s |
| Typical message | 120 to 170 ms at first, and 50 to 120 s from second 140 | 45 ms |
| Slowest 1% | Infinite from the start | 125 ms |
| The end | 9.4 M messages were outstanding 90 s after the load | 15 s until the last delivery |
| Computing | 8,240 µs a message | 2,500 µs |
| Sending | From 2 M to between 6 and 8 M datagrams a second, which is 24,000 to 32,000 a host | 4,000 a host when calm, and 20,000 after the cut |
| A takeover | 15,000 peers, 35 s, 33,000 datagrams a second | 3,000 peers, 4 to 7 s, 9,000 to 13,000 |
| Why the last were last | The largest groups waited for a leader. Each takeover saturated a tunnel, which caused the next election. | |

At 19 datagrams a peer, a takeover with 15,000 peers sends 285,000. That is over 6 s of a whole tunnel for each of the four shards that a machine of the largest group leads. This is arithmetic, not a measurement.

## What to make faster first

The machines are 44% idle, so less CPU time for a calm message would hardly move the tail. It comes from coordination after a fault, and ends on one thread of a large group.

1. **The lookups, probes and exchanges that follow a takeover or a cut.** They multiply the datagrams by up to five, and outnumber the messages' hops. They grow with the number of peers, and they caused the collapse at full size.
2. **A backlog's release.** It needs 16 s where 1 s would do. Nearly half of its attempts are retransmissions, and a saturated shard works for others while its own messages wait.
3. **The waits on idle machines:** the last messages of a failover, and the five minutes until failures are settled.
4. **Stolen time,** which sets the p99 between the faults. A leader can leave such a host, but each move is a takeover, so this depends on the first.
5. **CPU time in calm traffic,** last.
