# The importer skipped a row whose extra first column starts with `#`

- **Found by** an independent test of the clients and importers.
- **Symptom.** An account with the display name "#1 fan" lost its key without a warning.
- **Cause.** The check for ambiguous comments assumed that the first field is a handle.
- **Fix.** Where it is not, a comment that is also a whole row stops the import. The cost is that a real comment of that shape must be deleted.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`.
