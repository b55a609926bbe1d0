# `quarantine apply` lifted a suspension that the list did not show

- **Found by** an independent test of the fix for [a rebalanced account's quarantine](quarantined-suspension-misses-rebalanced-account.md), which caused it.
- **Symptom.** The entry of an account that was rebalanced since the loss showed only preferences, and applying it lifted a later suspension.
- **Cause.** The list compared late settings with the discarded copy on the shard that wrote them, and `apply` with the served copy.
- **Fix.** The list asks the shard that `apply` would change, and uses the same comparison. A listed restriction still replaces a later one.
- **Cost.** The list reads each listed account's state on every shard.
- **Test.** `meshtest.TestQuarantineListsTheRestrictionThatItChangesOnASibling` fails without the fix.
