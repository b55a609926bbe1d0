# A backlog for a dead recipient prevented blocking

- **Found by** an independent test of dc4c931b.
- **Symptom.** Once the messages for one stopped relay had filled the sender's share, its blocks and allowances got 429, and an unwanted sender went on delivering.
- **Cause.** The check counted the account's pending and failed messages.
- **Fix.** It counts only the two lists. Nearby, an account with an allow list counted as having pending messages.
- **Cost.** The lists can take a share of their own, within `blocked_per_account`.
- **Test.** `delivery.TestDeadRecipientsRefuseNoOtherConversation` now also blocks, and fails without the fix.
