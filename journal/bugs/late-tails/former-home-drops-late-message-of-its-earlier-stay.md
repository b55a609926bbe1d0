# A home dropped a late message that it had received in an earlier stay

- **Found by** an independent test of 35f698c4. dc4c931b has it too.
- **Symptom.** An account moved from one relay to another and back. The first lost its log, and the account moved to the second again. One late message of its earlier stay there never arrived, and nothing reported that.
- **Cause.** A purge leaves the pairs. The target took its pair's `delivered` as proof that the mailbox had the message.
- **Fix.** For an account with a data loss, a transfer relies only on the merged stamps and the marks of arrivals since the loss, which move with the mailbox.
- **Cost.** A late message that neither of them names can be repeated, after `data_loss` and marked `recovered`.
- **Not examined.** After a forced redirect the pair is still trusted, since the export's messages have no merged stamps.
- **Test.** `delivery.TestTransferAddsAMessageThatItsTargetReceivedInAnEarlierStay` fails without the fix.
