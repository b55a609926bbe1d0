# No alert covered a shard without a majority

- **Found by** a design review of dc4c931b.
- **Symptom.** The survivors exported only `not_ready`, which the rules exclude, and `group_degraded` resolved at that moment.
- **Cause.** The rules relied on `hypermesh_ready`, which stays 1 while any shard serves.
- **Fix.** `HypermeshGroupShardDown` fires for `not_ready` at a ready machine, and `group_degraded` lasts through an outage.
- **Cost.** None.
- **Test.** `packaging/alerts_test.yml`; `TestRestartedMachineIsReadyOnlyWhenItsShardsServe` fails without it.
