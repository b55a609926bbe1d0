# Foreign delimiters became part of handles

- **Found by** an independent test of the clients and connectors.
- **Symptom.** With `follower,followee;;` or apostrophes as quotation marks, the import succeeded with handles such as `bob;;`.
- **Cause.** Column names lose their punctuation before they are compared, and values do not.
- **Fix.** A known column whose name starts or ends with a separator or an apostrophe is refused.
- **Cost.** Such a header above clean rows is refused too. A file without a header has no such sign.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`.
