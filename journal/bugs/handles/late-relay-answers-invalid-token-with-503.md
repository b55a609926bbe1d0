# A late relay answered an invalid token with 503

- **Found by** an independent test of [the check of handles](late-relay-resolves-passed-handle.md), which caused it.
- **Symptom.** While a relay was late for an epoch, an invalid or revoked token got 503 under any handle, so its client kept retrying.
- **Cause.** The token could belong to the handle's new account on another shard, and no other shard was asked. Every handle counted as uncertain, even one that the later snapshot left unchanged.
- **Fix.** Authentication uses the same check of the handle as a send. If the handle is uncertain, the API asks every shard, and answers 401 if none knows the token.
- **Cost and limit.** Such a request takes each shard's mutex once. Lines of a send stream and entries of `/v1/acks` got the same rule later; such a line also makes its pair need `resume`. A subscription under an uncertain handle waits for the epoch.
- **Test.** `meshtest.TestLateRelayTellsAnInvalidTokenFromAPassedHandle`, which fail without the fix.
