# An account was claimed before the commit of its import

- **Found by** the simulator's scenario of cancellations and retries, seed 34359739196.
- **Symptom.** After a rebalance, a power loss and a full disk, an account got 403 for good, as moved to a shard of its own relay that did not have it. Its mail was unreadable.
- **Cause.** The target shard claimed the account under the raised move counter as soon as it had appended the import. The power loss took that record, but peers kept the claim. The full disk failed the next attempt,
  so the source served the account again under the former counter, and the remembered claim superseded it.
- **Fix.** `node.AnnounceAccount` holds the claim to an account that has moved until the log is committed.
- **Cost.** After an import or a cancelled move, senders find the account one commit later.
- **Test.** `meshtest.TestAccountSurvivesAPowerLossDuringItsMoveAndAFullDisk`. Two of its seven delays fail without the fix.
