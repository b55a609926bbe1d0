# Open: a former primary's tail revives a revoked token if the failover is unknown

- **Found by** a review of the fix for [lagging tails](bug-lagging-tail-revives-revoked-token.md).
- **Symptom.** A revoked token gets 401 after `accept-data-loss`, and 200 once a former primary returns. 38b4852 fails too for an account that has moved. For any other this is a regression, because that version added none of its tail's tokens.
- **Cause.** Only the last primary's copy adds tokens. Every relay that knows of the failover is off, so the former primary counts as the last.
- **Why no fix keeps both promises.** The reachable relays hold the same state as after a run that ended before the failover. There the token is confirmed and must return, and here it must not. Adding none loses [confirmed tokens](bug-late-creation-lacks-tokens-with-current-keys.md) after every loss.
- **Left to try.** Waiting for every replica that the copy's membership names narrows it, but loses the tokens if one is gone, and misses a failover that replaced them all.
- **Remedy.** Repeat the revocation after the loss. That holds even if it gets 404 for the token.
- **Test.** `scenarios/unknown-failover-revives-revoked-token`, an expected failure.
