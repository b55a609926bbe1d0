# Cancelling a move with a truncated file destroyed the account

Found by an independent test of the operator's tools.

- **Symptom.** The import failed, and the complete mailbox was gone.
- **Cause.** `BeginImport` purged the exported copy before the file was read.
- **Fix.** A relay that still holds the export validates the file, and activates the account in place with one record.
- **Cost.** None known.
- **Test.** `truncated-cancel-destroys-account` and `TestCancelledExportResumesMailboxAndPendingMessages`.
