# A forced redirect gave a false "no" in three more ways

- **Found by** a developer, from a comparison of the promises with those of 748df51. The documents had narrowed `no` from the message to one send of it.
- **Symptom.** An account moved, its new home was lost, and the move was cancelled by force. A message that had been read was then reported as `no`.

| Cause | Fix |
|---|---|
| The lost home had received it, and the old home took its own records for complete. | A forced redirect gives the account a gap, as a data loss does. So does the reclaim of a superseded one. |
| The lost home had delivered a retry, and the recipient answered only about the first send. | A send is not called barred while a retry of it is remembered. Once that is released, the floor has passed the send too. |
| It had failed with `no` before that retry. Its status kept that, and a cancelled second retry repeated it. | The status becomes `unknown`. A retry that may repeat a lost send needs the recipient's answer for a `no`, after a data loss too. |

- **Cost.** For messages from before the next epoch, such an account answers `forgotten` instead of `no` or `blocked`, even if the export was never imported.
- **Promise.** `no` covers the message again. Only a `retry` with a later `deadline` can deliver it, which 748df51 allowed as well.
- **Limit.** A first destination that keeps running unseen into later epochs needed [another fix](hidden-home-of-later-epoch-gives-false-no.md).
- **Test.** In the table's order, `meshtest/timing.TestForcedRedirectOfRecipientDeniesNothingThatTheFirstDestinationReceived`, `meshtest/timing.TestOldHomeDoesNotSettleAsNoWhatItsSuccessorRetried` and `meshtest/timing.TestOldHomeWithdrawsADenialThatItsSuccessorMayHaveRetried`. For a reclaim, `meshtest/timing.TestReclaimingHomeDeniesNothingThatTheOtherHomeReceived`, which fails without this fix even in one epoch.
