# On a full disk, compaction used up the reserve for acknowledgements

- **Found by** an independent test of storage.
- **Symptom.** While another process kept the disk full, the first acknowledgement got 503, and a restart never became ready.
- **Cause.** The lack of space started a pass, whose copies exceeded the allocated space. Every later record queued behind them.
- **Fix.** A pass [copies only what fits](compaction-deadlocks-at-held-limit.md), waits while a segment is being created, and uses `min_free_bytes` only if it frees a segment. A rule that let any pass with few copies use the reserve failed its test: successive passes halved it to nothing. Sends are now also refused while the disk could not take the copies of one segment, which is up to 96 MiB instead of 32. A relay that 748df51 left stuck has no space even for its start's first record, and no trim is known to be safe before that commits. It says so in `status`, and was ready 1 s after 2 MiB were freed.
- **Cost.** A filling disk refuses sends up to 64 MiB earlier. The speed of compaction was not measured.
- **Test.** `meshtest/storage.TestCompactionLeavesSpaceForAnAcknowledgementAndAStart`, whose script failed at 748df51.
