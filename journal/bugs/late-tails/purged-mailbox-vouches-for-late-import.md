# Evidence about a purged mailbox dropped messages of a lost import

- **Found by** an independent random test on processes, [repeated at 7f7df930](../../owners-in-late-tails.md#random-runs-on-processes).
- **Symptom.** An account returned to a relay, and that import was lost. Its unread messages from the earlier stay were dropped if it rotated its key before the tail returned, or if they had survived an earlier loss.
- **Cause.** Pairs and merged stamps say that a mailbox has had a message, and both outlasted its purge. Any command since the loss counted as an import, which would have made the pairs true again.
- **Fix.** Evidence counts only for the mailbox that it describes. A purge deletes the merged stamps of events, since an export carries its own. A pair from an earlier stay counts only if the
  mailbox was imported since the loss and never had one. The relay notes that by merging the stamp of its `data_loss` event.
- **Considered.** Never trusting such a pair repeats the acknowledged messages of a repeated import. A marker for each lost import would be absent after a loss that dc4c931b has accepted, and so fail unsafely.
- **Cost.** An account with a loss that was imported again can get an acknowledged message once more, marked `recovered`. No record changes; an earlier release replays a purge without deleting the stamps.
- **Test.** `meshtest.TestLateImportRestoresAMessageOfAnEarlierStayAfterARotation` and `TestLateImportRestoresAMessageThatSurvivedAnEarlierLoss` were expected failures.
- **Confirmed cost.** The next tester repeated an acknowledged message that way in 3 of 3 runs, against 0 of 2 before: the restored log has an exported copy, the account is imported again, and the sender writes again before the tail returns.
  The copy is marked `recovered`, which the bound for accepted losses allows, and the former bug dropped messages, so the fix stays. Untried: to mark the survivors at the end of every import by a log with a loss.
