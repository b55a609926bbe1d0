# retire omitted an account whose record was damaged

- **Found by** an independent test of the operator's tools.
- **Symptom.** After one flipped bit in `accounts.db`, a running relay listed no account, and `retire` called it safe to delete.
- **Cause.** The list came from a new reading of the file, which takes a damaged last frame for a torn append, and a missing file for an empty one.
- **Fix.** A running relay reads its open file, and fails if the valid frames end before those that it has synced. A restart restores the record from the log.
- **Cost.** After such damage, `account list` and `retire` fail until the relay restarts.
- **Test.** `meshtest.TestRetirementOmitsNoAccountWithADamagedEntry`, which fails without the fix.
