# A late tail gave the next owner the messages and tokens of a creation that had moved away

- **Found by** an independent test of 2edab1ba, in two scripts.
- **Symptom.** The lost records moved an account away and created it again for another owner. That owner read the first one's message, or `reissue --all` issued a token for the first one's device.
- **Cause.** Only a deletion in this log, or a marker that the loss had taken, separated two creations.
- **Fix.** The last record of any lineage that has a successor separates them, whether that is a deletion or a move. See [the random test](../../owners-in-late-tails.md) for the rest.
- **Cost.** Those messages wait in the quarantine, although they have also moved with their account.
- **Test.** `meshtest.TestCreationThatMovedAwayInTheTailLeavesNothingToTheNext` and `delivery.TestLateTailsMixNoOwners` fail without the fix.
