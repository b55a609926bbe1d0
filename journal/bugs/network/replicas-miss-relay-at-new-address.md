# Replicas did not find a relay at a new address

**Found by** an independent test of the shard registry, among 31 relays. A shard that an earlier release had lost was still not ready 80 s after the upgrade, and in 6 of 13 runs no late tail was fetched within 90 s.

**Cause.** A replica dialled only its owner's last address, and an owner dials only the replicas that it knows and awaits. Any other met it only if the overlay happened to link them.
The runs without a late tail probably had another cause: in 3 of 8 repetitions the relay had exited, because [a shard was created again](../starts/late-registry-entry-ignored.md), and the other 5 fetched the tail.

**Fix.** The replica of an absent owner asks its peers and the owner's other named relays for its endpoint, with the existing locate frame. The reported upgrade then took 20 s in one run.

**Cost.** Up to 41 small frames and 9 handshakes for each held log of an absent owner: after 10 s, and then at intervals that grow by a quarter, up to 10 minutes.

**Limit.** The search needs a relay that is linked to both. An owner that knows none of its named relays may have no such peer in a large network, and then waits and says so.
A shard that neither the registry nor a move names does not run, so no peer is linked to it. That takes a log that only an earlier release wrote, or an accepted loss of the registry, and a backup from before the shard.
Starting the relay once at its old address finds it.

**Test.** `scenarios/replicas-miss-relay-at-new-address`, `TestReplicaLocatesAnOwnerThatHasGivenUpOnIt`.
