# Small replicas barred an import for good

- **Found by** an independent test of the fixes of imports and moves.
- **Symptom.** A relay with an empty disk refused an import again and again, although large peers were linked. It was a regression of [the limit on imports](failed-import-fills-log.md).
- **Cause.** That refusal did not ask the log for larger replicas, as the others do.
- **Fix.** It does, and so does a rebalance that finds no room.
- **Cost.** None.
- **Test.** `meshtest/storage.TestImportReplacesReplicasThatAreTooSmall`.
