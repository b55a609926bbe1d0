# A group's machine with a full disk kept its shards

- **Found by** an independent check of dc4c931b.
- **Symptom.** With 20 MiB free on one of three machines, a third of the accounts got 429 for as long as the disk was full, and `status` showed no problem. Killing the machine ended the outage, until balancing gave it shards again.
- **Cause.** A shard's space was the lesser of the leader's and the majority's, but nothing that chose a leader looked at space.
- **Fix.** Space is part of [the one predicate](../../sick-machines.md) for leading. Every machine's status names the full one, which itself reports `group_disk_full` for a new alert. On real processes it then led no shard, and none of 36 accounts was refused.
- **Cost.** The member transfers by itself, as for a stalled disk, so requests in progress get `unavailable`. Disks that all fill within one measurement can cause one needless transfer.
- **Test.** `group.TestFullLeaderHandsOverAndIsNoSuccessor` and `meshtest.TestGroupServesThroughAFailingDisk` fail without it. `group.TestEquallyFullMembersKeepTheirLeaderAndCanDrain` covers the opposite case.
