# An erased or damaged cache stopped publishing

- **Found by** an independent test of the publisher's tools.
- **Symptom.** Every `epoch publish` to that relay got status 500.
- **Cause.** The publisher omitted the snapshots that the relay held in memory, although their files were gone. The relay accepted a revision if the earlier files merely existed.
- **Fix.** The relay verifies the earlier parts before it ends a transfer, and removes damaged ones. If a partial upload fails, the publisher uploads everything. Cost, not measured: each transfer hashes the stored revisions once more.
- **Test.** `meshtest/timing.TestPublisherRecoversFromALossOfTheBootstrapRelaysCache`, which fails at 748df51. `FAULT=bit` passes too.
