# A hung follower beside a dead one hid an outage

- **Found by** an independent check of this round's changes.
- **Symptom.** Nothing committed, and each send ended as `unavailable` after 10 s, but `/readyz` and `group status` said that the shard served.
- **Cause.** A follower with a stalled disk answers heartbeats, so the leader keeps its term.
- **Fix.** Every machine sees in the reports that the majority needs a disk which has stalled for 10 s. It treats that as an outage, and names the disk.
  The leader does not step down: no election could succeed, and it resumes at once with the disk.
- **Cost.** Reads are refused too, as when both machines are dead.
- **Test.** `meshtest.TestHungDiskBesideADeadMachineIsAnOutage`, which fails without the fix.
