# An operator's revocation was dropped behind an uncommitted setting

- **Found by** an independent review of a fix.
- **Symptom.** On a relay without a replica, `account token revoke` got 503, and the token was still valid once commits resumed.
- **Cause.** The command first listed the tokens, which waits for the commit of any changed setting.
- **Fix.** It appends the revocation at once. Only the answer that there is no such token waits for earlier commits.
- **Cost.** None.
- **Test.** `meshtest.TestRevocationIsAppendedWhileAnotherSettingIsUncommitted`.
