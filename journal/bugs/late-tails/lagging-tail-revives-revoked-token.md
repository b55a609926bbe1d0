# A lagging replica's late tail revived a revoked token

- **Found by** an independent test of the merge of late settings.
- **Symptom.** The token read and sent messages until a longer tail returned.
- **Cause.** The merge restores every token of a tail, which may end before the revocation.
- **Fix.** Only the copy of the lost run's last primary adds a token, a new account's first one included. The membership remembers that relay, because a former primary's copy still names itself. See [the rule](../../late-settings.md).
- **Failed attempt.** Undoing the merge for accounts that never moved lost [their added tokens](late-creation-lacks-tokens-with-current-keys.md), and left the bug for imported ones.
- **Cost.** If that primary never returns, neither do the tail's tokens, and the operator issues new ones. The membership has about 60 more bytes for each of the last eight losses.
- **Limit.** A former primary counted as the last if [no reachable relay knew of the change](unknown-failover-revives-revoked-token.md).
- **Test.** `scenarios/lagging-tail-revives-revoked-token`, `meshtest.TestLaggingTailRevivesNoRevokedTokenOfAnImportedAccount`, `scenarios/kill-during-late-merge-loses-settings`.
