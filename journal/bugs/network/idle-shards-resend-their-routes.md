# One new link made a large shard resend all of its routes

- **Found by** [the full-size run](../../scale-runs.md#39-full-size-again) of 4e3c2e37.
- **Symptom.** Before the load began, a machine of the largest group sent 3 to 6 MB a second, although no neighbour changed.
- **Cause.** Any change of the route revision caused a whole snapshot at the next check, and each greeting on a new link is one. That machine's four shards had 22,600 peers each, and each gained three a second.
- **A wrong guess.** The report was that unchanged snapshots are sent again. They were not: a shard with 6,000 peers on real processes sent none in 40 idle seconds. So a comparison of the contents would have saved nothing.
- **Fix.** The periodic check keeps the former list and snapshot until the shard's accounts or epochs change, or it has counted one change of a link, neighbour or entry for every 100 peers. A handover still sends the latest.
  At that run's idle rate, I calculate a snapshot every 40 to 75 s instead of every 8. That is not measured at size, and under load the ring changes often enough for every check.
- **Cost.** After a failover, up to about 1% more of the peers need a handshake or an exchange. A shard with under 100 peers behaves as before.
- **Test.** `overlay.TestFewChangesAmongManyPeersKeepASnapshotNear` covers the rule on 700 relays. No mesh test has enough peers to cover its use.
