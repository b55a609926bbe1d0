# A failed import and a restart erased `moved_to` on a sharded relay

- **Found by** an independent test of the fix for [a refused import](refused-import-erases-moved-to.md).
- **Symptom.** An account left from a shard other than the first, and its return failed. After a restart, the former home answered 401 instead of 403 with `moved_to`.
- **Cause.** The start placed only discarded accounts on their former shards, and a failed import leaves the phase `importing`. Requests went to the first shard.
- **Fix.** `ListDiscardedAccounts` includes an unfinished import that has a destination.
- **Cost.** None in format. The start reconciles those accounts too.
- **Test.** `meshtest.TestSecondShardNamesTheDestinationAfterAFailedReturnAndARestart` fails without the fix.
- **Not traced.** In one random sequence, a former home kept `moved_to` but lost `moved_to_urls`.
