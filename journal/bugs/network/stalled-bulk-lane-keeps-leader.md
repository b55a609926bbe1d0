# A leader whose log data was stuck kept its shard

- **Found by** an independent test of the [second connection](../../group-lanes.md), which caused it.
- **Symptom.** Behind a path that dropped large packets, every send ended as `unavailable`, while the leader stayed in office and `status` had no problem.
- **Cause.** With one connection, heartbeats were stuck behind the appends, and the followers elected another leader. With two, they passed.
- **Fix.** The bulk lane carries a ping for each 64 KiB. While none has been answered for 1 s, the control lane carries only its own pings, so the whole link is stalled, as the single connection was. A slow lane keeps answering.
- **Rejected.** Ending the link. Its small handshake passes, so heartbeats would resume after 100 ms and nobody would be elected. Sending heartbeats with the log data: a quiet shard would again hold elections because of a busy one.
- **Test.** `grouplink.TestStalledBulkLaneStopsControlFramesAndASlowOneDoesNot`. On real processes, with nft dropping the large packets, another machine now takes over and `status` names the first.
