# When a returned machine leads again

## The problem

A group of three has six shards and a quarter of a core for each machine, at 8,100 messages a second. One machine is down from second 12 to 24. At f2f5a60f, a traced run at 9,500 showed
it leading nothing 50 s after its restart, while the other two stayed overloaded. There were two causes:

- The overload had raised the timeout factor to 9, and that multiplied the delay of 10 s before leaders are balanced. A shard that was not ready made it 2 minutes times 9.
- The machine had not even caught up. Its lag was 1 to 6 MB in four shards, because its leaders paced it by their own delayed commits. [That signal is replaced](catch-up-from-spare-capacity.md).

## The decision

The delay is 3 s, always. It suspects nobody, so the factor does not belong to it, and uneven leaders are a cause of what the factor measures. The longer delay for an unready shard protected
the rebuild of a ring, which a successor now inherits.

| Option | Assessment |
|---|---|
| 10 s, without the factor | Not run. It would be half of the time until the machine leads. |
| Count from the machine's return, so that the delay overlaps the catch-up | Not built. It saves 3 s, but a disk that stalls now and then would get its shards back in each pause between stalls. |
| No delay | Not built. A handover would fall into the failover before it. |

## Results

Real processes, on a host with a load average of 60 to 150 on 32 cores. The first two builds alternated.

| Build | p99 from 50 to 60 s after the restart, s | p50 at the end, s | Retransmissions, % |
|---|---|---|---|
| f2f5a60f | infinite in all three | infinite in all three | 92, 77, 84 |
| With only the group's changes: this one, the catch-up and [the barriers](barriers-with-proposals.md) | infinite, infinite, 9.1 | 5.3, 0.5, 0.6 | 61, 52, 47 |
| Also with inherited rings (04102017); one run | 0.7 | 0.2 | 19 |
| Also with each home's credit (89da4e46) | 1.5, 0.7, 0.3, 2.3 | 0.4, 0.3, 0.2, 0.3 | 4, 3, 2, 6 |

**So the group's changes alone do not end this collapse**, although the median recovers. The second and third rows still had [a bug](bugs/network/paced-follower-never-catches-up.md) that could keep one shard behind.
Without the fault, an earlier build of these changes had a p99 of 1.1 s there.

In three traced runs of the last row, the machine served its first shard 10.6 to 13.6 s after its start, and its second after 11.9 to 17.9 s:

| Stage | s |
|---|---|
| Linking, copying about 35 MB, and replaying six logs with a quarter of a core | 6 to 8 |
| The delay | 3 |
| The handover between two saturated machines, in which the shard saves nothing | 1.4 to 6 |

In virtual time, the leaders are even within 6 s at a factor of over 4 (`TestReturnedMachineOfASlowGroupLeadsWithinSeconds`). With the factor applied to 3 s, that takes 14 s.

## Cost

A machine that fails again every few seconds now gets shards in between. An uneven failover is also corrected while the failed machine is still down, which cost one more handover in one of those runs.
