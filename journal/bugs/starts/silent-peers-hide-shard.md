# The search for shards misses one whose replicas and witnesses are down

This was closed by [asking the operator](../../inconclusive-shard-search.md).

- **Found by** a developer, as the limit of [that search](../upgrades/upgrade-restore-on-new-address-loses-shard.md).
- **Symptom.** A relay of 748df51 was restored at a new address, from a backup without its second shard. Its three former peers were killed when the search started, and a newer relay answered. The relay was ready without that shard, also after their return, and the shard's account got 401.
- **Cause.** The search gives up silent peers after 20 s, and is not repeated.
- **Open.** Until those peers return, the relay has the same inputs as one that never had the shard and whose silent peers have left for good or cannot be dialled. Waiting for them would stop that restore for ever. Searching on while the relay is ready would narrow the bug, but not remove the 401 before their return, and was not tried.
- **Recovery.** The shard's replicas keep its log. Creating `shard-search.pending` and restarting the relay found it.
- **Test.** `scenarios/upgrade-silent-peers-hide-shard`, an expected failure.
