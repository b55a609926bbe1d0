# Open: an old log is served after an undetectable rollback

**Found by** the third independent check. It takes a rollback in place without a reboot, or the loss of the owner's disk and of every disk that confirmed its later replicas ([details](confirmed-failovers.md)).

**Cause.** Every reachable disk then looks as it would after a crash, or after faults that lost nothing. Only an unreachable relay knows better.

**Fix.** None. Two were built, run against the tests of `internal/replica`, and dropped.

- Treating every restart as a possible rollback failed at least 15 tests. An intact relay waits for an operator when one named relay is dead, and a whole network's restart took 20 s instead of under 2.
- Blocking a restore of the keys while an established relay has lost the membership failed `TestRandomFaultsWithOneFailedDisk`, `TestRandomRollbacksAcrossPartitions` and `TestUnfinishedStartDoesNotOutrankALaterRun`.

**Test.** `TestTailIsHandedOverAfterAnUndetectedRollback` shows the first case, and that the records return as a late tail.
