# A later header became a follow

- **Found by** an independent test of the clients and connectors.
- **Symptom.** In concatenated or sorted files, a header was imported as two accounts, and its column order was ignored.
- **Cause.** Only an exact repetition of the first header was recognized.
- **Fix.** A follow between two unlisted accounts that are named like the two columns stops the import.
- **Cost.** Real accounts such as `from` and `to` must be listed in the accounts file if one follows the other. Each unlisted handle is compared with the column names once; not measured.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`.
