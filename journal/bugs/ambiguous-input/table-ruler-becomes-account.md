# A table's ruler was imported as an account

- **Found by** an independent test of the importers, as a lead.
- **Symptom.** The output of sqlcmd or `sqlite3 -column`, or a Markdown table, added accounts such as `--------`, with no warning.
- **Cause.** Every row below the header was data.
- **Fix.** A row of only hyphens, equals signs, box-drawing characters, colons and plus signs that is the first below a header stops the import. Skipping it could drop a real account.
- **Cost.** A first row of such handles must be quoted.
- **Failed attempt.** The first fix compared line numbers. An independent test defeated it with a blank line, and with a repeated header.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`, which fails without the fix.
