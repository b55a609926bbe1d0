# Concurrent repetitions of exports got 403 from a healthy destination

- **Found by** an independent test of [the fix for revoked tokens](bug-revoked-token-exports-key-at-former-home.md), which caused it.
- **Symptom.** Of 40 owners who repeated their exports at once, 4 to 17 were told that the destination had not answered.
- **Cause.** The destination answered one query at a time, and dropped those that arrived during its commit. Their repetitions collided again. Requests for a renunciation had the same limit.
- **Fix.** Both wait in a queue, with a limit for each peer. One commit answers all queries that preceded it.
- **Cost.** Each renunciation still takes a commit of its own, so a burst of redirects that needs over 10 s of commits is partly refused.
- **Test.** `scenarios/concurrent-repeated-exports-are-refused`.
