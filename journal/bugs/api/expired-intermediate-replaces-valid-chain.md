# A chain with an expired intermediate replaced a valid one

- **Found by** an independent test of dc4c931b.
- **Symptom.** After such a renewal every handshake failed, and `status` had no problem.
- **Cause.** Only the leaf's validity was checked.
- **Fix.** Every certificate of the chain is.
- **Test.** `api.TestOnlyUsableFilesReplaceTheCertificate`, which fails without the fix.
