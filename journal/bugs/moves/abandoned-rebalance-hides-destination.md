# An abandoned rebalance hid an account's new home

- **Found by** a developer, from a lead of an independent test of the operator's tools.
- **Symptom.** An account left its relay after an abandoned rebalance. After a restart or a restore, its token got 401 there instead of `moved_to`.
- **Cause.** Requests for a departed account went to the shard with the highest move counter. That was the aborted import's, which names no destination.
- **Fix.** An unfinished import ranks last among discarded copies. It costs nothing.
- **Test.** `meshtest.TestAccountThatLeavesAfterAnAbandonedRebalanceIsRedirected`.
