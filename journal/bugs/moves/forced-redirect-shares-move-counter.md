# Two homes shared a move counter after a forced redirect

- **Found by** an independent test of the operator's tools, as a lead.
- **Symptom.** Both homes went on serving the account, and a delivered message stayed at the earlier one.
- **Cause.** A redirect raised the counter by one, and so did a rebalance, a cancelled move or a further move at the first destination.
- **Fix.** A forced redirect skips 2,000 to 4,000 counters, which also passes the 1,001 of a data loss there. A cancellation skips them at its import. The count is random, because that home can force a redirect too. It is at most a thousandth of the counters that remain.
- **Cost.** If a file that was redirected to a third relay is never imported, the old home refuses a later export from the first destination, until a forced redirect there has passed its counter.
- **Test.** `meshtest.TestForcedRedirectSupersedesAHomeThatHasRaisedItsMoveCounter`, which fails without the fix.
