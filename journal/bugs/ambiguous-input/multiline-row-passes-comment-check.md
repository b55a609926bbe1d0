# A row with a quotation mark passed the check for ambiguous comments

- **Found by** an independent test of [that check](extra-first-column-drops-rows.md).
- **Symptom.** An account lost its key without a warning.
- **Cause.** A line with an open or bare quotation mark has no fields, so it never counted as a row.
- **Fix.** Its separators are counted instead. The cost is as for that check.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`.
