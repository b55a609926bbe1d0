# A group's followers kept no reserve

- **Found by** an independent check of dc4c931b.
- **Symptom.** With 6,000 pending messages and both followers' disks filled by another program, every acknowledgement got 503.
- **Cause.** Only a leading engine passed the size of the due notices and acknowledgements to its log. The group's copy of the budget also lacked the single relay's rule that an acknowledgement need not leave space for notices which do not fit anyway.
- **Fix.** A follower's engine has the same state, so it sets the same reserve after each replay, and no frame changes. Both budgets now use `store.Reservation` and its `FitsAck`. The rest stays separate: one has a primary, and the other a majority.
- **What failed.** The first test only acknowledged and counted notices. It passed without the followers' reserve, so it now compares the allocated bytes too.
- **Cost.** Followers allocate as much as the leader: 16 MiB in that run.
- **Test.** `meshtest.TestFollowersKeepTheReserveForNoticesAndAcknowledgements` fails without it.
