# A relay with an erased cache never loaded an epoch with the same snapshot

- **Found by** an independent test of the handover's fix.
- **Symptom.** It stayed not ready and received nothing.
- **Cause.** A fetch succeeded at once if a loaded epoch had the snapshot, but the load needs its files.
- **Fix.** Only a load of the same epoch skips the fetch. The cost is one look into the cache.
- **Test.** `meshtest/timing.TestRelayWithAnErasedCacheLoadsAnEpochWithTheSameSnapshot`.
