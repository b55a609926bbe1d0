# Deleting a failed import left the account without a home

- **Found by** an independent test of the operator's commands.
- **Symptom.** After `account delete` of a partly imported account, the relay refused the complete file, and told the old home that it had imported it.
- **Cause.** The deletion recorded a discard under the export's move counter, which had never been served.
- **Fix.** `discardAccount` leaves an unfinished import in its phase, without keys or data. Lowering the counter instead was rejected: a keys backup with the export's counter would then activate an empty account.
- **Cost.** None.
- **Test.** `meshtest.TestDeletionAfterAFailedReturnLeavesTheExportUsable`.
