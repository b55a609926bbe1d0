# A dead machine blocked every change of a group

- **Found by** an independent check of dc4c931b, as two bugs.
- **Symptom.** `group remove` of one lost machine waited without end for the other, while recovered shards kept one voter. An unreachable joining machine did the same, and no `status` reported it.
- **Cause.** The layout assigned new replicas to dead machines, and a log promotes its learners only together.
- **Fix.** A machine that has been silent for 10 s gets no new replica, and another takes its place until it returns. A change of the roster is refused, with the next step, while an earlier join is unreachable. `group_degraded` names every unreachable machine.
- **What failed.** Promoting only the responsive learners inside the log was rejected: a new learner is always unresponsive at first, and the log cannot choose a substitute.
- **Cost.** A learner that is away for over 10 s starts its copy again, and a substitute costs one more copy.
- **Test.** `TestRemovalDoesNotWaitForAnotherLostMachine` and `TestJoinWithAWrongAddressEndsWithTheCauseAndCanBeRepeated` fail without it.
