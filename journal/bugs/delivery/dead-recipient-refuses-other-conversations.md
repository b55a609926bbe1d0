# One dead recipient caused refusals in its sender's other conversations

- **Found by** an independent test of delivery.
- **Symptom.** After a sender's messages for a stopped relay had filled its share, its send to a running relay got 429, also once they had failed.
- **Cause.** Pending and failed messages for all recipients counted towards one share.
- **Fix.** A sender whose share is full has a second one, of which each recipient gets a small part. A limit for each recipient within the one share was rejected: a share shrinks when other accounts fill theirs, so the backlog would exceed it later. Dropping failed messages would break retries. One account can now hold three quarters of the shared storage instead of half. A send to each of thousands of dead recipients still fills both shares, because no relay can tell a dead recipient before it has tried.
- **Cost.** One account can leave the others a quarter of the shared storage instead of half. The time of the additional accounting was not measured.
- **Test.** `meshtest/storage.TestDeadRecipientLeavesItsSendersTheirOtherConversations`, whose script failed at 748df51. `TestDeadRecipientsRefuseNoOtherConversation` adds more senders, 20 recipients and a restart.
