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
- **A second fix, undone** (6fdd3574). The leader counted by how much the commits outran each voter while the uplink was saturated. Between 2 and 16 MiB, it had one proposal in flight, and paused after each commit for as long as that had taken.

  | Real processes, 150 s; the versions alternate | Largest lag, MiB | Longest outage, s | Saved a second | p50; p99 of a request, s |
  |---|---|---|---|---|
  | Without the pause | 149, 161 | 38, 49 | 350, 354 | 0.5; 1.9, 1.6 |
  | With it | 3, 3 | 1.7, 1.0 | 296, 292 | 0.6; 2.8, 2.4 |

  One further run without it had a lag of only 23 MiB and an outage of 6.7 s.
  A load of 240 sends a second with a burst of 2.5 times that for 20 s, in single runs of 70 s:

  | Besides the uplinks' limit | Refused: without; with the pause | In the last 10 s | Final lag, MiB |
  |---|---|---|---|
  | Nothing | 4,092; 4,996 | 0; 0 | 1; 0 |
  | Every downlink has 38 Mbit/s | 5,080; 7,607 | 0; 26 | 24; 2 |
  | One has 15 Mbit/s | 1,739; 1,792 | 122; 24 | 91; 81 |

- **Why it was undone.** A tester gave one follower a downlink of 4 Mbit/s, at a round trip of 60 ms and with uplinks of 20 Mbit/s. The group saved 51 of 120 sends a second for 35 s, where it had saved all.
  With a stall of 3 s in every 20, it saved 72 to 78 without end, probably because each broken link reset the count. A bound on the actual lag would end only that second case.
  The leader sees the same queues whether TCP or the follower's own line limits it, so any rule that holds the commits lets one sick machine refuse sends. That is worse than a late failover after an overload.
- **Cost.** An overloaded group commits less, because it pays for both copies.
- **Tests.** `group.TestSaturatedUplinkLeavesNoFollowerBehind` fails without the fix, and `TestSlowFollowerSlowsNoCommitsBesideOtherTraffic` guards against the undone one. `TestUnevenSharesOfTheUplinkLeaveAFollowerBehind` is the expected failure.
