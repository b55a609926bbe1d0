# A Follower that had returned only checkpoints ended with `cursor_expired`

- **Found by** an independent test of [the fix for the initial cursor](initial-cursor-expires-follower.md).
- **Symptom.** `inbox --follow` on an account that only sent ended at a reconnection, after another reader acknowledged with its token.
- **Cause.** A `delivered` event that the `Follower` had requested for itself counted as one that the caller had seen.
- **Fix.** It counts as the checkpoint that the caller gets.
- **Cost.** None.
- **Test.** `meshtest.TestFollowerOfASenderOutlastsTheAcknowledgementOfOutcomes`, which fails without the fix.
