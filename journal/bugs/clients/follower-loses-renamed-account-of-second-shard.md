# A Follower lost a renamed account that was not on shard 0

- **Found by** an independent test of the clients and connectors.
- **Symptom.** After the rename, its acknowledgements were dropped, and its next connection ended with 401.
- **Cause.** A former handle leads to a shard that does not know the token, which gave 401 instead of 403. Only single requests then asked the other shards; subscriptions, send lines and `/v1/acks` did not.
- **Fix.** All four pass their refusals through `resolveRefusals`, which asks every shard.
- **Cost.** With several shards, a batch that has an unknown token or a moved account takes each shard's mutex once more.
- **Test.** `meshtest.TestFollowerAcknowledgesAfterARenameOnEveryShard` and `meshtest.TestFormerHandleIsRefusedAlikeOnEveryShard`, which fail without the fix.
