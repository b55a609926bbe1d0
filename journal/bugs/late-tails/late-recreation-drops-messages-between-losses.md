# A late tail with a recreation deleted the messages that were delivered between two losses

- **Found by** a review of the fix for [hidden messages](late-recreation-hides-delivered-messages.md).
- **Symptom.** A delivered, unacknowledged message left the mailbox when the first loss's tail turned up after a second loss.
- **Cause.** Before the purge, the relay kept only what followed the account's latest `data_loss` event. That event is also too late if no operator had accepted the loss, and a tail's deletion or move used the same bound.
- **Fix.** In all three, the relay also keeps the messages, sends and blocks of every log generation above the one that wrote the tail's record. A kept message that returns to the same log gets a new stamp, because the second loss has marked its own as absorbed.
- **Cost.** A client that had read such a message without acknowledging it sees it again.
- **Test.** `scenarios/late-recreation-drops-messages-between-losses`.
