# whoami answered 503 for good after a rebalance

- **Found by** an independent test of the clients and connectors.
- **Symptom.** A rebalanced account's revoked token never got 401, and after an export nobody got `moved_to`, so a `Follower` missed the old home's failure notice.
- **Cause.** The former shard still knew the token and said that the account may be elsewhere. That 503 took precedence over the current shard's answer.
- **Fix.** Such an answer is replaced by that of the account's current shard. An unknown token gets 503 until every shard has read its log.
- **Cost.** One more query of a shard for such a token.
- **Test.** `meshtest.TestRebalancedAccountGetsDefiniteAnswersAndFollowsItsNoticeAfterAnExport`, which fails without the fix.
