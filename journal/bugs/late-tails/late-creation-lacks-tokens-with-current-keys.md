# A late tail did not restore a created account's tokens if the keys directory was current

- **Found by** a review of the [same fix for imports](late-import-lacks-tokens-with-current-keys.md).
- **Symptom.** After the late tail, only the first token of an account that was created in the lost records was valid, and its block list was empty.
- **Cause.** Only an account with a move counter above 0 got a baseline. At move counter 0, an absent block also counted as one that was set since the loss.
- **Fix.** Every served account is merged by [the versions of its settings](../../late-settings.md).
- **Failed attempt.** A baseline for every account that the keys directory lists [revived a token](lagging-tail-revives-revoked-token.md).
- **Cost.** That of [the versions](../../late-settings.md).
- **Test.** `scenarios/late-creation-lacks-tokens-with-current-keys`.
