# Two quotation marks in an unquoted TSV hid the rows between them

- **Found by** an independent test of the clients and importers.
- **Symptom.** Those accounts lost their keys without a warning.
- **Cause.** The lines were joined into one quoted field, which is also a valid reading.
- **Fix.** With tabs or vertical bars and an unquoted handle, the import stops if each joined line is a whole row. Files with commas or semicolons are exempt: free text there is always quoted, and a biography with a comma in each line would stop publishing. The cost is a refusal of a quoted TSV with such a field, until its handles are quoted.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`.
