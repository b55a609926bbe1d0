# Two interrupted starts made the keys look rolled back

**Found by** `TestRandomKillsDuringRestores -full` on a busy machine. One restore waited 20 s with all peers linked. So did every later start that was killed sooner, and messages for that relay failed.

**Cause.** A start compares the volatile mark with the larger of the commit mark and the saved synced position. The commit mark counts only in the last term of the lineage,
so not after a start that is killed before its first commit. If the next start had lost its data directory, it saved its empty log's position. Both were then behind the volatile mark, which is
evidence of a rollback of the keys. Such a start waits for `discovery_timeout`, and for every named relay without a limit. Safety needs neither here.

**Fix.** During recovery, the saved position is at least what the marks prove to have been committed.

**Cost.** None. A keys directory that an earlier version left in that state waits once more.

**Test.** `meshtest.TestInterruptedStartsLeaveTheKeysDirectoryTrusted` and `TestRandomKillsOfRestoresLeaveTheKeysCurrent`. Both fail without the fix.

**What a shortage of CPU still fails.** On three cores of a busy machine, both tests below passed with `-full`. No run broke a promise.

- `TestRandomKillsDuringRestores`, with two clusters on two cores. Hardly any start finished before the next kill, so the victim was not ready for 300 s, and its messages failed with notices.
- `TestHotRecipientPausesAndReturnsToABacklog`, on one core. The backlog took 44 and 46 s instead of 5, against a limit of 30 s. Messages arrived in every second, slowly at first.
