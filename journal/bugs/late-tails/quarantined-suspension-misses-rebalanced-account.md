# An applied suspension missed an account that had been rebalanced

- **Found by** an independent test of dc4c931b.
- **Symptom.** `quarantine apply --all` succeeded and emptied the quarantine, but the accounts that had moved to shard 1 since the loss still sent.
- **Cause.** The former shard took them for accounts of another relay, and kept the restriction for their return.
- **Fix.** The same as for [a lost rebalance](applied-rebalance-deletes-history.md): the shard that serves the account commits the changes, and then the other resolves its entries.
- **What remains.** The former shard compares late settings with its own emptied copy, so it does not list a lost unblocking of such an account.
- **Cost.** One more commit for each account.
- **Test.** `meshtest.TestQuarantinedSettingsFollowALaterRebalance` fails without the fix.
