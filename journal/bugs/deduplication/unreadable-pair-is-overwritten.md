# A failed read of an archived pair was ignored

- **Found by** a review of dc4c931b. It was not shown on real processes.
- **Symptom.** An import or a late tail appended a record about a pair whose archived state it could not read. That record hides the state, which permits a duplicate.
- **Cause.** `RequirePair` assumed that a failed read had stopped the relay. A page that does not decode stops nothing, and otherwise the record could still be synced before the exit. The merge of a late message ignored an error in the same way.
- **Fix.** After such an error the engine appends nothing more and confirms nothing, and its node ends.
- **Cost.** One comparison for each record.
- **Test.** `delivery.TestUnreadablePairStopsTheEngineBeforeARecordHidesIt`. It fails if `RequirePair` ignores the error again.
