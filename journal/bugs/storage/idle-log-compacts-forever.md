# A nearly full log was rewritten without end

- **Found by** the simulator, seed 30064771099, and an independent tester on real processes. No release had it.
- **Symptom.** With full histories and mailboxes, an idle leader wrote 448 to 643 MiB in 20 s, and a slow follower never caught up.
- **Cause.** Trims caused checkpoints, which kept the log above the size at which a trim was due. Runs of returning pairs also grew without a bound.
- **Fix.** [A cycle of trims needs a minimum of change](../../bounded-write-amplification.md), checkpoints leave space for it, and runs of pairs end at the pairs' budget.
- **Cost.** Longer starts of a log that is over half live.
- **Test.** `delivery.TestWriteAmplificationIsBoundedAtAnyFill` and `TestReturningPairsLeaveSpaceForMail`, which fail without the fix, and the simulator's check of every scenario.
