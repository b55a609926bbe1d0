# A redirect during a long import called the relay down

- **Found by** an independent test of [the fix for long imports](large-import-always-times-out.md).
- **Symptom.** The refusal said "it is down, or no peer of this relay has a link to it", and offered `--force`, which would have given the account two homes.
- **Cause.** The destination waited 15 s for the import and then sent no answer. It handles one request at a time, so meanwhile it answered for no other account either.
- **Fix.** It answers at once that a transfer is in progress. The old home repeats its request for 10 s, and then names that cause.
- **Cost.** A new kind of answer, which an old home of an earlier version ignores.
- **Test.** `meshtest.TestStalledImportRefusesOnlyTheRedirectOfItsOwnAccount`, which fails without the fix.
