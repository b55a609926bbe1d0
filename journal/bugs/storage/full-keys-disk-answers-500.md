# A full keys disk gave 500, and left an import's data in the log

- **Found by** an independent test of the operator's commands.
- **Symptom.** `account import`, `create`, `rotate-key` and `delete` answered "internal error". The import's pieces stayed in the log.
- **Cause.** The API hides errors that are not refusals, and an import was purged only after a failure of a piece.
- **Fix.** A failed write of the account store is a 503 with its cause. An import that ends without its activation is purged.
- **Cost.** None. A refused deletion has already taken effect in the log, and its repetition erases the keys.
- **Test.** `scenarios/full-keys-disk-answers-500`.
