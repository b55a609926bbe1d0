# A restore at a new address lost a shard

**Found by** an independent test of the operator's tools. With a backup from before the second shard, the relay was ready without it and erased its accounts' keys.

**Cause.** Only a replica's dial revealed a shard, and replicas dial the old address.

**Fix.** Shard 0's log registers each shard's membership (record kind 15), and existing relays fill it in at their next start. A past move to a shard also proves that it exists. The relay is not ready until every known shard has recovered, and keeps the keys of an account whose target shard lacks it.

**Cost.** One record for each change of a shard's membership, at most every 3 s. Earlier releases cannot read such a log. A log that only an earlier release wrote has no registry, so its shards are [searched for](../upgrades/upgrade-restore-on-new-address-loses-shard.md).

**Test.** `scenarios/restore-on-new-address-loses-shard`, `TestShardRegistrySurvivesCompactionAndReturnsWithALateTail`.
