# Another home's export was imported as a cancellation

- **Found by** an independent test of the account fixes.
- **Symptom.** The import reported success and ignored the file, so its mailbox was lost. It was a regression of the cancellation in place.
- **Cause.** After a forced redirect, two exports can share lineage, move counter and destination.
- **Fix.** The header of an export to its own relay says so, and only that file cancels in place.
- **Cost.** Such a file of an earlier version is [refused](../upgrades/upgrade-cancellation-file-purges-account.md).
- **Test.** `meshtest.TestReturningExportIsNotTakenForACancellation`.
