# A clock step across a restart moved the deadline

- **Found by** an independent test of clients' records, and again by [the simulator](../tests/failing-simulator-seeds.md) and [the model test](../tests/failing-delivery-seed.md).
- **Symptom.** A relay restarted with its clock 100 s behind, and only one peer answered. The notice came after 365 s. A step forward, or peers whose majority had changed between the two runs, failed pending messages at once.
- **Cause.** A stored deadline was on the calendar clock alone, corrected by the peers' consensus if there was one.
- **Fix.** The record of a send also has its expiry on the machine's monotonic clock, with a hash of the boot ID. A start on the same boot uses that, whatever the calendar and the peers say. An import writes it too.
- **What failed.** Trusting that clock alone delayed the notice when the uptime had stopped, as in a saved virtual machine; an independent test of the fix found it. A deadline that the peers confirm, and that has not passed, now wins if it is earlier (`meshtest/timing.TestRewoundUptimeDelaysNoNotice`).
- **Cost.** About 9 bytes in the record of each send. Earlier programs cannot read such a record.
- **A reboot.** No clock of the machine then spans the outage, so [a peer's does](clock-step-across-reboot-delays-notice.md). The result is [recorded](restart-after-reboot-trusts-calendar.md) for the later starts of that boot.
- **Test.** `scenarios/clock-step-delays-notice`, which fails at 748df51, and `TestDeadlineSurvivesAnyClockUntilAReboot`. Half of the simulator's clock steps now end in a power loss, so that they still test the conversion through the peers.
