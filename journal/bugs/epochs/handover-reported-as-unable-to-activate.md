# `epoch publish` said that a handover cannot activate, and it did

- **Found by** an independent test of the handover's fix.
- **Symptom.** The command exited with 1 if the first relay lacked the snapshot and the second had it.
- **Cause.** It sent the bare handover to the first relay before it had tried the others.
- **Fix.** That is now the last resort, and its message allows for a relay that was not asked. The cost is one request to each further relay.
- **Test.** `meshtest/timing.TestHandoverWithoutASnapshotTriesEveryRelay`.
