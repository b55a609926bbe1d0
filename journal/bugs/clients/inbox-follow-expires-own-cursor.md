# `inbox --follow --ack` expired its own cursor

- **Found by** an independent check of dc4c931b.
- **Symptom.** If the account's last action was a send, the command exited with 410 at its move. The cursor that `--json` printed at the end got 410 too.
- **Cause.** It acknowledged checkpoints, but kept the cursor of the last printed event.
- **Fix.** One cursor advances wherever the command acknowledges, and serves both uses.
- **Cost.** None.
- **Test.** `TestInboxFollowsAMoveAfterAcknowledgingACheckpoint`, which fails without the fix.
