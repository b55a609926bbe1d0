# A Go Follower gave no checkpoints for an account that it polled

- **Found by** a reading of the client, and reproduced on real relays.
- **Symptom.** With a type filter, the events of such an account were not freed until one passed it, so its mailbox could fill.
- **Cause.** [After 16 cancelled moves](../moves/cancelled-moves-exhaust-follower-streams.md) an account stays on polls, and only streams have checkpoints.
- **Fix.** A page whose cursor is past its last event yields a checkpoint. The cost is one more event for such a page.
- **Test.** `TestFollowerGivesCheckpointsForAPolledAccount`, which fails without the fix.
