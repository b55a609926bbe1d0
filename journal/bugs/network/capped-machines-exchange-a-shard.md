# A cgroup's quota went unnoticed, and capped machines could exchange a shard without end

- **Found by** an independent check of dc4c931b, by reading.
- **Symptom.** A leader that its cgroup throttled did not count as [starved](../../slow-groups.md#a-starved-leader). A cap withholds time only under load, so an equally capped follower looked healthy.
  In a model of two such machines with the relay's own averages, the leadership moved 165 times in an hour.
- **Cause.** The share came only from the steal time of `/proc/stat`, and followed the last 10 s.
- **Fix.** The throttled time of the process's cgroup counts in the same way. A machine reports the highest share that it has had, which decays with a time constant of 10 minutes.
  The model then has at most 10 handovers in an hour.
- **Cost.** After its starvation has ended, balancing avoids a machine for about 4 minutes more.
- **Not covered.** Cgroups of version 1, and a quota on a parent of the process's cgroup. No real quota was tried, because the test machine has no CPU controller of version 2.
- **Tests.** `relay.TestLeadershipRarelyAlternatesBetweenEquallyCappedMachines`, which fails without the memory, and `TestThrottledTimeOfACgroupCountsAsStolen`.
