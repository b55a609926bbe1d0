# Open: a second loss's tail revives a token that the first loss's tail revokes

- **Found by** a review of the model of [late settings](late-settings.md), which exempts this case until both tails are merged.
- **Symptom.** A revoked token gets 401 after a second `accept-data-loss`, and 200 once that loss's tail returns. 38b4852 fails too for an account that has moved. For any other this is a regression.
- **Cause.** The first loss rolled the log back to before the revocation. The second tail is a complete copy of the run that followed, in which the token was valid.
- **Why no fix keeps both promises.** No reachable record tells this token from one that was never revoked. Withholding every token that precedes an outstanding tail would lose all confirmed ones where the first loss is permanent, which is what the operator has declared.
- **Remedy.** Repeat the revocation after the last loss. The first tail also revokes the token, if it returns.
- **Test.** `scenarios/second-tail-revives-revoked-token`, an expected failure.
