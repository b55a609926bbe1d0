# After a rolling reboot, a handover looked like a lost majority

- **Found by** an independent check of dc4c931b.
- **Symptom.** `group drain` failed although it had handed everything over, and sends during a SIGTERM were told to run `accept-data-loss`.
- **Cause.** The diagnosis used each peer's last report. A member that has rejoined and hears its leader sends no further one, so it seemed to be rejoining for ever.
- **Fix.** Any Raft message of a peer shows that it has rejoined.
- **What failed.** Without load the test passed on the old code, because the member sent one more report before the next heartbeat.
- **Cost.** None.
- **Test.** `group.TestTransferAfterRejoinsIsNoLossOfTheMajority` fails without it.
