# A group's machine that was restored with its memory voted

- **Found by** an independent check of dc4c931b.
- **Symptom.** One voter was down, and the other two confirmed a message. The leader was killed, and the second was returned to a snapshot from 5 s before, with its marks and, in a time namespace, its uptime.
  It and the first elected a leader, and the message was lost. No real virtual machine was restored.
- **Cause.** The mark that spares a restarted process the rejoin is in the machine's memory.
- **Fix.** Such a machine's uptime has stood still while the others' went on. Each handshake now carries the uptime, and the dialling machine compares it with the last one, before it sends any frame. If it has lost 1 s, all of its members rejoin.
  It takes its own uptime from before the earlier handshake and after the later one, so no delay can look like a loss. This needs no contact during the lost time. The same processes then waited for the leader, and kept the message.
- **What failed.** The periodic handshake compared too, and a tester showed that a slew of 3 s, which chrony can make, would so stop two machines beside a dead one. It now only renews the pair, if the link outlasts it (`meshtest.TestSlewedUptimeStopsNoLinkedMachines`).
  A slew just before a new link [still counted](slewed-uptime-stops-degraded-group.md).
- **Rejected.** No marks: every restart beside a dead machine would be an outage, and a restored process does not even restart. Treating every pause as a reboot: a starved machine beside a dead one would be an outage.
- **What remains.** A restore that loses under 1 s, or after which the hypervisor advances the uptime, gives both machines the inputs of a leader that died at the time of the snapshot, and the group must survive that.
  A peer that has rebooted since the snapshot, or runs an earlier release, offers no comparison. `TestRolledBackGroupMachineLosesADeliveredMessage` shows the first case.
- **Cost.** A virtual machine whose clock is stopped for 1 s counts as rebooted, which is an outage only while another voter is down. One more handshake for each link every 10 minutes, and a small file beside the marks.
- **Tests.** `meshtest.TestGroupMachineThatHasLostTimeAwaitsAllVoters`, which fails without it, `grouplink.TestOnlyAnUptimeThatHasFallenBehindCountsAsLostTime` and `group.TestRunningMembersRejoinInAnyState`.
