# A second loss's tail revived a token that the first loss's tail revokes

- **Found by** a review of the model of [late settings](../../late-settings.md), which exempted this case.
- **Symptom.** A revoked token got 401 after a second `accept-data-loss`, and 200 once that loss's tail returned.
- **Cause.** The first loss rolled the log back to before the revocation. The second tail is a complete copy of the run that followed, in which the token was valid.
- **Fix.** The log lists its losses, and marks one after merging its complete tail. A copy adds no token that has outlasted an unmarked loss, until that is marked. A copy's barred tokens are merged too. A tail that was complete before a later loss does not count as complete again, since that loss can have taken its tokens' revocations.
- **Cost.** No record tells such a token from one that was never revoked. So if the first tail never returns, a second loss that takes an older token is final for it.
- **Limit.** The membership is the record that a tail was complete. If its primary left before discarding it, and returns after a second loss in which no reachable relay has that membership, it adds its tokens again. Every reachable disk is then as after a single loss, whose tail has to add them. An acknowledged discard before the addition would not cover a primary whose disk is rolled back. `scenarios/merged-tail-revives-token-after-unknown-loss` is an expected failure.
- **Test.** `scenarios/second-tail-revives-revoked-token`, `scenarios/repeated-tail-revives-revoked-token`, and `TestLateTailsMergeSettingsInAnyOrder` without the exemption.
