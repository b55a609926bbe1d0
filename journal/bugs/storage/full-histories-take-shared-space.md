# Full histories took the shared space of all mailboxes

- **Found by** the author of the histories' budget, and an independent tester. No release had it.
- **Symptom.** After 12 accounts had filled their histories and mailboxes, another could hold 5 unread messages of 2 KB. When ten such accounts each deleted one short conversation, the log filled, and all mail stopped.
- **Cause.** A share is half of what is free, which relies on acknowledgements to return space; these return none. A deletion copies the mailbox into the history, and could take half of the capacity beside the mail's half.
- **Fix.** Beyond what its history has space for, an account uses only the first half of the shared part. What histories hold beyond their budget is taken from the mail's limit, and deletions may exceed it by half at most.
- **Cost.** Such an account's mailbox is full sooner, and the deletion of one conversation gets 429 sooner. That of all conversations never does.
- **Test.** `delivery.TestFullHistoriesLeaveSharedSpaceToOtherAccounts`, which fails without the fix.
