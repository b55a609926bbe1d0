# A compacted late tail lacked an unblocking

- **Found by** an independent test of [the merge of late settings](../../late-settings.md).
- **Symptom.** A sender that the lost run had unblocked stayed blocked after the tail.
- **Cause.** Unblockings were remembered only after a loss, so compaction left no record of one.
- **Fix.** Every account remembers them.
- **Cost.** Up to 256 more records for an account, outside its quota. Compaction still loses an unblocking beyond those.
- **Test.** `scenarios/compacted-tail-lacks-unblocking`, which fails without the fix.
