# A former primary's tail revived a revoked token if the failover was unknown

- **Found by** a review of the fix for [lagging tails](lagging-tail-revives-revoked-token.md).
- **Symptom.** A revoked token got 401 after `accept-data-loss`, and 200 once a former primary returned.
- **Cause.** Only the last primary's copy adds tokens. Every relay that knew of the failover was off, so the former primary counted as the last.
- **Fix.** The rule of a restore applies: unless the keys directory was current, a copy is complete only once every relay that the lost run's last known membership names has answered. A witness answers with its membership, and a replica with its tail too. The membership stores who has. The owner overwrites no answer before that, queries a former witness before it dismisses it, and dials the silent ones. Other settings and messages wait at most 20 s.
- **Cost.** No fix keeps both promises, because the reachable relays hold the same state as after a run without the failover. So if one named relay is gone for good, the tail's tokens stay lost, and the operator issues new ones. The membership has about 60 more bytes for each of the last eight losses.
- **Failed attempt.** Waiting for the witnesses to make contact lost the tokens of a relay that was restored at another address (`scenarios/late-registry-entry-ignored`).
- **Test.** `scenarios/unknown-failover-revives-revoked-token`, `scenarios/late-token-waits-for-absent-witness`.
