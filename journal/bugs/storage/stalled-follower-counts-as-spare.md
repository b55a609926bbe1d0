# A follower with a full or stalled disk counted as a spare voter

- **Found by** reading, during the fix for full machines.
- **Symptom.** At a low write rate, the status said that the group could lose another machine, although that would have stopped its commits.
- **Cause.** Such a follower answers heartbeats, and counted as caught up until it lagged by 1 MiB.
- **Fix.** A voter counts only if it is not short of space, and has all commits or has stored an entry within 1 s.
- **Cost.** None.
- **Test.** `group.TestFollowerWithFailingDiskIsNoSpareVoter` fails without it.
