# An earlier lineage's data loss broke cursors

- **Found by** an independent test of the fixes of superseded homes.
- **Symptom.** For an account that was created again and moved back, no cursor advanced and no acknowledgement counted.
- **Cause.** The relay still held the earlier lineage's range of lost move counters.
- **Fix.** An import or a new creation clears it.
- **Cost.** An import or a creation on a former home also resets that state in the log. Not measured.
- **Test.** `meshtest.TestDataLossOfAnEarlierLineageDoesNotAffectCursors`.
