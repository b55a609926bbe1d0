# A restart between the tails of two losses drops a token

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** The second loss's tail is merged, the relay restarts, and the first loss's tail returns. A token that waited for it stays invalid.
- **Cause.** The spool is emptied after the merge, and the waiting token is only in memory.
- **Failed attempt.** [Keeping the spool](restart-before-last-answer-drops-tokens.md) passed the script, but lost an account and messages after a second loss, and was undone.
- **Open.** The operator issues a new token.
- **Test.** `scenarios/restart-between-tails-drops-token`, an expected failure.
