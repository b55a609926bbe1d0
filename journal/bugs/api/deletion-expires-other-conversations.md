# Deleting one conversation expired the unread messages of others

- **Found by** an independent check of dc4c931b.
- **Symptom.** A message that was first acknowledged over `history_days` after the deletion of another conversation was never in the history.
- **Cause.** A deletion adds the mailbox's events to the history, so that none of its conversation is added later, and gave them its own date.
- **Fix.** They are added undated. Their acknowledgement restates their items with its date, and reads no chunk.
- **Rejected.** A tombstone for the conversation: a new kind of record, which dc4c931b could not import.
- **Cost.** No format changes. A relay of dc4c931b never expires an undated event or those after it, until it is upgraded.
- **Test.** `delivery.TestDeletionStartsNoExpiryOfOtherConversations`, which fails without the fix.
