# Old cursor skips new mailbox

After the recovery of a lost key, a stored cursor skips new messages, and its acknowledgement deletes them.

- **Found by** an independent test.
- **Symptom.** A stored cursor silently skips the messages of an account that was created again on another relay. Trigger: the recipient reads 5 messages and stores its cursor. Its account is deleted and created again on another relay. It receives 8 messages, and then resumes from the stored cursor with its new token and acknowledges (rule 3 of clients.md). Expected: all 8 messages, or a 4xx after which a read without a cursor returns them. "A cursor never skips an event." Got: 200 with the last 3. The acknowledgement deletes the other 5, for which the sender has `delivered`. CONTROL=1 moves the account instead.
- **Cause**, from reading. a cursor has the account ID's prefix and a stamp, but no lineage (internal/delivery/mailbox/cursor.go:38), and stamps start anew. `parseCursor` (internal/delivery/events.go:63) refuses it only while it is ahead.
- **Fix.** Cursors of version 2 name the lineage, and another lineage's gets `cursor_expired`. New stamps have counters above 2^34, so a stored cursor of version 1 works unless it would skip such an event.
- **Cost and limits.** Larger cursors, and up to 4 bytes for each sequence number in records and packets.
- **Test.** `scenarios/old-cursor-skips-new-mailbox` and `TestCursorOfAnotherLineageSkipsNothing`.
