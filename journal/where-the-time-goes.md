# Where the time goes

[Run 39](#run-39-full-size) is the table at **full size**. The sections before it are from 4,000 relays, a tenth of that, and from the record of [run 34](scale-runs.md#34-full-size).
A full-size run costs about 900 core-hours, and one with 4,000 relays 50.

The first table is [run 37](scale-runs.md#37-where-the-time-goes), one run of `f2f5a60f`: 15,000 messages a second for 350 s and then 30,000 for 60 s, on 24 virtual machines with 8 cores, in four sites 80 ms apart.
It was drained, and no message was lost, duplicated, reordered or looped, and no notice late. [Run 38](#run-38-after-the-changes) repeats it after the changes that it led to. Processors differ between such machines by up to a factor of two, and their traffic passes a tunnel that uses their cores.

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

## Run 38: after the changes

[Run 38](scale-runs.md#38-the-same-run-after-the-changes), of `cabcca2a`, repeats run 37 with [credit](credit.md), [cheap takeovers](cheap-takeover.md), [inherited pair keys](inherited-pair-keys.md), [paced catch-up](catch-up-from-spare-capacity.md)
and no early expiry. **It also had the [rules against a partition's storms](partition-storms.md), which were withdrawn for a time.** It was drained, and had no violation.

**These are single runs on different hosts, and run 38's withheld half as much CPU time.** The largest group's withheld 0.3 to 0.6 cores instead of 1.3 to 2.5. So counts say more than latencies do.
Among messages whose homes had under two stolen cores, the p99 went only from 591 to 537 ms, and the p50 from 55 to 59 ms. Those are a third of run 37's messages and 70% of run 38's.

The limits and the definitions are those above. The shares are run 38's. **Bold** figures are worse.

| Phase | Typical; slowest 1%, ms: 37 | 38 | Finished, s: 37 | 38 | Its limit, s | Computing | Kernel | Stolen | Idle | Waits | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Cold start | | | 32, 36, 37 | 27, 29, 29 | 13 | | | | | | No tail. The largest group made one handover instead of three. |
| Calm | 62; 190 | **68**; 190 | | | | 14% | 26% | 15% | 44% | 26%; 14% | Further hops. |
| An epoch spreads | 68; 541 | 63; 463 | 4, 5, 5 | 4, 5, **6** | 0.4 | 15% | 27% | 9% | 49% | 24%; 12% | 36% of the slowest 1% were of one group, which held an election at second 77. The power loss erased its former leader's record. |
| The hubs pause | 85; 3,408 | 67; 1,819 | 8, 15, 16 | 4, 15, **23** | 0.7 | 16% | 28% | 9% | 48% | 26%; 13% | Waiting: four messages took over 12 s. 90% had arrived after 2.3 s instead of 6.5, and no second takeover followed. |
| They return | 73; 1,360 | 63; 541 | 4, 8, 8 | 3, **15, 15** | 0.1 | 14% | 26% | 11% | 49% | 24%; 14% | A slower machine: the largest single relay's host withheld five cores from second 148 to 330. |
| A host loses power | 62; 401 | 60; **778** | | | | 16% | 28% | 7% | 49% | 25%; 13% | That machine: 97% of the slowest 1% had a home with four or more stolen cores, against 22% of all. |
| A site is cut off | 69; 942 | 60; 680 | 6, 12, 28 | **15, 28, 29** | 0 | 20% | 29% | 7% | 45% | 30%; 11% | That machine: 82% against 25%. |
| It returns | 75; 6,160 | 61; 4,129 | 10, 16, 16 | 9, 15, **23** | 1 | 17% | 29% | 6% | 48% | 27%; 13% | Waiting for that site: 83% of the slowest 1% crossed the cut. The very last was a single message. |
| Its first 10 s | 143; 8,782 | 93; 6,816 | | | | 26% | 36% | 6% | 32% | 47%; 17% | |
| The largest group loses a machine | 69; 623 | 59; 137 | 2, 17, 17 | 1, 15, 16 | 0.7 | 14% | 27% | 7% | 52% | 21%; 11% | Waiting: five messages took over 12 s. 99% had arrived after 1.5 s instead of 15.6. |
| Twice the rate | 70; 598 | 67; 352 | | | | 19% | 33% | 6% | 42% | 33%; 15% | A slower machine, and [its handover](#a-starved-leaders-handover-took-12-s): 73% of the slowest 1% were that group's. |
| The load ends, until the last delivery | | | 7, 11, 15 | **12, 17, 28** | 3 | | | | | | That handover, and then relays that start: the slowest restart took 32 s instead of 22. |
| The same, until every outcome is known | | | 249, 271, 307 | 228, 263, 268 | 3 | | | | | | Waiting, on idle machines. 1,049 were open after 130 s. |
| The whole trace | 70; 1,311 | 63; 762 | 437, 441, 445 | **442, 447, 458** | 430 | 16% | 28% | 8% | 47% | 26%; 13% | The largest group had 25% of all messages, and 19% of the slowest 1% instead of 53%. |

| A request: typical; slowest 1%, ms | Run 37 | Run 38 | Limits |
|---|---|---|---|
| Saved | 15; 487 | 13; 315 | 5; 5 |
| Seen by its recipient | 70; 1,311 | 63; 762 | 45; 125 |
| Reported to its sender | 141; 1,835 | 133; 1,196 | 85; 245 |

**Calm traffic is at 1.5 times the limit. The whole run's p99 is six times the limit, and its worst 10 s, 9.6 s, are 77 times, which is no better.** A message costs 2,527 µs instead of 2,505,
and **5 to 9% more in the phases without a fault**. The clients used 12% more too, with almost the same code, so the processors may have been slower.

| Each second: run 37; run 38 | Calm | The hubs pause | The cut begins | It ends | The failover |
|---|---|---|---|---|---|
| Datagrams sent | 95,000; 92,000 | 255,000; 203,000 | 466,000; 354,000 | 492,000; 408,000 | 114,000; 92,000 |
| Hops of delivery requests | 17,600; 17,600 | 28,600; 23,600 | 34,900; 33,200 | 69,300; 56,800 | 22,800; 21,400 |
| Retransmissions among their attempts | 660; 570 | 3,300; 1,900 | 3,600; 3,400 | 15,700; 10,400 | 1,600; 1,300 |
| Hops of lookups | 3,100; 2,300 | 33,400; 2,800 | 61,700; 34,200 | 75,700; 30,700 | 7,400; 1,700 |
| Probes of links | 3,700; 2,100 | 16,600; 16,100 | 99,400; 58,500 | 54,900; 53,700 | 1,200; 1,100 |
| Requests for a peer's accounts | 1,100; 850 | 8,000; 6,600 | 39,400; 23,200 | 11,500; 9,800 | 1,000; 230 |

### Takeovers

These are the takeovers of the eight largest groups, with 2,200 to 3,900 peers. "Further" is what the whole group did in the 10 s from the fault, less its earlier rate. For run 37's kill that gives 20, and the new leader alone 19.

| Cause | Further datagrams a peer: 37 | 38 | Exchanges: 37 | 38 | From the election to the join, s: 37 | 38 |
|---|---|---|---|---|---|---|
| The kill | 20 | 3.9 | 4,000 | 2 | 3.5 | 3.1 |
| The pause, as the epoch activates | 29, 25, 24, 23 | 12, 8.0, 8.0, 7.8, 7.1 | 2,400 to 3,500 | 5 to 16 | 4.5 to 6.8 | 4.2 to 6.7 |
| An election while the epoch spreads | | 4.4 | | no further ones | | 25 |
| The power loss | 13 | no large leader was there | 2,400 | | 2.7 | |
| A handover; run 38's was during the release of the cut's backlog | 23 | 10 | 3,500 | 1,100 | 2.6 | **14** |

Run 37's handover at second 152 and run 38's at 428 have no usable earlier rate. After the kill, the successor made no further key agreements, against 11,800, and sends were saved again after 0.8 to 1.0 s instead of 1.8.
Each successor served within 0.4 s of its election, so messages did not wait for the join, but **the join is hardly sooner**. At the pause each still made 6,700 to 11,200 requests for peers' accounts.

### The cut's backlog

Half of it, 90% and 99% had arrived after 4.4, 7.9 and 9.1 s, against 4.8, 8.0 and 13.4. **Only the largest group's tail is gone,** with its 9,500 refusals for congestion, and its hosts were faster too. The others' 99% took 9.2 s instead of 9.4.
In the first 2 s the returning site's hosts sent 40,000 to 57,000 packets a second, and each **dropped 1,900 to 4,900 a second**, against up to 1,000 for 6 s. Afterwards they sent 17,000 to 44,000 and dropped almost none.
A third of the attempts in those 10 s were retransmissions, and recipients got 5,900 duplicates a second, as before.

### A starved leader's handover took 12 s

This caused the worst window. A host with five stolen cores ran the leader of a group with 5,500 accounts. The other two machines had at most one stolen core.

| Second | The group's logs |
|---|---|
| 428.0 | The leader decides to hand over. Its member does not begin the transfer. |
| 432.5 | Both followers' links to it time out, and return 1.3 s later. It steps down, and is a candidate. |
| 438.1 | **It wins the election itself.** It begins a transfer, which ends without a successor after 0.75 s. |
| 439.4 | It wins again, and transfers. The successor serves at 439.7. |

**Neither follower became a candidate in the 7 s without a serving leader.** Probably the starved machine's round trips had raised the group's [timeout factor](../docs/design/groups.md#slow-machines). The run did not record it.
Another starved leader, at second 308, handed over in 0.3 s.

### Run 37's two unexplained findings

- **The tail after the kill remains, for 5 messages instead of 124.** They arrived 13 to 16 s after it. All were sent in its first half second, and two between the group's own accounts. That is the pause of
  [an absent destination](../docs/design/flow-control.md#destination-states), about 16 s, so I suspect a report of absence that no return hint followed. The record has no single message's attempts, so it does not show this. The simulator [later did](bugs/delivery/hint-precedes-the-outage.md).
- **The refusals for storage remain: 3,581 instead of 4,771,** and 2,460 arrivals. All were between seconds 170 and 180, and the sends were at machines of the paused groups. By reading, `group.Log.HasFreeSpace` is false once the member no longer leads, and
  `CheckStorage` takes that for full storage. So until its engine stops, a deposed leader refuses the sends that waited in its buffers with a wrong cause. The refusal is temporary, and the clients recorded only 83 `overloaded` in the whole run.

### What stands in the way now

1. **The end of a cut.** 90% of its backlog needs 8 s where 1 s would do, and the datagrams rise 4.4 times even with the withdrawn rules. Lookups' hops and probes still outnumber the requests' hops.
2. **Starved hosts.** One set the p99 for 130 s, and a single relay cannot leave it. A group can, but its starved machine may keep winning elections.
3. **The waits on idle machines:** the few messages that take 16 s after a takeover, and over four minutes until failures are settled.
4. **A takeover at full size is not measured.** At 3.9 to 12 datagrams for each of 15,000 peers, it would need 1.3 to 4 s of a whole tunnel for each shard. This is arithmetic.
5. **CPU time in calm traffic,** still last: the machines are 47% idle.

## Run 39: full size

This is [run 39](scale-runs.md#39-full-size-again), one run of `4e3c2e37`: 40,000 relays on 252 machines, at 150,000 messages a second for 350 s and then 300,000 for 60 s. It was drained. Nothing was lost, duplicated, reordered or looped, but **24,588 notices were late**.

A message now waits for a commit at each home, and the slowest 1% of calm traffic take four hops or more. So **the limit is 50 ms for the typical message, and 170 ms for the slowest 1%**. The other definitions are [those above](#the-table).
A refused or failed message counts as infinitely slow. "The others" are the delivered messages that involve neither of the two largest groups, which are two thirds of all. That column and the finishing times come from a stratified sample that has each stratum's last message.

| Phase | Typical; slowest 1%, ms | The others, ms | Finished, s | Its limit, s | Computing | Kernel | Stolen | Idle | Waits | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Cold start, until ready | | | 47, 52, 67 | 20 (a) | | | | | | The last two share a block with the host that was slowest to prepare. The largest group needed 46 s. |
| Calm, 20-40 s | 76; 1,098 | 66; 292 | | | 12% | 25% | 7% | 55% | 18%; 9% | More work: 96% of the slowest 1% were the largest group's, against 23% of all. |
| An epoch spreads, until it is held; 40-140 s | 80; 5,702 | 68; 2,101 | 36, 43, 55 | 5 (b) | 15% | 27% | 6% | 52% | 21%; 9% | More work: the busiest shard, on the hot account's machine, was 74 to 96% busy from second 60 to 130. |
| It activates and the hubs pause, until the largest group's messages of the first second arrive; 140-170 s | 1,622; infinite | 127; 41,801 | 159, 179, 411 | 0.7 | 16% | 30% | 6% | 48% | 25%; 7% | Waiting for [the stalled logs](#why-the-logs-stalled). The others' slowest 1% were all the third largest group's, which recovered. |
| They return, until the paused single relays have their backlog; 170-210 s | 145; infinite | 80; 20,802 | 346, 360, 361 | 0.1 | 15% | 29% | 6% | 50% | 22%; 7% | The same. Half of that backlog had arrived after 1.3 s. |
| Three hosts lose power, 210-270 s | 88; infinite | 69; 313 | | | 13% | 28% | 5% | 53% | 19%; 7% | The same. The fault itself hardly shows. |
| A site is cut off, 270-300 s | 148; infinite | 78; 6,262 | | | 20% | 32% | 5% | 42% | 32%; 6% | The same. Among the others, groups in the cut site. |
| It returns, until the others' backlog has arrived; 300-340 s | 1,507; infinite | 114; 22,777 | 36, 38, 52 | 1 (c) | 19% | 33% | 5% | 43% | 31%; 8% | Waiting for the groups in that site. Half had arrived after 9 s, and 90% after 22 s. |
| Its first 10 s | 7,602; infinite | | | | 23% | 36% | 6% | 35% | 41%; 9% | |
| The largest group loses a machine, until its messages of the first second arrive; 340-370 s | 93; infinite | 71; 426 | 262, 289, 306 | 0.7 | 14% | 30% | 5% | 51% | 21%; 7% | Waiting: five more shards did not serve until the killed machine had restarted, at second 430. |
| Twice the rate, 370-430 s | 119; 251,658 | 84; 554 | | | 17% | 33% | 5% | 44% | 29%; 10% | The same. |
| The load ends, until the last delivery | | | 210, 211, 228 | 5 (d) | | | | | | More work: 15 M messages were open, 7 M of them at the two largest groups' clients. |
| The same, until every failure's outcome is known | | | 504, over 540 | 5 (d) | | | | | | Waiting, on idle machines. 24,000 were open after 220 s, and 496 after 540 s. |
| **The whole trace, until the last delivery** | **103; infinite** | **76; 13,877** | **640, 641, 658** | **430** | **16%** | **30%** | **6%** | **49%** | **24%; 8%** | The two largest groups were part of every sampled failure between two homes that were up. |

- (a) A shared host's relays used about 160 CPU-seconds, which is 20 s of eight cores.
- (b) The CPU time of one machine's embedding. The times count from second 45, and are read every 10 s. Publishing took until second 52.
- (c) 1.2 M messages at the marginal 640 µs of run 37, on 700 idle cores. These times count from second 303.
- (d) The median time of a restart. The relays' CPU time in the whole run is 111 s of all processors.

| A request: typical; slowest 1%, ms | Run 39 | Limits |
|---|---|---|
| Saved | 19; 335,544 | 5; 5 |
| Seen by its recipient | 103; infinite | 50; 170 |
| Reported to its sender | 217; 327,156 | 90; 330 |

**The typical calm message is at 1.5 times the limit, and the slowest 1% at 6.5 times.** The whole trace took 1.5 times its length. The machines mostly waited, for two groups.
Of the mean machine's 3.6 busy cores, single relays used 0.8, groups 0.75, the clients 0.4, and the tunnel, kernel threads and the measurement 1.7. It sent 12,000 packets and 38 Mbit a second, and made 2,600 writes of 0.5 ms.

| Each second, in the whole network | Calm | The hubs pause | Stalled | The cut begins | It ends | Twice the rate |
|---|---|---|---|---|---|---|
| Seconds | 100-140 | 140-150 | 240-260 | 270-280 | 300-310 | 380-430 |
| Messages delivered | 144,000 | 76,000 | 104,000 | 85,000 | 79,000 | 203,000 |
| Datagrams sent | 956,000 | 2,795,000 | 1,347,000 | 3,469,000 | 4,580,000 | 1,957,000 |
| Transits of deliveries | 40,000 | 167,000 | 176,000 | 257,000 | 474,000 | 316,000 |
| Retransmissions | 3,200 | 29,000 | 55,000 | 71,000 | 102,000 | 86,000 |
| Requests refused by a stalled log | 0 | 2,900 | 53,000 | 49,000 | 37,000 | 69,000 |
| Transits of lookups | 15,000 | 28,000 | 10,000 | 76,000 | 165,000 | 12,000 |
| Probes of links | 21,000 | 310,000 | 23,000 | 586,000 | 870,000 | 14,000 |
| Requests for a peer's accounts | 18,000 | 32,000 | 1,900 | 74,000 | 54,000 | 2,300 |

### Why the logs stalled

The largest group's hosts already sent 32,000 to 51,000 packets a second in calm traffic, which is about what a tunnel carries. Their processors were never the limit. This is one of the two that were not paused:

| Each second | 134-140 | 142-146 | 200-250 |
|---|---|---|---|
| Messages that it forwarded for others | 1,000 | 7,100 | 4,000 |
| Datagrams sent | 14,000 | 42,000 | 31,000 |
| TCP sent, MB | 24 | 1.7 | 8.5 |
| Sends saved | 4,800 | 4,800 | 4 |
| Requests refused because the log had stalled | 0 | 0 | 16,000 |
| Timeout factor | 3.3 | 5.3 | 6.5 to 7.8 |

1. **Detours filled the tunnel.** Messages for the silent shards and hubs went to their ring neighbours, a tenth of which are this group's. The timeout factor shows a round trip of about 1 s, and no packet was dropped yet. The group's TCP connections kept under a tenth of their rate.
2. **Copies of the routes took what was left.** Each leader sends each follower its whole list of peers and its routes every 8 s, on the connection that carries the log, whatever its queue. Without any messages, that was a burst of 25 to 33 MB from each machine, or 3.6 MB a second.
   After the epoch it was 4.7 to 6.7. By reading, a connection's queue takes such a copy while it has under 32 MiB, and drops log entries from then on. No counter shows those drops.
3. **The stall kept the tunnel full.** Each refused request costs about two datagrams, and the peers sent more of them than they had sent messages. The clients repeated 10,000 sends a second. A machine that led one shard went on committing, and those with four or five did not.
4. **An elected member waits without limit.** It serves once its first entry is committed, and its heartbeats pass on the other connection. The four shards of the paused machine were elected after 2 to 3 s, and served after 8, 25, 33 and 33 s.
5. **Balancing began the longest outages.** 6 to 9 s after the paused machines' return, leaders began handovers that their successors could not take in time. Three of them stepped down, were elected again, and waited for 97, 278 and 294 s.
6. **The kill left only a follower that was behind.** Five shards were elected after 4 s, and waited 90 s for the killed machine. That the other follower had not caught up since its pause is inferred.

The second largest group did the same without a kill. A starved host led nothing, so one machine got all nine shards at the pause. Once the load had ended, both groups recovered without an operator.

**The late notices have the same cause.** All were at those two groups. The examples are messages for offline relays from the first seconds of the load. In the sample, nearly all late notices for sends from before the pause came in the 20 s after a waiting shard had begun to serve.
The libraries [give such a notice by their own clock](notices-without-a-leader.md), which the checker does not count.

### What held

| | Run 34 | Run 39 |
|---|---|---|
| The largest group's shards got a new leader | 194 times in five minutes | 7 times in the trace |
| A takeover with 19,000 to 25,000 peers, in the third and fourth largest groups | joined after 35 s, with 15,000 | served after 0.3 to 0.8 s, and joined after 8 to 22 s |
| The epoch | The p50 rose to 15 s, and stayed there. | The p50 was 168 and 227 ms for 5 s each. 117 of 500 groups raised their timeout factor to 4 or more. |

The rehearsal's resumed machine had dropped a shard's frames for good. Here the largest group counted at most 24 such frames a second from second 210 to 430, apart from 10 s after the cut.

### What stands in the way at full size

1. **A group's copies of its routes must yield to its log.** That is the one cause that grows with the peers and gains nothing while the log waits. [Its fix](bugs/network/route-snapshots-starve-the-log.md) has not run at this size.
2. **A handover must not end a working term** before its successor has the entries. [That has a rule now](bugs/network/failed-handover-strands-a-shard.md), whose gain on real machines is unclear.
3. **A silent or stalled large shard attracts more datagrams than a working one.** Its senders back off one by one, and 36,000 of them still exceed its tunnel.
4. **Three tunnels are too few for the largest group.** Even calm traffic has a p99 of 1.5 s to it, against 0.4 s to the rest. With one machine lost and twice the rate, it would need three times the calm packets of each host. That is arithmetic.
5. **The end of a cut.** The others' backlog needs 22 s for 90%, where 1 s would do, and the datagrams rise 4.8 times. The stalled groups' probes were part of that.
6. **The hot account's thread** during an epoch, and the nine minutes until failures are settled.
