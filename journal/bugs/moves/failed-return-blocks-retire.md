# A failed import at a former home blocked `retire` and kept its data

- **Found by** an independent test of the operator's tools.
- **Symptom.** `retire` got 404 and `account discard --force` 409, also after a restart.
- **Cause.** The import replaced the exported copy in the log, but not in `accounts.db`. A start then took the partial import for one whose keys were stored.
- **Fix.** The failure reconciles `accounts.db`, and a start ignores an entry that is older than the import. A log that has had a data loss [since the import began](data-loss-keeps-aborted-import.md) keeps that entry after a crash, since it may be the last copy of the key; the cost there is an `account delete`.
- **Test.** `meshtest.TestFailedReturnLeavesNoDataThatBlocksARetirement`.
