# A lost import over another creation's export stayed retired

- **Found by** an independent random test on processes, [repeated at 7f7df930](../../owners-in-late-tails.md#random-runs-on-processes).
- **Symptom.** The log had the undiscarded export of one creation, and the keys directory the import of the next. The account stayed `retired`, also after the tail had returned.
- **Cause.** Another creation's key continued the log's copy, which is right only for one that is served.
- **Fix.** The start that accepts the loss withholds that copy's messages and discards it, as the lost import had done. The listed creation then begins as after any move.
- **On the way.** The import's tokens were still omitted. A creation began at its first record with a key, which an import writes last. It now begins at its first home record.
- **Cost.** The former creation's unread messages wait in the quarantine, although its export has them too.
- **Test.** `meshtest.TestLostImportOverAnotherCreationsExportIsServed` was an expected failure.
