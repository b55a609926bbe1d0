# A data loss lowered an account's move counter

- **Found by** an independent test of the operator's tools.
- **Symptom.** Every message to an earlier correspondent failed as `forgotten`, and the stored cursor got 410.
- **Cause.** The generation rises by the calendar, but the move counter returned to the backup's, so all new sequence numbers were below the recipients' watermarks.
- **Fix.** An account that has had a data loss rewinds such a watermark, as one with a rotated key does. A cursor under a lost move counter resumes at the `data_loss` event.
- **Cost.** One round trip for each such pair. That cursor can be shown late messages that it had read.
- **Test.** `meshtest.TestAccountWhoseMovesWereLostKeepsItsCursorAndCorrespondents`.
