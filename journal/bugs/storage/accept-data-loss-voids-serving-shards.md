# `accept-data-loss` voided the tokens of shards that served

- **Found by** an independent check of dc4c931b.
- **Symptom.** At a rebooted machine, the command forced 3 of 6 serving shards into a new era.
- **Cause.** A rejoining member dropped heartbeats without noting their leader, and the command did not consult the reports. By reading, it could also bar a healthy majority that was connected in one direction only.
- **Fix.** A rejoining member notes heartbeats. The command skips each log of which any report has a leader, and refuses while a machine is known to run but sends no report. Requests for the roster follow its leader's report, so `group remove` works at such a machine.
- **Cost.** A hung process that still holds its links must be stopped before the command.
- **Test.** `TestRebootedMachineAcceptsNoLossBesideALeader` and `TestReaddressedMachineNamesItsAddress` fail without it.
