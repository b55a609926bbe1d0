# A late tail's operator blocks were dropped

- **Found by** two independent tests of dc4c931b.
- **Symptom.** After an accepted loss, a block by the operator was neither in force nor in the quarantine when its record returned. A loss on the first shard also overwrote the intact lists of the others.
- **Cause.** `HandleLateRecord` skipped records without an account, and the quarantine has entries only for accounts.
- **Fix.** Each difference from the present list is an entry in the quarantine of that sender. After a loss, each block or unblocking writes a decided entry, so no late list reverts it.
  The blocks that only another shard has enter the quarantine before its copy is overwritten.
- **Considered.** A union of the lists would block a sender again with each copy of the tail. One entry for the whole list could not keep the choices since the loss.
- **Cost.** The API's quarantine has the field `operator_blocked`. No record changes. Of two losses whose tails are merged in one run, only the later list counts.
- **Test.** `meshtest.TestLateOperatorBlocksWaitInTheQuarantineAndRevertNoLaterChoice` and `TestLossOfTheFirstShardKeepsTheOperatorBlocksOfAnother` fail without the fix.
  They replace the expected failure `TestLateTailDropsTheOperatorsBlocks`.
