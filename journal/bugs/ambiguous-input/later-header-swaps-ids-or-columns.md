# A second header was still imported as data

- **Found by** an independent test of a fix.
- **Symptom.** In the accounts file it swapped handles and ids, and among follows with three columns it made accounts of dates.
- **Cause.** [The first fix](later-header-becomes-follow.md) saw only a follow's two handles.
- **Fix.** In every table, a row that has all the header's names in any order is refused, unless it repeats the header exactly. That rule let users stop an import, and [was replaced](user-row-looks-like-second-header.md).
- **Cost.** A few comparisons for each row; not measured. Real accounts with exactly those names need other column names.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`.
