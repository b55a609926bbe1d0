# A refused sign-up spent its invitation

- **Found by** an independent check of dc4c931b.
- **Symptom.** A sign-up for a listed handle got `not_ready` while that account's shard had no majority. The same command later got 403, and no account existed.
- **Cause.** The invitation stayed reserved for the request's token. `not_ready` says that nothing was saved, so the client discarded that token.
- **Fix.** The account's shard is asked before the invitation is reserved. If it fails between the two steps, the answer is `unavailable`, after which a client repeats its request with the same token.
- **What failed.** Releasing a reservation that the same attempt had made. A reservation is a placeholder token, and a revoked one cannot be added again, so the repetition got 409. Binding it to the handle instead lets two concurrent requests release each other's.
- **Test.** `meshtest.TestRefusedSignUpLeavesItsInvitationValid`, which fails without the fix.
