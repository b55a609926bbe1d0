# A rebalance took a large account offline for minutes

- **Found by** an independent test of the operator's commands.
- **Symptom.** An account of 20 MB refused reads for 49 s at a round trip of 400 ms, and `account create` timed out meanwhile.
- **Cause.** The plan took accounts of any size, although it balances only counts, and the copy held the mutex of all account commands.
- **Fix.** Accounts above `process.max_rebalanced_account_bytes`, 2 MiB, stay, and smaller ones move instead. If only such accounts remain, `status` says so. The copy [no longer holds that mutex](large-import-always-times-out.md).
- **Cost.** A shard of mostly large accounts stays uneven until the operator raises the limit.
- **Test.** `meshtest.TestRebalanceLeavesLargeAccountsUntilTheLimitIsRaised`. The three scenarios that need a long copy raise the limit, and are otherwise unchanged.
