# A second tail carried a former owner's message and token to the next

- **Found by** an independent test of f376e1d7.
- **Symptom.** A relay merged a tail, and lost its log again. Two accounts that had left were created there for other owners. The second tail gave one the former owner's message, and the other a token for the former owner's device.
- **Cause.** A late pending transfer skipped every test of its creation. And a creation's marker counted only if the tail named an earlier lineage.
- **Fix.** Transfers pass the same test as events. Whatever precedes the marker of a creation that the tails lack is withheld.
- **Cost.** Such a message is listed although it may have reached its owner.
- **Test.** `delivery.TestLatePendingTransferDoesNotReachTheNextCreation` fails without the fix. The token's case was checked only on real processes.
