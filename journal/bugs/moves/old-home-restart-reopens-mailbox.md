# A restart of the old home reopened the mailbox

- **Found by** an independent test of the fixes of superseded homes.
- **Symptom.** After a finished move, it reported a delivered message as failed, and served the exported mailbox, also to a token that the new home had revoked.
- **Cause.** The new home's answer was not stored, a start gave expired notices before any probe could return, and no probe followed a notice.
- **Fix.** The old home probes from the export on, and logs the answer, which ends the reads. After a start it probes for 4 s first, and repeats no notice. Reads end `retention` after the last notice in any case.
- **Cost.** A probe every 1 to 5 s for each exported account with a pending send. An old home that has never reached the new one still serves those reads.
- **Test.** `meshtest.TestRestartOfAFormerHomeDoesNotReopenTheMailbox`.
