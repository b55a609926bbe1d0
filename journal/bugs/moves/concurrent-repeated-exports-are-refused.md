# Concurrent repetitions of exports got 403 from a healthy destination

- **Found by** an independent test of [the fix for revoked tokens](revoked-token-exports-key-at-former-home.md), which caused it.
- **Symptom.** Of 40 owners who repeated their exports at once, 4 to 17 were told that the destination had not answered.
- **Cause.** The destination answered one query at a time, and dropped those that arrived during its commit. Their repetitions collided again. Requests for a renunciation had the same limit.
- **Fix.** Both wait in a queue, with a limit for each peer. All that are waiting share one commit.
- **Cost.** One peer has at most 64 of each kind in the queue, and repeats the others every 500 ms.
- **Test.** `meshtest.TestOwnersRepeatAndRedirectTheirExportsConcurrently`.
