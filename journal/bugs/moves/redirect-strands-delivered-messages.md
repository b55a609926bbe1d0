# A redirect stranded delivered messages

- **Found by** an independent test.
- **Symptom.** `export --redirect` while the first destination was down made two homes. Messages that the first had confirmed never reached the second.
- **Cause.** A trace that reached no relay counted as proof that the export was not imported. It also misses an account that was imported and exported again.
- **Fix.** The old home asks the first destination over a link, with a request that the account's key signs. That relay checks all shards under the mutex of imports, commits a record that bars the export, and answers. Without that answer the redirect is refused unless it has `--force`.
- **Why silence cannot be enough.** The old home sees the same if the ID was mistyped, and if the destination imported the file in a partition and then died. Redeeming each import at the old home would tell them apart, but would make an import fail once the old machine is off, which is the commoner case.
- **Cost.** A mistyped ID, an account that is not enrolled, and a destination that shares no peer with the old home need `--force`, after a wait of up to 10 s. Finishing the move and exporting from there is safe without one. One record kind and one link protocol are new. Two tests of mistyped IDs now pass `--force`; one first expects the refusal.
- **Test.** `meshtest.TestRedirectIsRefusedWhileTheDestinationThatImportedIsDown`, `TestRedirectedExportCannotBeImported`, `TestRedirectIsRefusedAfterTheAccountHasLeftItsDestination`.
