# A handover from a stalled device stopped the relay

- **Found by** a developer, as the limit of [the fix for blocked reads](stalled-read-hides-notice.md).
- **Symptom.** An account was superseded while the device blocked reads. The shard answered nothing, and another account got no notice.
- **Cause.** The handover and the merge of a late tail read old records in the step.
- **Fix.** `AwaitLoad` precedes them, before any state changes, so a timeout drops no record. The supersession or the merge is postponed, and `account discard` gets 503.
- **Cost.** The outdated copy serves reads until the device returns. A slow device that answers each read within a second still holds the step.
- **Test.** `scenarios/stalled-read-of-handover-hides-notice` and `scenarios/stalled-read-of-late-merge-hides-notice`.
