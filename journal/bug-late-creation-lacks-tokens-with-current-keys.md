# A late tail did not restore a created account's tokens if the keys directory was current

- **Found by** a review of the [same fix for imports](bug-late-import-lacks-tokens-with-current-keys.md).
- **Symptom.** After the late tail, only the first token of an account that was created in the lost records was valid, and its block list was empty.
- **Cause.** Only an account with a move counter above 0 got a baseline. At move counter 0, an absent block also counted as one that was set since the loss.
- **Open.** A baseline for every account that the keys directory lists fixed it, but was undone: its cost was [a revived token](bug-lagging-tail-revives-revoked-token.md), which is worse.
- **Test.** `scenarios/late-creation-lacks-tokens-with-current-keys`, an expected failure.
