# A saturated uplink left one follower minutes behind

- **Found by** an independent test of an operator's procedures.
- **Symptom.** Three machines with uplinks of 40 Mbit/s were offered 1.4 times their capacity for 60 s. One follower of each shard was then 72 to 92 MiB behind, and a stop of one machine cost 22 to 34 s.
- **Cause.** A lagging follower [yields](../../catch-up-from-spare-capacity.md) whenever its connection has a queue. If that queue was the leader's own, the commits took over its share, and admission saw no reason to refuse anything.
- **Fix.** While all voters' connections have had a queue within a second, the follower is offered a quarter more than is committed. A queue on its connection alone is its own, so a slow follower still slows nothing.

  | Real processes; single runs | Largest lag of a shard, MiB | Longest outage, s |
  |---|---|---|
  | Before, 60 s; 150 s (the tester's run) | 92; 281 | 34; 74 |
  | That offer, but only at the moments of a queue, and at most twice the last acknowledgement | 44 | 13 |
  | The fix, 60 s, three runs | 31, 19, 19 | 8.0, 8.2, 5.3 |
  | The fix, 150 s, two runs | 158, 31 | 41, 16 |

  A group with saturated downlinks still recovers from a burst: its p99 was 0.6 s from 35 s after it.
- **What remains.** The follower's socket is now always full, but TCP decides its share. With BBR, one of two connections kept a third of the uplink for 20 s and more.
  A strict bound must hold the commits to that follower's rate. That was not built: where other traffic keeps a queue on every connection, it would let one slow follower throttle its group.
- **Cost.** An overloaded group commits less, because it pays for both copies.
- **Test.** `group.TestSaturatedUplinkLeavesNoFollowerBehind`, which fails without it.
