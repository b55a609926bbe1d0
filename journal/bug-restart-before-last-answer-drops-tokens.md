# A restart dropped the tokens of a tail that was waiting for an answer

- **Found by** an independent test of the fixes for [late tails](late-settings.md).
- **Symptom.** The primary's tail was merged, the relay restarted, and the other replica returned. The tail's tokens stayed invalid. So did those that waited for an earlier loss's tail.
- **Cause.** The spool was emptied after the merge, and what the tail said about tokens was only in memory.
- **Fix.** The spool names the source of each whole copy, and is kept while a lost run lacks an answer. A start previews it again, and skips the records before its mark of the merge. Completeness is derived from the membership in each process, so a further loss voids it.
- **Cost.** The spool stays on disk for up to 7 days after the fetch or a start. One above 256 MiB is not kept, so that it cannot fill the disk. Beyond either bound, a restart still drops the waiting tokens.
- **Test.** `scenarios/restart-before-last-answer-drops-tokens`, `scenarios/restart-between-tails-drops-token`.
