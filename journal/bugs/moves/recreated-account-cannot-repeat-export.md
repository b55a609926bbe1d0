# A recreated account's owner cannot repeat an export

- **Found by** an independent test of [the fix for revoked tokens](revoked-token-exports-after-key-rotation.md), which caused it.
- **Symptom.** Until an epoch lists the new key, a repeated or redirected `leave` gets 403.
- **Cause.** The relay cannot tell a listed key that is older than its own from a newer one.
- **Fix.** The listed key no longer counts. The relay [asks the destination](revoked-token-exports-key-at-former-home.md) whether it has imported the file, which needs no key. A redirect still needs `force` until the key is listed, as the operator's does.
- **Cost.** That of the query: a repetition needs the destination to answer.
- **Test.** `scenarios/recreated-account-cannot-repeat-export`.
