# Two shards of one relay became both replicas

- **Found by** an independent test of the core, in a run under load.
- **Symptom.** After a power loss of the owner, that relay's one lost disk counted as two, and the start waited for the operator.
- **Cause.** While no replica responded, any peer at a replica's endpoint was admitted, since it might have been installed in its place. A recruit without a stream did not count as responding.
- **Fix.** A linked replica excludes its siblings. One that is admitted nevertheless is dropped once both respond. The cost is one replica instead of two on the same disk.
- **Test.** `meshtest/storage.TestShardsOfOneRelayAreNeverBothReplicas`, which failed 3 of 4 runs without the fix.
