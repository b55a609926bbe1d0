# One account came to exist on two shards

**Found by** an independent test of the operator's tools. Each restart switched its mailbox.

**Cause.** `account create` chose a shard before the logs were read, and a start preferred the shard that the account store did not name.

**Fix.** Creation waits for all logs. Of two existing copies the relay serves the one with the listed key, keeps both and reports them.

**Cost.** Creation is refused during a restore.

A stopped relay that has run refuses too. With `--force`, or on a backup from before its first start, creation can still make a second copy, which is reported.

**Test.** `scenarios/create-after-restore-splits-account`, `TestAccountOnTwoShardsIsReportedAndServedFromTheListedCopy`.
