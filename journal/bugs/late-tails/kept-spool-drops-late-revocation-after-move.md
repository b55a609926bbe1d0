# A kept spool left a revoked token valid at the new home

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** A revocation in a second loss's tail did not follow its account, if the first tail had a move.
- **Cause.** As for [messages](kept-spool-drops-late-message-after-move.md), the kept tail's export seemed to include the revocation.
- **Fix.** The spool is emptied after its merge again. The cost is that [a restart drops waiting tokens](restart-before-last-answer-drops-tokens.md).
- **Test.** `scenarios/kept-spool-drops-late-revocation-after-move`.
