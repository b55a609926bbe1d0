# A dead recipient filled its sender's second share once others had shrunk it

- **Found by** an independent test of the fix for [dead recipients](dead-recipient-refuses-other-conversations.md).
- **Symptom.** Nine accounts of one relay wrote to one dead account. The first three then got 429 for a live one.
- **Cause.** The dead pair's small part of the second share was counted in bytes, and each later sender halved the allowance that it was compared with.
- **Fix.** A charge also counts as a fraction of the allowance at its admission, and a send is judged by the smaller of the two measures.
- **Cost.** An early sender can hold more bytes than its present allowance, and each pair in a second share takes 8 more bytes of memory.
- **Test.** `meshtest/storage.TestDeadRecipientLeavesItsSendersTheirOtherConversations`, which fails without the fix. `TestDeadRecipientsRefuseNoOtherConversation` now has nine senders.
