# A new shard without a replica blocked account commands

- **Found by** an independent test of the account fixes.
- **Symptom.** Every account command got 503, although all accounts worked. It was a regression of the shard registry.
- **Cause.** The commands waited for every shard's log, although the registry proved this one empty.
- **Fix.** A shard whose entry has no membership counts as read. It still gets no account, by creation or `rebalance`, and no successor, before it is registered.
- **Cost.** None beyond that of the shard registry; the fix only ends a wait.
- **Test.** `meshtest.TestNewShardWithoutAReplicaBlocksNoAccountCommand`.
