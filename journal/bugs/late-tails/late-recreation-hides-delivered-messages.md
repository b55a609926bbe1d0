# A late tail with a recreation hid the messages that were delivered since the loss

- **Found by** an independent check of a client record. The second cause was found in review.
- **Symptom.** Delivered, unacknowledged messages were in no read after the late tail.
- **Cause.** To change the lineage, the relay strands those messages, purges the mailbox and adds them again behind a `data_loss` event. A cursor that passed it covered their old stamps, which are of the same incarnation, so they counted as read. One that had waited for the relay was dropped instead, as a duplicate of its own arrival mark.
- **Fix.** No cursor covers a message that the account's own `data_loss` event follows in one incarnation. An arrival mark does not bar a message that this log accepted after the loss.
- **Cost.** A client that had read such a message without acknowledging it sees it again, after its cursor of the earlier lineage gets 410.
- **Test.** `meshtest.TestLateRecreationHidesNoMessageSinceTheLoss`.
