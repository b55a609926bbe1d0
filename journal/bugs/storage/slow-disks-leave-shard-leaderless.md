# Slow disks on a majority left a shard without a leader

- **Found by** an independent test of the fixes of groups.
- **Symptom.** Two of three machines had their data on loop devices whose every block write took 250 ms, under light sends and reads, with 4 or 8 shards. Some shards had no leader for 45 s or more, while the others kept committing. It showed in 7 of 7 runs at bf346054, in 4 of 6 at dc4c931b, and not in the one run with a single slow disk.
- **Cause.** Several shards share the device, so a durable write took over 1 s. A leader there counts as stalled, and transfers its shard to the fast machine. That one waited 0.6 to 1 s for the votes and then started over, which discards them. The slow voters' writes always ended later. Only pings scale the timeouts, and those touch no disk.
- **Why the first in-process attempt missed it.** A slow candidate waits from the end of its own write, so its voters are done in time. The loop needs a candidate that is faster than its voters, or writes of over 2 s.
- **Fix.** The wait after a vote doubles with each term that has begun since the last commit, up to 16 times. That needs no new state, and the first term after a failure is unchanged.
- **What failed.** Two rules without a timer: a candidate starts over only once it hears a majority, and no pre-vote is granted behind a held vote. With five voters, the others' campaigns still ended the term.

  | Writes of 2 s, in virtual time; the slowest of 8 seeds, s | 2 of 3 disks | 3 of 3 | 3 of 5 | 5 of 5 |
  |---|---|---|---|---|
  | Before | over 120 | over 120 | not run | not run |
  | The first rule | 7.8 | 31.5 | 87.9 | 84.7 |
  | Both | 8.0 | 31.4 | 20.3 | over 120 |
  | **Doubling alone** | 11.2 | 15.5 | 12.1 | 39.4 |

- **Test.** `group.TestElectionEndsAlthoughMostDisksAreSlowerThanItsTimeout`, which fails without the fix. On real processes with 8 shards, two machines' devices completed writes only every 1.5 s. At f2f5a60f, two or three shards had no leader at the end, after up to 26 terms. With the fix all served again after 16 s. These are single runs.
- **Cost.** A second split vote in a row waits twice as long. Five voters whose writes all take 4 s can still need over 2 minutes.

## The second cause

The tester's script still failed at 2edab1ba. Elections now ended, but never stopped: a slow disk counts as stalled only during a long write, so balancing gave its machine a shard between two, and the next one moved it away again.

- **Fix.** Balancing gives no shard to a machine whose disk has stalled in the last 10 s. In that script, 5 reads then got 503 in a minute instead of 140, and all shards ended on the fast machine. These are single runs.
- **Cost.** Leaders become even 10 s later after a stall. Reports have one more field, which earlier releases ignore.
- **Test.** `meshtest.TestBalancingAvoidsAMachineWhoseDiskStallsRepeatedly`: 1 term, and 16 without the fix.
