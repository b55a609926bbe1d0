# A shard's only copy was useless if its machine returned late

- **Found by** an independent check of dc4c931b.
- **Symptom.** After `accept-data-loss` at the others, the machine could become the only voter of its shards, but never added another.
- **Cause.** That recovery had barred it from the roster, and a leader changed its voters only while its own roster had a leader.
- **Fix.** The roster's leader reports the machines. A removed machine copies its shards to those, and hands them over.
- **Cost.** One more member in a report.
- **Test.** `TestLostShardStopsNoOtherAndReturnsWithALateSurvivor` fails without it.
