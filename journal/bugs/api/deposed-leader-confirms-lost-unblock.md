# A deposed leader confirmed a change that was lost

- **Found by** an independent check of dc4c931b.
- **Symptom.** A leader was paused for 0.6 s, and its successor committed a block. The former leader then answered the unblocking with 200, and the block stayed.
- **Cause.** In its old state the write changed nothing, so it waited for no commit, and the lease of 2 s spared it the barrier. Repeated sends, tokens, deletions, cancellations and the operator's requests had the same gap.
- **Fix.** Every response passes [one gate](../../answer-gate.md). A write that has appended no record waits for a barrier, and gets `unavailable` without it.
- **Cost.** One round trip for such a write.
- **Test.** `meshtest.TestLeaderHoldsEveryFinalAnswerUntilItReachesAMajority`, which fails without the fix.
