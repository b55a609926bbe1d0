# Other accounts' unread mail deleted a history

- **Found by** an independent check of dc4c931b.
- **Symptom.** A stranger's 20 MB to 256 accounts deleted half of an uninvolved account's history, with 67 GiB free. Deliveries that a restart had revived did the same.
- **Cause.** Histories got only what the mail's charges left, and were evicted down to that.
- **Fix.** [History is confirmed data](../../history-is-confirmed-data.md): it has a budget of its own, and nothing evicts it.
- **Cost.** An account whose history and mailbox are both full gets no more mail.
- **Test.** `delivery.TestUnreadMailAndHistoryHaveSeparateBudgets` and `TestFullHistoryKeepsEventsInTheMailboxUntilItHasSpace`, which fail without the fix.
