# A kept spool deleted a served account after a second loss

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** A deletion was lost, the operator kept the account with `rotate-key`, and the tail was merged while a relay was silent. A second loss's tail then deleted the account.
- **Cause.** A start previewed the kept spool again, and its deletion was ranked only against commands since the latest loss.
- **Fix.** The spool is emptied after its merge again. The cost is that [a restart drops waiting tokens](restart-before-last-answer-drops-tokens.md).
- **Test.** `scenarios/kept-spool-deletes-account-after-second-loss`.
