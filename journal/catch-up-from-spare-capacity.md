# A follower catches up from spare capacity only

## The problem

After a burst, one machine's downlink stayed saturated and its shards stalled, [also with two connections](group-lanes.md). The set-up is the one described there:
real processes, 6,000 messages a second at 85% of about 31 Mbit/s, and 2.5 times that load from second 12 to 24. The host was busy with other work.

## Where a downlink's bytes go

`tc -s` and `ss -ti` every 2 s at f2f5a60f, for the busiest machine, in KB/s:

| | In all | Two bulk connections | Two control connections | Datagrams and all headers | Unsent or unacknowledged in each bulk socket |
|---|---|---|---|---|---|
| Calm | 3,236 | 1,724 | 120 | 1,392 | 5 KB |
| 4 s into the burst | 3,752 | 1,262 | 40 | 2,450 | 3.9 MB |
| 25 s after it | 3,757 | 1,994 | 49 | 1,714 | 3.1 MB |
| 43 s after it | 3,780 | 1,420 | 22 | 2,338 | 3.5 MB |

No request is forwarded in this load. A message with a body of 250 bytes takes about 435 in the log, and the control frames are 4% of the downlink, so neither has much to give.

## The cause

The last column. The follower's lag stood at 2.0 to 2.5 MB in each of four shards, and **nearly all of it was in flight**. The leader paced only a follower whose *next* entry was
1 MiB behind the commits. This one's next entry was always the newest, so it never counted as lagging, and its sockets never emptied. They kept a queue of 250 to 400 ms in front of the machine.
Its control connections then moved less than they were offered, its own commits waited, its peers retransmitted, and the log data lost its share of the line.
The journal's earlier explanation, that leaders pace by their own commits, was true too, but that rule never ran.

## The rule

A follower lags by what it has not acknowledged. A lagging one gets more only while its connection has no queue. That replaces the timer of commits and the frame for each tick,
which alone were 400 KB/s a shard. An empty append now reveals a loss.

The first version had two bugs. It [could wait for ever](bugs/network/paced-follower-never-catches-up.md). And like its predecessor it kept yielding while the other follower's disk was stalled,
because that one still answers heartbeats; only acknowledgements count now (`TestCatchUpDoesNotYieldWhileTheOtherFollowersDiskIsStalled`).

| Signal of a queue | Assessment |
|---|---|
| The leader's own commits, as before | It cannot see the follower's downlink. On a leader without spare CPU time it is always on: a returned machine's lag was 2 to 6 MB a shard 50 s after its restart, so it could not take the load that caused that. |
| The follower grants credit, by its own commits | Not built. It needs a new frame and state across shards, misses the leader's uplink, and does nothing while any machine has the earlier release. |
| The time to an append's response | Not built. It includes the follower's disk, so a disk with a wide spread would never catch up. |
| The round trip of the bulk lane's pings | Built, and dropped before its first run: between processes with a quarter of a core, pings took up to 1.8 s on an idle network. |
| **The kernel's round trip and unsent bytes (`TCP_INFO`)** | Chosen. It covers both ends' lines, and neither disks nor processors. It needs no frame, so it works with a follower of any release. Other systems than Linux have no pacing. |

Holding back the second follower as soon as it is behind at all would give a saturated network 27% more capacity. I did not build that: every overload would then cost the
group its redundancy, and a failover would wait for the copy.

## What each change gains

| Build | Runs | p99 from 35 to 45 s after the burst, s | Until the p99 stays under 1 s | Retransmissions |
|---|---|---|---|---|
| f2f5a60f | 2 | infinite | never | 23, 15% |
| One response for each write, alone | 1 | infinite | never | 18% |
| The pacing alone | 1 | 0.4 | 14 s | 1% |
| Both | 4 | 0.4 in each | 13 s in the traced run | 1% in each |
| Both, with each home's credit (89da4e46) | 3 | 0.4, 0.4, 0.5 | 8 s in a traced run at 85926349 | 0, 1, 1% |
| 85926349 at 93% instead of 85 | 1 | 0.3 | 13 s | 1% |
| dc4c931b; the same without the burst | 1; 1 | infinite; 0.2 | | 36; 1% |

That misses 5 s. I did not count the backlog. A median wait of 5 s at the burst's end suggests about 35,000 messages, for which 15% of the capacity needs over 30 s.

One response for each write is kept, because it removes frames that say nothing. Keeping the control lane's queue in the process was not needed.

In virtual time (`TestCatchUpYieldsToCommits`), a catch-up over a slow uplink still takes 2.6 s, and delays commits by 120 ms instead of 200. At a round trip of 80 ms it takes 0.8 s.

## Cost

The lagging machine's line stays full until it has caught up, with a queue of about 60 ms. That raises the p99 from 0.25 to 0.4 s. Its lag reached 8 MB a shard instead of 2.5,
and the group had no voter to spare until 45 to 50 s after the burst. That is the time that 15% of the line needs for it.
