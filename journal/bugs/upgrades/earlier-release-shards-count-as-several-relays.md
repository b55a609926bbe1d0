# Shards of an earlier release behind a gateway counted as several relays

- **Found by** an independent test of [the fix for a gateway's clients](../starts/gateway-and-client-count-as-one-replica.md), which caused it.
- **Symptom.** Shards of one 748df51 relay behind NAT became both replicas of a log, or most of its witnesses. The owner's clean restart then waited for that one relay.
- **Cause.** A peer with a hello and no shard statement was taken for a first shard. Earlier releases send no statement for any shard.
- **Fix.** Once it has a gateway, a first shard sends a statement too, which names itself. A peer without one is identified by its endpoint.
- **Cost.** A frame of 130 bytes on every link of a relay with a gateway. Earlier releases behind one gateway count as one relay until they are upgraded, and their shards with different gateways as several.
- **Failed attempt.** Every first shard sent its statement. `TestSaturatedMachineRecovers` then took 25.9 s against a limit of 25 s.
- **Test.** `scenarios/upgrade-earlier-release-shards-become-both-replicas`.
