# Compaction exhausts full disk reserve

On a full disk, compaction makes acknowledgements and starts fail.

- **Found by** an independent test.
- **Symptom.** Trigger: a relay stores 2.4 MB of unread messages and 1.2 MB of acknowledged ones. Another process keeps its disk full. All settings are the defaults. Expected: sends are refused, but "notices and acknowledgements go on ... in at least 256 KiB that is already allocated" (docs/durability.md), and the mailbox stays readable across a restart. Got: the full disk starts a compaction pass whose copies exceed the allocated space. Nothing commits any more: the first acknowledgement gets 503, and after a restart the relay never becomes ready, so no event can be read. CONTROL=1 omits the acknowledged messages, so no pass starts; the disk is filled as well. Exit status: 1 bug, 0 no bug, 2 setup error.
- **Cause**, from reading. `checkCompaction` (internal/delivery/compact.go:119) starts a pass when `HasRoom` is false and the log exceeds 1.25 times its live data. It does not check that the copies fit into the allocated space. Every later record queues behind copies that cannot be written.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/compaction-exhausts-full-disk-reserve`, an expected failure.
