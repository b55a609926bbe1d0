# A deposed leader refused sends for lack of storage

- **Found by** scale runs 37 and 38, with 4,771 and 3,581 such refusals at the machines of paused groups.
- **Symptom.** The sends that had waited at a paused leader got 429 "the relay's storage is full or behind", and the counters of full storage rose, although every disk had space.
- **Cause.** `HasFreeSpace` is false for a log that has ended or transfers its leadership, and each caller took that for a lack of space.
- **Fix.** The log says whether it is leaving. Sends, pieces of imports and deletions of history then get 503 `not_ready` with that cause. An arrival is still answered as busy, but counts no full storage.
- **Cost.** None.
- **Tests.** `delivery.TestLeavingLeaderBlamesNoStorage`, which fails without it, and `group.TestLogIsLeavingFromItsTransferOn`.
