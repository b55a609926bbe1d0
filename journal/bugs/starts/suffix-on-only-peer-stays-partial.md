# A primary with a suffix never got the whole log if it was the only peer

- **Found by** a reading of the replication code.
- **Symptom.** Both replicas of a 3 MB log died, and then the last peer but the new primary. The log was never trimmed again, and its restore waited for a dead relay.
- **Cause.** Only a second recruit could replace a suffix.
- **Fix.** After 20 s without one, the owner compacts all that precedes the suffix, and then tells the primary that its copy is whole. Sending the whole log to that primary was rejected: it would first discard the only second copy of the latest records. The cost is one copy of the live data, and a pause of commits while the stream is reopened.
- **Test.** `meshtest/storage.TestOnlyPeerWithASuffixGetsTheWholeLog`, which fails at 748df51.
