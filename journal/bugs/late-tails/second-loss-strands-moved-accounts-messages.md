# After two losses, a moved account's messages stayed in the quarantine

- **Found by** an independent test of d2ff0e6a.
- **Symptom.** An account moved between two losses of its former home. Both tails returned, and `quarantine apply` got 409 for good.
- **Cause.** Only the second tail had the move, so the log knew no other home.
- **Fix.** That tail's transfer keys are merged in any case. `apply` now sends the withheld messages with them if the relay has no other state of the account.
- **Cost.** The messages need the operator's decision, and are listed as an earlier creation's, since the relay cannot exclude that.
- **Test.** `meshtest.TestAppliedMessageFollowsAnAccountThatMovedBetweenTwoLosses` fails without the fix.
