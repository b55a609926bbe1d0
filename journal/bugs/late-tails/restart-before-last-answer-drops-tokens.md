# A restart drops the tokens of a tail that is waiting for an answer

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** The primary's tail is merged, the relay restarts, and the other replica returns. The tail's tokens stay invalid.
- **Cause.** The spool is emptied after the merge, and what the tail says about tokens is only in memory.
- **Failed attempt.** The spool was kept while a lost run lacked an answer, and a start previewed it again. Both scripts passed, but the merged tail then shared a summary with a later loss's tail. That [deleted an account](kept-spool-deletes-account-after-second-loss.md), and dropped [a message](kept-spool-drops-late-message-after-move.md) and [a revocation](kept-spool-drops-late-revocation-after-move.md). Its size also [refused sends](kept-spool-refuses-sends.md). It was undone, because the operator can replace a token.
- **Open.** A fix must store the waiting tokens alone, without the tail's homes and messages.
- **Test.** `scenarios/restart-before-last-answer-drops-tokens`, an expected failure.
