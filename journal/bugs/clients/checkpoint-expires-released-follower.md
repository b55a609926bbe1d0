# An early checkpoint ended a released Follower

- **Found by** an independent test of [the checkpoint after a second](../api/filtered-stream-holds-stranger-quota.md), which caused it.
- **Symptom.** A `Follower` of 748df51 that had had no event ended with `cursor_expired`, after another reader acknowledged with its token during a disconnection. Server-sent events had the same fault.
- **Cause.** One omitted event replaced its empty cursor, which cannot expire, by one that can.
- **Fix.** Until a subscription without a cursor has had an event, its checkpoints carry a marked cursor. If the same token has acknowledged and freed later events, the relay resumes after that acknowledgement. A dormant token still gets 410.
- **Cost.** One more character in such a cursor. A relay of an earlier version refuses it as invalid.
- **Test.** `meshtest.TestCheckpointExpiresOnlyAfterAMessage`, which fails without the fix.
- **Rejected.** Withholding these checkpoints from released clients, whose strangers would then exhaust their quota again.
