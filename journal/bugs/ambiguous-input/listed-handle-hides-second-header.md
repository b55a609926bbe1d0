# One listed user hid a second header

- **Found by** an independent test of [the rules for second headers](user-row-looks-like-second-header.md).
- **Symptom.** With a user named `source`, `target,source` was a follow, and the later ones were reversed.
- **Cause.** The check needed both accounts to be unlisted.
- **Fix.** One suffices.
- **Cost.** Every handle is compared with the column names once; not measured.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`.
