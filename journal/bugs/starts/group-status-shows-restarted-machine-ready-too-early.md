# `group status` showed a machine as ready without evidence

- **Found by** an independent check of dc4c931b, and by its design review.
- **Symptom.** A restarted or rejoining machine was `ready` while its shards had no leader, which is the guide's signal to restart the next.
- **Cause.** The state began as `ready`, and only a leader's report lowered it.
- **Fix.** Every shard that the machine stores must be served, its join must be complete, and its own report must have that leader.
- **Cost.** None.
- **Test.** `TestRestartedMachineIsReadyOnlyWhenItsShardsServe` fails without it.
