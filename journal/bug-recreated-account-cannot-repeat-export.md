# A recreated account's owner cannot repeat an export

- **Found by** an independent test of [the fix for revoked tokens](bug-revoked-token-exports-after-key-rotation.md), which caused it.
- **Symptom.** Until an epoch lists the new key, a repeated or redirected `leave` gets 403.
- **Cause.** The relay cannot tell a listed key that is older than its own from a newer one.
- **Fix.** None was tried. The earlier fix stays, because its bug gave messages to a revoked token. The cost is a wait for that epoch or the operator.
- **Test.** `scenarios/recreated-account-cannot-repeat-export` is an expected failure.
