# A new account began at its limit of tokens

- **Found by** an independent test of the fix.
- **Symptom.** After 2,100 sign-ups for listed handles, the next person with a free handle could add no device.
- **Cause.** Each of those borrows the same pooled account, and leaves two revoked placeholders. Since [no revocation is forgotten](revoked-token-returns-after-64-revocations.md), they counted against its later owner.
- **Fix.** A new invitation forgets the ended placeholders. No client can add one again, so they need no memory.
- **Test.** `delivery.TestSpentInvitationsUseNoneOfTheOwnersTokens`, which fails without the fix.
