# After a data loss, a start waited for ever for its own save

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** A relay never became ready if its only reachable peers had yet to answer for the lost run. `accept-data-loss` got 409.
- **Cause.** Such a peer gets no membership until [its answer](../late-tails/unknown-failover-revives-revoked-token.md) is saved. That save waited for a commit, which needed the peer.
- **Fix.** The save needs no commit. The peer waits for one query and one local write.
- **Cost.** That wait; not measured.
- **Test.** `scenarios/unsaved-answer-blocks-start`.
