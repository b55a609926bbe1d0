# A restore goes on without two named relays

## Problem

In a trial, a relay with eight shards lost its machine, and one witness stopped 70 s later. Every replica was up, yet the restore
waited until the operator accepted a data loss, and 300,000 accounts got `data_loss` for nothing. Eight shards name up to 80
volunteers. If each is up with probability 0.95, all are with 0.017. Accepting a loss now also voids tokens.

The cause is the bound of [the earlier trade-off](quorum-trade-off.md): a start must hear from every group with which the owner could have
committed, and any one named relay was such a group. That entry kept ten groups of one. This one supersedes it.

## Options

| Option | Result |
|---|---|
| Use statements in a restore | Built. It was only forbidden, and the model finds no counterexample with it. It covers the trial, but not a relay that leaves within a minute of the loss, as in a regional power cut. |
| Fence after a second instead of 40 s | Not built. A relay that fails with the owner still states nothing, and every restart would need a write quorum. |
| Let the operator pin replicas and witnesses | Not built. It helps only operators with ten machines. |
| Start, and report `data_loss` only once a loss is known | Rejected. The relay would serve revoked tokens until then. |
| Confirm a failover by three relays | Built. It is the only option that covers any two relays, whenever they left. |

No rule keeps both properties. If the owner may commit with X alone, then "X left with the owner" and "the owner committed with X, and then
both left" look the same to a restore.

## Design

The membership has an absence tolerance t. A change of primary is confirmed by t + 1 established relays, and a start needs the primary and all but t of the others.

- **Until the confirmation, commits need every primary since the last one.** A plain wait would have stalled each planned move for a round trip and
  two syncs, and a spurious failover in a partition for as long as that lasts. With this rule both go on while the former primary answers.
- **t is stored in the membership,** not derived by the reader. Memberships of earlier releases decode as 0, which is what their owners obeyed.
- **t is at most the number of established relays less six.** A start also needs six answers in order to rank itself above an unfinished one. The first
  design left that out, on the argument that only commits matter. The mutation "absent relays are tolerated without a read quorum" loses a record with three starts.
  So networks of up to seven relays keep the former rule, under which any two of them keep working.
- **A lower t is confirmed under the higher one.** Otherwise an owner in a minority would lower it, and fail over unseen.
- **Six established relays stay named until a confirmation.** The first version lacked that, and 6 of 24 seeds of `TestRandomRollbacksAcrossFences` ended
  blocked for good: partitions had removed all but two established relays, and those that came back were newcomers. The former rule had hidden this by making do with fewer.
- **A primary that has left a statement is bound by it, even if it answers later.** The model's larger scopes found this in the first version. Discovery ended on the primary's
  statement, because the second replica had the stated records. The primary then answered the new term with a retired copy, the second replica left, and the start went on without the records.
- **No relay may be absent beside a term that the membership does not know.** The larger scopes found this too. A restart after a crash needs no write quorum, so a restore can miss its term and
  choose a lower one. If that restart had changed the primary without a confirmation, a second restore followed it, as the higher term, and went on without the first restore's primary.
  It needs two restores and a calendar that went back. The read quorum always shows the other term, so the start now waits for all in that case.

The model has both rules with t of 0 and 1. The default scopes, of up to 720,000 states each, have no counterexample. The mutations of the two corrections above need `-large`,
and give a counterexample after 479,112 states (the unknown term) and 9,068,813 (the late statement). `TestDecide` has a case for each.
Six other mutations each give a counterexample. A further one, "only the last former primary is required", gave none
within 100 s, and needs t = 2 by argument: with t = 1 two later primaries already store a later membership. `TestRandomRestoresWithAbsentRelays` runs the real code with t = 2.

These larger scopes with t = 1 were searched after the corrections. Each has a read quorum of two, and none gave a counterexample.

| Peers (named) | Starts | Changes | Fences | Appends | Images | States |
|---|---|---|---|---|---|---|
| 3 (3) | 1 | 1 | 2 | 1 | 1 | 723,936 |
| 3 (3) | 2 | 1 | 1 | 1 | 1 | 40,133,079 |
| 3 (3) | 3 | 1 | 0 | 0 | 2 | 26,596,974; the scope of the mutation with the unknown term |
| 3 (3) | 1 | 3 | 1 | 1 | 1 | **Unfinished** after 20 minutes; the scope of the mutation with the late statement |
| 3 (3) | 1 | 2 | 1 | 1 | 1 | 6,236,506 |
| 3 (3) | 1 | 3 | 0 | 1 | 1 | 8,122,746 |
| 4 (4) | 1 | 2 | 1 | 1 | 1 | **Unfinished** after 20 minutes |
| 4 (4) | 1 | 1 | 1 | 1 | 1 | 580,436 |
| 4 (4) | 1 | 2 | 0 | 1 | 1 | 3,847,609 |
| 4 (3) | 1 | 3 | 0 | 1 | 1 | **Unfinished** after 20 minutes |
| 4 (3) | 1 | 2 | 0 | 1 | 1 | 4,937,746 |

The rows below an unfinished one are that scope with one event fewer; `-large` lists only the whole one. So the correction for the late statement is not yet checked exhaustively in the scope that showed the loss.
The five large scopes with t = 0 were not run again. The search now expands each result of discovery once instead of once for each order of the answers, which leaves the state counts as they were.

## Gain and cost

All from simulation, with 400 relays. The first table is `BenchmarkStartWithRelaysOffline` with `-benchtime 4x`; the others leave two minutes into the outage.

| Starts that wait for a relay that has left | t = 0 | t = 2 |
|---|---|---|
| Power loss of 40% at once, and 10% leave, of 640 | 50 | 14 |
| The same, and 30% leave | 177 | 123 |
| Power loss of a tenth, and 10% or 30% leave, of 160 | 2, 21 | 2, 21 |
| Crash, and 30% leave, of 160 | 3 | 6 |

The third row does not change, because statements had covered it, and those starts lack the read quorum.

| Relays that refuse sends a minute into a partition | t = 0 | t = 2 |
|---|---|---|
| Two halves, of 1,600 | 2 | 62 |
| One site of ten, of its 80 | 2 | 2 |
| A tenth regardless of distance, of its 80 | 34 | 68 |

The halves match the calculation: the primary is on the other side with probability 0.5, and fewer than three of the other nine are on this one with 0.09.
A partition that follows the topology costs nothing more, because the primary is a near peer.

A failover takes one more round trip: the slowest commit of `TestBusyLogSurvivesItsReplicasQuickly` rose from 591 to 675 ms, and from 1,043 to 1,109 ms without both replicas.
`TestSaturatedMachineRecovers/delay` recovered after 22.7 s on average over 24 seeds, against 21.9 s with t = 0, with a standard deviation of 3 s. Five seeds exceeded its limit of 25 s
under either rule, but not the same five.

A lost machine is far more common than an even partition, and its cost was a sign-out of every user, while that of a partition ends with it. So 2 is the default.
`max_absent_relays` 0 keeps the other design.

## The independent check

Someone who wrote none of this restored a relay of three shards among 14 whole relays, in virtual time. Its backup preceded its added shards and a change of primary, and its address changed.

| Attempt | Result |
|---|---|
| Two second replicas or two witnesses lose power with the machine | **Blocked in 13 of 24 runs, and fixed:** 0 of 24 since, with no `data_loss` and no void token. |
| A primary is absent | It waits. The primary's return ends the wait without a loss; after the override, exactly the accounts with `data_loss` have void tokens. |
| Of the three relays that know of a failover, two are absent and one has lost its disk (package `replica`) | It waits, and is complete once they return. |

The rule was right, but its premise did not hold. Witnesses are chosen among existing links, and an added shard has only its four anchors until it has accounts. Such shards named
four to six relays, so their tolerance was 0, and one absent witness of an empty shard blocked the whole relay. The tests of package `replica` link every relay to every other, and could not show that.
Each shard of a relay that has several now holds ten anchors, which is little beside a large relay's links. Dialling further peers from package `replica` would have needed a second way to discover them.
That was built too, as a frame by which named relays refer such an owner to their peers (branch `restore-referrals`). It passed 30 of 30 runs with two shards, and also covers a relay of one shard, but was not kept.

Two bounds remain. A relay of one shard and one account can have under eight peers in a network of about twenty, and then has the lower tolerance of the table in the manual; it waits, which is safe.
And a failover that `accept-data-loss` has forced is stored by fewer than three relays, so a restore of an earlier backup can miss it. That follows from the rule and was not run. The command now says to replace the backups.

## A partition just after a join

`TestPartitionSidesKeepWorkingAndMerge` then failed in 3 of 15 runs. It cuts 12 relays in halves, so an owner with ten named relays keeps at least four. But every blocked owner listed only eight established ones.

Eight raise the tolerance to 2, and the two replicas then no longer confirm a membership by themselves. The witnesses were told at once only while fewer than eight relays were established, and otherwise up to 4 s later.
So the ninth and tenth stayed newcomers, which cannot confirm a failover. That was no necessary cost of the rule: the witnesses are now told at once while fewer than nine are established. The save that drops a witness also fills its slot now.
The test passed 24 of 24 runs, and `TestFailoverCountsRelaysThatJoinedJustBeforeAPartition` fails without the new threshold. A partition within the round trips and syncs of that confirmation can still block an owner until it heals.

A threshold of ten also passed 24 of 24, but makes each routine replacement of one witness urgent. Its different timing also made `TestLaterMessagesTakeOneHopThroughAnEpochChange` meet an unrelated refusal, which prompted the choice of nine and remains possible:
a relay that learns in one gossip round that half of its peers hold a new epoch [refuses bare handles](recipient-ids.md) until they have reported its renames, one round trip later.
