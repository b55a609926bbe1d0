# Compaction deadlocks at held limit

Compaction stops commits when the replicas are nearly full.

- **Found by** an independent test.
- **Symptom.** Trigger: three relays with the documented setting replica.max_held_bytes (HELD_MEGABYTES, default 32 MB). One account leaves its mail unread, and another account of the same relay receives and acknowledges messages. No fault is injected. Expected: sends may be refused while the replicas are full, but acknowledgements go on, and sends resume once all events are acknowledged. Got: compaction appends more than the replicas accept. The trim that would shrink the log waits for that commit, so the relay never commits again: acknowledgements get 503, and after a restart it never becomes ready. CONTROL=1 leaves max_held_bytes at its default. Exit status: 1 bug, 0 no bug, 2 setup error.
- **Cause**, from reading. `checkCompaction` (internal/delivery/compact.go:119) starts a pass when `HasRoom` is false, which includes `areReplicasFull` at 7/8 of the replicas' capacity. A pass covers `max(slack/2, size/8)` (`offerMark`), at least 16 MiB by default, whatever room the replicas have. `handleAppend` (internal/replica/service.go) ends the stream once the copy would pass `max_held_bytes`. The trim that would shrink the log waits for the commit of those copies. They are synced locally, so a restart must replicate them too.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/compaction-deadlocks-at-held-limit`, an expected failure.
