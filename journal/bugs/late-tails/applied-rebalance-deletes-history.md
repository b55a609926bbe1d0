# Applying a lost rebalance deleted the history and tokens since the loss

- **Found by** an independent test of dc4c931b, which also found by reading that an import deletes a superseded copy's history.
- **Symptom.** Both shards lost a rebalance. After `quarantine apply --all`, 4 of 8 accounts had lost their history, their preferences and their reissued tokens.
- **Cause.** The quarantine treated a sibling shard as another relay. It restored the lost copy, which has only unread messages, and superseded the one in use.
  The reconciler then discarded that by itself, and a handover carries no history.
- **Fix.** A lost rebalance is not repeated. The copy in use takes the sibling's keys, move counter, tokens, settings and messages (`ApplySiblingChanges`).
  A preference since the loss outranks one of the lost move, whose incarnation is higher. Two guards cover the other ways to that discard:
  the reconciler keeps a superseded copy whose history the other shard may lack, until `account discard`, and an import over one is refused.
- **Considered.** Handing the history over needs an insertion into a transcript that is ordered by stamps. A move counter above the lost one would tie with
  that of a later lost export, so that neither home yields.
- **Cost.** A kept copy takes space and is reported as `account_superseded`; its history cannot be read. No format changes.
- **Test.** `meshtest.TestAppliedLostRebalanceKeepsHistoriesAndTokens`, `TestSupersededCopyOnAShardKeepsItsHistoryUntilItIsDiscarded` and
  `TestImportRefusesToDeleteTheHistoryOfASupersededCopy` fail without the fix.
