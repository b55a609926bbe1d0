# An unnamed column corrupted the handles of an accounts file

- **Found by** an independent test of the clients and connectors.
- **Symptom.** A file with the header `,account` or `account;;` gave accounts such as `0,alice`, with exit status 0.
- **Cause.** The tab is tried first, and a column's name is compared without punctuation, so the unsplit header matched.
- **Fix.** A single name that contains another separator is no header.
- **Cost.** An accounts file with such a header now gives other accounts than before, or an error. The import's speed was not measured.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`, which fails without the fix.
