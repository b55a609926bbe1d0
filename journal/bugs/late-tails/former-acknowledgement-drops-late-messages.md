# A former creation's acknowledgement dropped the next one's late messages

- **Found by** an independent test of 91a5c298.
- **Symptom.** An account was deleted, created on another relay, and moved to its first home, which lost those records. Its imported message came back neither in the mailbox nor in the quarantine.
- **Cause.** Acknowledgements were kept by incarnation alone, and both creations had the same one.
- **Fix.** An acknowledgement covers only records that precede it. That alone failed: the message was merged, but readers skipped it, because their cursors began at the former creation's stamps.
  After a replacement no cursor counts as having read a late message.
- **Cost.** A message that one lost branch acknowledged and a later one copied counts as unread, as it is in that branch. After a further loss, a replaced account can see a late message that it has read again.
- **Test.** `delivery.TestAcknowledgementOfAFormerCreationCoversNoLateMessageOfTheNext` fails without the fix.
