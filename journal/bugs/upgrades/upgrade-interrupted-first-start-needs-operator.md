# An interrupted first start after an upgrade waits for the operator

- **Found by** an independent test of upgrades from 2d12b00 and 748df51.
- **Symptom.** A relay with intact directories is stopped while its first start waits for peers. In a network of over 10 relays, the next start searches for shards until `confirm-shard-count`. Nothing is lost.
- **Cause.** Whether a directory was restored is known only once recovery has finished, and only in memory. An unfinished start may have erased that evidence, so the next one assumes a restore.
- **Not fixed.** Assuming intact directories would hide a shard after an interrupted restore. A fix must make the evidence durable before recovery's first write to either directory. That was not attempted.
- **Not traced.** Three such relays among five also wait, although a network of that size should answer the search.
- **Test.** `scenarios/upgrade-interrupted-first-start-needs-operator` is an expected failure.
