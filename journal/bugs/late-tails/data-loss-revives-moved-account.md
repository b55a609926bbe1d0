# A former home served an account that had moved

- **Found by** an independent test of the operator's tools.
- **Symptom.** After `accept-data-loss`, or after a forced redirect, the losing home answered 200, and confirmed its other accounts' messages into a mailbox that nobody read.
- **Cause.** A higher move counter withdrew the account from the overlay only. The delivery engine never heard of it, and a late tail's export was ignored.
- **Fix.** The claim now marks the copy as superseded, in the log. Deleting it, or forwarding its mailbox unasked, was rejected: a hostile former home can make the same claim. So `rotate-key` undoes the mark, and the messages that only this copy has are handed over at `discard`, or at once if a data loss explains the claim.
- **Cost.** A former home that misuses the key now also stops reads and sends at the real home, until `rotate-key`. Until the relay sees the claim, which needs the real home to run, it still accepts local messages; they are handed over later.
- **Test.** `meshtest.TestRestoredFormerHomeTakesNoMessageForAMovedAccount`, `meshtest.TestSupersededHomeRedirectsClientsAndHandsOverItsMessagesAtTheDiscard`, `meshtest.TestRotatedKeyReclaimsASupersededAccount`, and `TestStaleCopyHandsOverOnlyWhatItHasReceivedSinceTheLoss`.
