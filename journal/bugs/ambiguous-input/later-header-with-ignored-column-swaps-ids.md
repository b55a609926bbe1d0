# A second header with an ignored column gave wrong ids

- **Found by** an independent test of [the rules for second headers](user-row-looks-like-second-header.md).
- **Symptom.** `account,name,id` below `account,id,name` made ids of display names.
- **Cause.** The check needed column names as both the handle and the id.
- **Fix.** An unpublished row with all the first header's names is refused too, if the file has ids.
- **Cost.** None known.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`.
