# A lagging replica's late tail revived a revoked token

- **Found by** an independent test of the merge of late settings.
- **Symptom.** The token read and sent messages until a longer tail returned.
- **Cause.** The merge restores every token of a tail, which may end before the revocation.
- **Fix.** The merge was undone for accounts that never moved, at the cost of [their added tokens](bug-late-creation-lacks-tokens-with-current-keys.md). It is open for imported accounts, which without the merge lose every token. Adding tokens only from the primary's tail is left to try.
- **Test.** `scenarios/lagging-tail-revives-revoked-token`; `scenarios/lagging-tail-revives-revoked-token-after-move` is an expected failure.
