# A revoked token returned after 64 revocations

- **Found by** a check of the token rules, which made it a documented bound; an independent record of dc4c931b then saw it 684 times.
- **Symptom.** Once an account had 64 revoked tokens, a repeated `PUT` of a later one's hash made it valid again.
- **Cause.** `LimitRevocations` forgot a revocation to bound the account's state.
- **Fix.** No revocation is forgotten, and that function is gone. The state is bounded where it grows: an owner can add 4,096 tokens in all. The operator is exempt, so a thief who uses them up locks nobody out.
- **Cost.** An application that creates a token for each session meets the limit. At the limit an account stores about 300 KB more. No format changes. What dc4c931b has already forgotten stays forgotten.
- **Rejected.** Refusing only client-chosen hashes after 64: the clients use those, so every account would soon need another request. Binding a hash to a counter: it changes the request, and old clients would stay exposed.
- **Test.** `delivery.TestNoNumberOfRevocationsBringsATokenBack`, which fails without the fix.
