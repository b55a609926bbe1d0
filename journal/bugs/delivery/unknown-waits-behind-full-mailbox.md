# `unknown` stayed unsettled behind a message that waited for a full mailbox

- **Found by** an independent test of the core, as a lead.
- **Symptom.** A message failed as `unknown` behind one with `auto_retry`. Both relays were up, but `settled` waited for the earlier message's outcome, which can take 7 days.
- **Cause.** A cancel request raises the watermark, which would bar the pending message too.
- **Fix.** Each "full" answer to the oldest pending message causes selective cancel requests for up to 256 later ones. The recipient commits a tombstone for each among the pair's accepted IDs, so no stored format changes. The sender cannot conclude "no" by itself: a copy in the early buffer would follow the pending message into the mailbox.
- **Cost and limits.** One more kind of request. A recipient of an earlier version counts it as malformed, and settlement then waits as before, as it does beyond 16,384 tombstones of one pair.
- **Test.** `meshtest/timing.TestUnknownOutcomeBehindAFullMailboxIsSettled`, which fails without the fix, and `TestTombstoneBarsOnlyItsMessage`.
