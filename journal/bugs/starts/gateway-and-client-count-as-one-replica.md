# Relays behind one gateway counted as shards of one relay

- **Found by** an independent test of [the fix for sibling replicas](two-shards-become-both-replicas.md), which made it worse.
- **Symptom.** With three of five relays behind NAT, a log had one replica and no witness, and its owner refused sends once that replica died. Conversely, two shards with different gateways became both replicas of a log.
- **Cause.** A relay was identified by its advertised endpoint, which behind NAT is the gateway's.
- **Fix.** Linked shards are compared by the relay that their statements name. The endpoint no longer counts for a linked peer that has a gateway and has sent its statement. A witness that turns out to be another's sibling is dropped.
- **Cost.** Two lookups of links for each comparison. Behind NAT, a shard can be named while its sibling has no link, until both have one.
- **Test.** `scenarios/gateway-and-client-count-as-one-replica` and `scenarios/shards-with-two-gateways-become-both-replicas`.
