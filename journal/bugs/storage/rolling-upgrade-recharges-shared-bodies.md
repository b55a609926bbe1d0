# After a rolling upgrade, shared bodies were charged for each mailbox, and trims stopped

- **Found by** an independent tester. No release had it.
- **Symptom.** `stored_bytes` went from 2.8 to 72 MiB at a change of leader. The log then filled with dead records, and every send got 429.
- **Cause.** While a machine ran dc4c931b, a checkpoint could not say which events share a body. A replay from it counted each whole, and an estimate above the log's size made no trim due.
- **Fix.** No such checkpoint is written. A nearly full log is [trimmed after enough change](../../bounded-write-amplification.md), whatever the estimate.
- **Cost.** Until the last machine is upgraded, a start can replay the whole log. A leader of dc4c931b still counts the bodies whole, and so does a replay from its checkpoint, until those events are acknowledged or copied.
- **Test.** `delivery.TestSharedContentIsChargedOnceDuringARollingUpgrade` and `TestLogIsTrimmedAlthoughItsLiveBytesAreOverestimated`, which fail without the fix.
