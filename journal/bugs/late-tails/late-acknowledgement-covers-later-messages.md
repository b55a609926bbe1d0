# A restored acknowledgement covered messages that arrived after the loss

- **Found by** an independent test of the late tail fixes.
- **Symptom.** One of two devices never saw a delivered message, and got 410 without a cursor.
- **Cause.** The account had moved away and back in the lost records, so its acknowledged stamps were above every event since the loss.
- **Fix.** A token keeps its present acknowledgement if that of the tail passes the loss.
- **Cost.** See [the regression with the same cause](late-tail-deletes-messages-of-imported-account.md).
- **Test.** `meshtest.TestLateAcknowledgementCoversNoMessageSinceTheLoss`.
