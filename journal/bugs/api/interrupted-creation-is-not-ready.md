# An interrupted creation in a group said that nothing was saved

- **Found by** reading, in an independent check of dc4c931b.
- **Symptom.** If a shard failed during `POST /v1/admin/accounts`, the request ended with `not_ready`, although the account might exist.
- **Cause.** A call between shards is repeated after an interruption, and returned only the last attempt's error.
- **Fix.** After an interrupted attempt, a creation's temporary refusal is `unavailable`.
- **Cost.** None.
- **Test.** `meshtest.TestInterruptedCreationHasAnUnknownOutcome`, which fails without the fix.
