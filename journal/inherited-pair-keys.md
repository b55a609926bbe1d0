# A shard's followers keep its pair keys

**Problem.** A group near its capacity stayed behind for 20 s and more after each change of leader. A [former study](failover-at-peak.md) had dismissed the cold pair keys, because that
machine had cores to spare. Without spare cores, a key agreement of about 50 µs costs most of what the rest of a leader's message does.

All figures are of real processes on a shared, busy host, unless they say otherwise. The group has three machines, six shards and 50,000 accounts. It exchanges 7,200 messages a second with 16 peers at 80 ms, and
80% of them continue a conversation.

## What is cold

One machine was killed at 30 s and restarted at 42 s, without a limit on CPU time. Two of the six shards change their leader each time. One run each:

| All machines | Calm, 20 to 29 s | Failover, 30 to 41 s | Restart and handovers, 44 to 68 s |
|---|---|---|---|
| Key agreements a message, before | 0.20 | 0.34 | 0.29 |
| **With this change** | 0.20 | 0.21 | 0.22 |
| Their CPU time a message before, µs | 9.9 | 17.6 | 15.2 |
| The overlay's, µs | 4.0 | 7.6 | 6.2 |
| The garbage collector's workers, µs | 1.1 | 2.5 | 3.2 |
| First attempts that take a shortcut | 82% | 70% | 76% |

So a moved shard made an agreement for 0.6 of its messages instead of 0.2. Neither loads of archived pairs nor of pending messages' records showed in the profile, but this workload's pairs are too young to be archived.
The shortcuts stay cold. A correspondent's first message or receipt restores its entry, and routing costs the leader itself little.

## Options

Only the last was built. The others' costs are calculated.

| Option | Assessment |
|---|---|
| A record in the log for each new key | It needs a new version, and exceptions in exports and compaction. It adds the keys to the disks' writes, and a restart misses those before its checkpoint. |
| The followers derive the keys themselves | No bytes, but three times the agreements: 20 µs a message more. |
| A transfer at the handover | It does nothing for a failover, and puts up to 24 MB into the pause. |
| The leader pushes documents, as it does its peers | It cannot know what a follower has. A link outlasts a member, and a new leader would have to send everything again at the worst time. |
| **Each follower asks for what it lacks** | One call with a cursor, which an earlier release refuses without harm. The leader keeps nothing for a follower, and one response is in flight at a time. |

A name in the cache is a hash of both public keys, and the key is a function of those. So no entry can be outdated, and neither terms nor barriers matter.

The cache belongs to the member, so a former leader keeps its keys. All copies number their changes alike and keep the latest 31,250, so the third machine continues with a new leader without a scan.
Only a follower that has missed more copies the whole cache, in the order of the names, which survives a resize.

## Old keys that are in use

A follower sees no hits. With only the new keys, it would evict those of the longest conversations first, and size its cache too small. But sending each reordering of an exact LRU costs 48 bytes for most messages.
So a hit now moves its key only from the rear half of a set, and the follower repeats those moves and takes the leader's size. The two caches are then equal. A simulation of a cache of 65,536 keys:

| Lookups | Misses, exact LRU | Misses now | Changes a lookup, exact LRU | Now |
|---|---|---|---|---|
| This workload's, before the cache is full | 20.3% | 20.3% | 0.73 | 0.27 |
| 20% new pairs; the others' mean age is a tenth of the capacity | 20.6% | 20.6% | 0.63 | 0.25 |
| The same with half of the capacity | 41.1% | 41.5% | 0.89 | 0.64 |
| Zipf over 10 million pairs | 38.2% | 38.6% | 0.59 | 0.47 |

## Gain

Each machine is limited to a quarter of a core, so the load is about 90% of the capacity. One is killed at 12 s and restarted at 24 s. The versions alternated, on 48508696.

| | Before | With inherited keys |
|---|---|---|
| Sends within 1 s, % | 27, 35, 36 | 41, 40, 55 |
| p50 from 14 to 24 s, s | 5.3, 7.8, 3.1 | 3.0, 3.1, 1.0 |
| p50 from 48 to 60 s, s | 4.1, 10.6, 1.1 | 0.7, 0.8, 0.5 |
| Refusals, thousands | 87, 41, 15 | 40, 40, 17 |

That workload is too short to overflow the list of changes. With three shards and 50% new pairs it does, so a restarted machine copies the whole cache. It then made 0.51 agreements a message as a leader.

**It does not end the collapse by itself:** all six runs still had a p99 of over 8 s at the end.

The same comparison on 842d86c3, which has the credit for each home, against that commit without the replication. The host's load average was 70 to 90.

| | Cold | With inherited keys |
|---|---|---|
| Sends within 1 s, % | 38, 62, 52 | 34, 58, 73 |
| p50 from 14 to 24 s, s | 2.9, 2.4, 4.7 | 2.6, 2.8, 1.0 |
| p99 from 52 to 62 s, s | 7.7, 0.7, 1.0 | infinite, 1.1, 0.8 |
| Refusals, thousands | 14, 4, 8 | 8, 3, 0 |

There **the gain in latency is within the noise**, and only the refusals are fewer in each pair. The count of agreements remains the firm result.

## Cost

| | Before | After |
|---|---|---|
| Bytes between the machines, a message; one run | 955 | 983 |
| Share of the calls and the changes in the calm profiles of three runs | | about 1.4% |
| A follower's memory for each shard | | The leader's cache, at most 24 MB by default, and 1.5 MB of changes |

Each change is 48 bytes for each follower. So traffic in which every message starts a pair would add 10% at these sizes, and not 3%.
Ephemeral messages do not grow the log, so their keys wait for other traffic.
