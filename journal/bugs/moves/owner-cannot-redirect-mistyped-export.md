# An owner cannot redirect a whole export whose destination does not answer

- **Found by** an independent test of [the fix for revoked tokens](revoked-token-exports-key-at-former-home.md), which caused it. This bug is **open**.
- **Symptom.** After a mistyped ID, the owner's `redirect=true`, which 748df51 documents, gets 403, also with `force`. The operator's redirect works.
- **Cause.** The old home takes a token of an exported account only if the destination denies the import.
- **Fix.** None exists for that request. The old home has the same inputs if the destination started later, imported the file, revoked the token and went down, and then the request gives the key and the mailbox to a revoked token. Admitting only the token of the first download fails for the same reason. A proof that the caller holds the file would be safe, but is a new request that no existing client makes.
- **Cost.** The earlier fix stays, because its bug gave a key away, and this one deletes nothing. Messages to the account fail with a notice until the operator redirects it.
- **Test.** `scenarios/owner-cannot-redirect-mistyped-export` is an expected failure.
