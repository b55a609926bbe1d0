# A kept spool dropped the late messages of a second loss

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** A first tail had a move. The account returned, received a message that a second loss took, and moved again. The message never reached its new home.
- **Cause.** The kept first tail shared a summary with the second, so its export seemed to include the second tail's records.
- **Fix.** The spool is emptied after its merge again. The cost is that [a restart drops waiting tokens](restart-before-last-answer-drops-tokens.md).
- **Test.** `scenarios/kept-spool-drops-late-message-after-move`.
