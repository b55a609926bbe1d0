# Create after failed import is unusable

After a failed import, a newly created account gets 403.

- **Found by** an independent test.
- **Symptom.** "account create" succeeds, but the relay never serves the account, if an import of it once failed there. Trigger: "account import" fails on a truncated file, and the old home is gone; the operator runs "account create", and the publishers list the new key. CONTROL=1 omits the failed import. Expected: "An account whose key is lost or deleted returns with account create on any relay". Got: the new token gets 403 for every request, also after a restart.
- **Cause**, from reading. internal/delivery/hosting.go:102 starts no new lineage from PhaseImporting.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/create-after-failed-import-is-unusable`, an expected failure.
