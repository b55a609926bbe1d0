# A restore of an earlier release's relay at a new address lost a shard

- **Found by** an independent test of the operator's tools.
- **Symptom.** With a backup from before its second shard, the relay was ready without that shard, or created it again, empty.
- **Cause.** An empty shard registry counted as proof that no shard had run, although the log predated the registry. The shard's replicas dial only the old address.
- **Fix.** A keys directory without version marks predates the registry, which `shard-search.pending` records until a start has finished. If that start finds evidence of a restore, or follows an unfinished one,
  the relay links to every peer under the next shard's key, and sends the query that every version answers. An authentic membership goes into the registry, and the search continues with the next index.
  The probe has its own port, so that no peer dials that ID at the relay's.
- **Cost.** Such a restore is ready 3 s later for each probed index, or 20 s if a peer is silent, and waits while none answers. The peers learn the ID of one shard that never ran.
  A hostile one can then start that shard with a handshake, and the relay waits for `accept-data-loss`.
- **Limit.** Only peers are asked. A shard [is missed](../starts/silent-peers-hide-shard.md) if none of its ten replicas and witnesses is a peer that answers.
- **Rejected.** A new frame needs upgraded peers. Waiting for the operator would stop the restore of every relay with one shard.
- **Test.** `scenarios/upgrade-restore-on-new-address-loses-shard`, `scenarios/upgrade-restore-searches-for-shards-over-tcp`.
