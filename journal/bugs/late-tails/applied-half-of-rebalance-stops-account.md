# Applying half of a lost rebalance left an account without a shard

- **Found by** a rerun of the script of [an earlier bug](applied-rebalance-deletes-history.md), in three of four runs.
- **Symptom.** `quarantine apply` ran when only the exporting shard's tail had returned. The account then got 403, with its own relay as `moved_to`.
- **Cause.** The move superseded the copy in use, and only the importing shard's tail reverts that.
- **Fix.** `apply` refuses a move to a sibling that has neither the account nor a late record of its home, and says why.
- **Cost.** The operator repeats the command, or discards the change.
- **Test.** `meshtest.TestLostRebalanceWithoutItsImportSupersedesNothing` fails without the fix.
