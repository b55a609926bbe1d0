# A changes file with a misnamed column removed an account

- **Found by** an independent check of dc4c931b.
- **Symptom.** Under the header `action,account,target`, the row `remove,alice,bob` removed alice, also with `--strict`.
- **Cause.** The unknown column was ignored with a warning, so the row had no value.
- **Fix.** A file that lacks `value` and has an unknown column is refused. One with only two columns still works.
- **Test.** `importer.TestChangeFileWithAnUnknownThirdColumnChangesNothing`, which fails without the fix.
