# An idle owner kept a replica that knew of its stalled disk

- **Found by** an independent test of [the fix for stalled replicas](stalled-second-replica-is-never-replaced.md).
- **Symptom.** The replica stayed `caught_up` for 100 s, and the owner's start after a power loss waited for it.
- **Cause.** Only writes for other relays counted as a stall, and an idle owner causes none.
- **Fix.** The blocked write of a node's own log, which ends its readiness, is reported to its peers too.
- **Cost.** A stall of the keys directory alone also has the held logs copied elsewhere.
- **Limit.** By reading, a relay or shard with no write in progress detects no stall, even if a sibling shard does.
- **Test.** `meshtest/storage.TestStalledSecondReplicaIsReplacedAndDelaysNoStart`.
