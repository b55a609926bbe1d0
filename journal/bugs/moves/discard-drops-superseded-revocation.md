# A superseded home's revocations were dropped

- **Found by** an independent test of the fixes of superseded homes.
- **Symptom.** A token that was revoked there read the messages at the later home.
- **Cause.** Only messages and sends were handed over, and the revocation of an imported token left no record.
- **Fix.** An account that has moved, or whose relay has had a data loss, keeps its revoked tokens, and hands them over as soon as it is superseded.
- **Cost.** The hashes of about `tokens_per_account` revoked tokens for each such account.
- **Test.** `meshtest.TestSupersededHomeHandsOverARevocation`.
