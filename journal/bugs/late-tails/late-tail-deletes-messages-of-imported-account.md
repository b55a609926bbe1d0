# A late tail deleted the messages that an imported account had received since the loss

- **Found by** an independent test of the late tail fixes.
- **Symptom.** A delivered, unread message was gone after the tail, and the old tokens got 410 even without a cursor.
- **Cause.** A regression from [merging an import's settings](late-import-lacks-tokens-with-current-keys.md). The tail's tokens had acknowledged stamps of a higher move counter, which are above every event since the loss. The settings were then restored a second time, which revoked each token in turn, and each revocation freed events through the other token's stamp.
- **Fix.** An acknowledgement that passes the loss is not restored. A merged tail is not restored a second time, and the merge revokes tokens only after it has added those of the tail.
- **Cost.** Such a device can be shown a late message again, behind the `data_loss` event, if another device had not acknowledged it.
- **Test.** `meshtest.TestLateAcknowledgementCoversNoMessageSinceTheLoss`.
