# A stored cursor skipped the messages of an account that was created again

- **Found by** an independent test of clients' records.
- **Symptom.** A recipient stored its cursor after 5 messages, was created again on another relay, and received 8. Resuming from the cursor gave the last 3, and the acknowledgement deleted the other 5.
- **Cause.** A cursor had an account and a stamp, but no lineage, and stamps start anew with each lineage.
- **Fix.** Cursors of version 2 name the lineage, and another lineage's gets `cursor_expired`. New stamps have counters above 2^34, so a stored cursor of version 1 works unless it would skip such an event.
- **Cost and limits.** Larger cursors, and up to 4 bytes for each sequence number in records and packets. Events that 748df51 wrote after a creation have low counters, so an older cursor of version 1 can still skip those.
- **Test.** `meshtest.TestStoredCursorSkipsNoMessageOfARecreatedAccount`, which fails at 748df51, and `TestCursorOfAnotherLineageSkipsNothing`.
