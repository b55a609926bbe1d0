# A restored relay created a shard again, empty

**Found by** an independent test of the operator's tools. The shard's accounts were gone, or the relay exited as superseded.

**Cause.** A shard that no peer had dialled counted as new.

**Fix.** The shard registry commits an index before its shard is created, and the shard gets no account before its membership is committed there. An entry without a membership thus proves an empty shard, which starts without an operator.

**Cost.** Two commits for each new shard.

If the disk is lost before this release has run once, the shard is [searched for](../upgrades/upgrade-restore-on-new-address-loses-shard.md).

**Test.** `scenarios/restore-recreates-shard-empty`.
