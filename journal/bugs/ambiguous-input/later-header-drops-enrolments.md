# A second header dropped the enrolments below it

- **Found by** an independent test of [the rules for second headers](user-row-looks-like-second-header.md).
- **Symptom.** Records below `enrolment,account` were skipped with a warning.
- **Cause.** Enrolments had no check.
- **Fix.** A row whose account is not in the graph is refused if it names the required columns.
- **Cost.** None known.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`.
