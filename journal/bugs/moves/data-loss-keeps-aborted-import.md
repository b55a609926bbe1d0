# After a data loss, an old entry of `accounts.db` kept an aborted import

- **Found by** a review of the fix for [a failed return](failed-return-blocks-retire.md).
- **Symptom.** A former home that had once had a data loss was killed during an import. The partial data stayed, and `retire` got 404.
- **Cause.** Any earlier loss made a start keep the old entry's key and the partial import, in case a late tail held the import's end.
- **Fix.** That applies only to an import that began before the latest loss.
- **Open.** For such an import, the log is the same whether it was aborted or its end was lost, and in the second case the entry can be the last copy of the key. So it stays, unserved, until `account delete`.
- **Cost.** None known.
- **Test.** `meshtest.TestFailedReturnLeavesNoDataThatBlocksARetirement`; `meshtest.TestFailedReturnLeavesNoDataThatBlocksARetirement`, an expected failure.
