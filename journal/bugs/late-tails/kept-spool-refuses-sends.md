# A kept spool made a relay that was short of space refuse every send

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** Sends got 429 while a merged spool of 21 MiB took the free space below `min_free_bytes`.
- **Cause.** The spool was kept while an answer was missing, whatever the free space, and its release needed room in the log.
- **Fix.** The spool is emptied after its merge again. The cost is that [a restart drops waiting tokens](restart-before-last-answer-drops-tokens.md).
- **Test.** `meshtest.TestKeptSpoolGivesWayToSends`.
