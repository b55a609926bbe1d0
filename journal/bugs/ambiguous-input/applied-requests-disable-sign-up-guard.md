# Any revision bypassed the check for lost sign-ups

- **Found by** an independent test of the fix.
- **Symptom.** After an import without `--previous`, one applied request let the signer accept the loss of all sign-ups. So did a snapshot from an old backup.
- **Cause.** [The first fix](import-without-previous-removes-sign-ups.md) exempted revisions, as if each descended from the last signed snapshot.
- **Fix.** No snapshot is exempt. A revision keeps the IDs of removed accounts, so deliberate removals are counted instead.
- **Test.** `importer.TestImportWithoutThePreviousSnapshotRemovesNoSignUpUnasked`, extended. It fails without the fix.
