# A second header with other names was imported as data

- **Found by** an independent test of a fix.
- **Symptom.** `id,handle` below `account,id` swapped the handles and ids of the later rows.
- **Cause.** [The check](later-header-swaps-ids-or-columns.md) needed every name of the first header.
- **Fix.** A row is also refused if it names the required columns by any synonym, and one name is outside the columns of handles. That rule let users stop an import, and [was replaced](user-row-looks-like-second-header.md).
- **Cost.** A lookup for each other field that starts with a letter; not measured.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`.
