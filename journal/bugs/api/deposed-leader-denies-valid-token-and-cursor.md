# A deposed leader denied valid tokens and cursors on open streams

- **Found by** an independent check of dc4c931b.
- **Symptom.** After a pause of 0.5 s, a send line and a subscription got 401 for a token that the successor had added, and an `ack` got 410.
- **Cause.** Lines and acknowledgements had no barrier, and a subscription's denial trusted the lease. Neither had a WebSocket's last event, nor the entries of `POST /v1/acks`.
- **Fix.** They all pass [one gate](../../answer-gate.md). A refused subscription keeps its handle's entry meanwhile, so a later `subscribe` replaces it, and its error cannot follow its successor's events.
- **Cost.** One or two round trips for a refused, repeated or ephemeral line.
- **Test.** `meshtest.TestLeaderHoldsEveryFinalAnswerUntilItReachesAMajority`, which fails without the fix.
