# moved_to named the old home's own shard

**Found by** an independent test of the operator's tools. It happened to accounts that were rebalanced before they left.

**Cause.** Requests for an account that is not hosted went to shard 0, whose state dated from the rebalance.

**Fix.** The placement remembers each departed account's last shard, and a start rebuilds that from the logs.

**Cost.** One map entry for each such account.

**Test.** `meshtest.TestFormerHomeNamesTheNewRelayForAccountsOfEveryShard`.
