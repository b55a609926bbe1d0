# A command exited with 0 when its token could not be written

- **Found by** an independent test of dc4c931b.
- **Symptom.** With standard output on a full disk, `signup`, `account create` and `device create` wrote nothing and reported success. The token is shown only once.
- **Cause.** `cli.PrintResult` ignored the errors of every text result.
- **Fix.** It writes through one buffer, and returns the error of its flush.
- **Test.** `cli.TestResultThatCannotBeWrittenFailsItsCommand`, which fails without the fix.
