# Accepting the loss of a witness also gave up a live primary

- **Found by** an independent test of the operator's tools.
- **Symptom.** A restore waited only for a departed witness. After `accept-data-loss` the primary restarted during the transfer, and the relay started from a shorter copy, without a confirmed token and block.
- **Cause.** The override was one flag for the rest of the recovery, so it also ended every later wait.
- **Fix.** The recovery records the farthest position that it could have restored since the command, and waits while it cannot reach that. Repeating the command resets the position. A membership that is learned after the command gets its own discovery timeout. The cost is a second command if that replica never returns.
- **Test.** `scenarios/accepted-witness-loss-skips-live-primary`.
