# One slow machine was worse for its group than a dead one

- **Found by** scale run 38, in which [a starved leader's handover took 12 s](../../where-the-time-goes.md#a-starved-leaders-handover-took-12-s).
- **Symptom.** On real processes, one machine of three was stopped for 1.5, 2, 2.5, 3, 4, 6 and 8 s. From the fourth stop on it kept its shard, whose accounts waited for the whole stop.
- **Cause.** That run's logs show three.
  1. The slow machine's round trips raised the timeouts of the two healthy ones, up to 16 times.
  2. A leader that stepped down campaigned at once, and its followers voted for it although it could not lead. It won twice.
  3. A handover began its transfer only after steps that need the shard's node, and the starved machine had not finished those after 4 s.
- **Fix.**
  1. A machine applies at most [twice the factor of its second slowest pair](../../slow-groups.md#one-slow-machine), balancing avoids the slowest machine, and clients are told the lowest factor.
  2. A follower that can lead takes its leader's pre-vote as the end of that leader's timeout, unless the leader can lead too. It supports the next request, in case only that log is complete.
  3. The member transfers by itself 2 s after the handover's start.

  The same stops then delayed the accounts by 1.05, 1.31 and 1.83 s, and the last four by under 0.1 s, against 3.07 to 8.02 s.
- **Cost.** A ping has 4 more bytes and a report one more field, which earlier releases ignore; beside those, the former rule holds. A machine that was slow gets its shards back up to 5 minutes after its recovery.
  A handover that needs over 2 s ends its remaining requests with `unavailable`.
- **Tests.** `meshtest.TestOneSlowMachineDelaysNoFailover` and `group.TestFormerLeaderThatCannotLeadIsNotElectedAgain` fail without the first and the second part. `grouplink.TestOneSlowMachineAtMostDoublesTheTimeouts`
  and `group.TestFormerLeaderThatCannotLeadIsElectedIfItAloneHasTheCommits` cover the opposite cases. `relay.TestHandoverDrainsTheMemberOfAStalledNode` fails without the third.
