# A deleted account got `moved_to` with a shard of the same relay

- **Found by** an independent test of the operator's tools.
- **Symptom.** An account was rebalanced, deleted, created again on shard 0 and deleted. Its requests got 403 with the ID of shard 2 instead of 401.
- **Cause.** The placement kept no entry for an account whose last shard was 0, so an earlier shard still answered with its move, and the API preferred that answer.
- **Fix.** The placement records every last shard, and the API takes `moved_to` only from the shard of the name.
- **Cost.** One table entry for each account that has left shard 0.
- **Test.** `scenarios/deleted-account-names-own-shard`, which fails without the fix.
