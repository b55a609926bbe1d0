# Replicating a large log through small links

## Problem

On a 5 Mbit/s uplink a 16 MB burst stopped a relay for 531 s, with 261 recruitments: requests waited behind 2 MiB of records and missed their 3 s timeout. A 99 MiB log was uploaded 37 times
to peers with room for 50. Two slow replicas stayed while seven fast peers went unused. When both replicas failed, commits paused for the whole copy.

## Changes

| Change | Its own effect |
|---|---|
| Records use the link's bulk stream; a recruit that has begun its copy gets 10 s to resume | With real processes, the burst caused 3 recruitments, and another account's send was saved |
| A configure frame has the log's size | Simulation: no byte is sent to peers without room, and `status` says why |
| A member that is behind for 2 s is slow, and another is tried | Simulation: a log leaves two slow disks, with no commit over 1.7 s |
| A trial must be twice as fast as the slow member, and may buffer little | Simulation, 8 MiB on 5 Mbit/s: 17.6 MB sent instead of 33.6, committed after 27.7 s instead of 32.4 |
| A suffix becomes the primary | Simulation: the slowest commit takes 1.5 s during a copy of 8 s |
| The own log recovers before held logs are verified | Not measured with real processes |

The fourth row corrects a wrong guess. I expected the backoff between trials to be enough when the owner's own uplink is the limit. But every peer looks slow then, each trial gained on the log once the burst had ended,
and the log was copied twice more for nothing.

## Commits during a copy

| Option | Why not |
|---|---|
| A third warm replica | Half as many bytes again, and it only makes the pause rarer: 1 in 512 instead of 1 in 64 when an eighth of all relays die |
| One recruit holds the suffix and fills in the rest backwards | The store is one gapless range that grows at its end |
| Stripe the log over many peers | A restore would need all of them. Shards already give a large relay several logs. |

So two recruits share the work, and the membership names the former primary as the base. A suffix starts with one committed record, because an empty copy has no term to be compared by.

Real processes on a shared machine: `meshlab generate --accounts 100000 --relays 2000 --placement zipf --largest-share 0.3 --keep-largest 17 --focus 1 --hot-share 0 --conversation-share 0.8 --rate 30000`, `bench --rtt 80ms --product-limits`.
Both replicas of the largest relay got SIGSTOP, and its status was read twice a second. One run:

| Seconds | State |
|---|---|
| 0.6 | two recruits |
| 1.1 | the suffix is the primary, 8.8 MB behind |
| 2.8 | it is current |
| 12.7 | the other recruit has all 111 MB and is the primary |

No send was refused and no message failed. The copy ran at about 18 MB/s against 8 MB/s of new records.

## Overload taken for failure

The first run of the 1,000 largest relays on real machines collapsed after the largest was paused for 30 s. Its steps took about a second, so every request timed out and every member looked slow. Its seven shards
made 96 recruitments and marked 30 members slow, and each whole copy of 100 MB added load. The lag detector assumed that the owner itself was prompt.

- An owner whose writes take over 150 ms, or whose timer is a second late, now marks no member slow, moves no copy and multiplies its timeouts by up to six. In simulation it then makes no recruitment in a minute.
- The suffix now comes first, and the whole copy only after the usual 10 s, since replicas mostly return. In simulation that also cut the slowest commit from 1.5 s to 0.9 s. The table above predates this.

A rehearsal with 160 relays on each machine, 80 to 90% busy, had 150 to 460 failovers in 10 s on one machine without any fault. The timeout followed the mean latency, and scheduling delay is all variance.
Raising the timeout itself would also slow the repair of a lost acknowledgement, and each loss would raise it again. So the probe keeps its time, and only the failover waits: twice as long as recent false alarms lasted.
In simulation, 100 pauses of 100 to 500 ms cause 1 failover instead of 33. The price is up to a second more when a primary really dies just after such a delay.

## Bytes

Real processes at 80 ms, without faults, for a message of about 300 bytes:

| Run | Hops | On the wire | Of that, replication |
|---|---|---|---|
| 60 Zipf relays, 10,000 messages/s, 40 s | 1.2 | 2,943 | 1,843 |
| 9 Zipf relays, 15,000 messages/s, 80 s, with compaction | 0.7 | 2,577 | 2,104 |
| 60 quiet relays with scaled tables | 2.5 | 3,807 | 1,980 |

Replication is four copies of the body (1,200), four of an event's header, two of the `delivered` event, and 150 bytes of compaction twice. The excess of the failed run, at 5,638, was repeated copies, retransmissions and repair.
The steady cost was not cut. Two ways remain:

- Without the second replica it would halve, and a suffix would take over a failed primary. But every failover would take over a second instead of 0.3 s, and leave old records on one disk during a copy.
- Compression before sealing gains little on random IDs, and would show a replica how one user's text resembles another's.
