# A moved account's delivered messages ended as `forgotten`

- **Found by** an independent test of dc4c931b.
- **Symptom.** After an accepted loss and a move, 230 of 300 delivered messages ended as `failed`, although the tail had their receipts.
- **Cause.** The former home forwarded the tail in requests of 24 KiB, so a send arrived round trips before its receipt. Its settlement began at once, and the recipient, whose floor had passed it, answered first.
  A rebalance takes the same path, and a local merge has the same gap between two of its steps.
- **Fix.** The preview notes each receipt, and the merge takes it directly after its send. No request ends between the two. A new home of an earlier release needs no change.
- **Considered.** Letting a receipt replace `forgotten` would change a final outcome, on which a client may have acted.
- **Cost.** One more small record for each forwarded send, and a map entry of 32 bytes for each late receipt.
- **Test.** `meshtest.TestMovedAccountSettlesLateSendsByTheirReceipts` fails without the fix.
