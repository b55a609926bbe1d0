# `discard` trusted an outdated home

- **Found by** an independent test of the account fixes.
- **Symptom.** After a forced redirect, `retire` deleted an account whose export was never imported.
- **Cause.** Any relay that answered a trace counted as the new home.
- **Fix.** The probe is sealed with the account's key, and only a home with a higher move counter answers it, after its commit. The trace remains for an account whose listed key the old home lacks.
- **Cost.** A new home with an earlier program does not answer, so the discard needs `--force`.
- **Test.** `meshtest.TestRetirementDoesNotTrustAnOutdatedHome`.
