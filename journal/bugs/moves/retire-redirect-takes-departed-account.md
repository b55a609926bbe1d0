# The correction of a mistyped ID in `retire` took an account that had moved

- **Found by** an independent test of the operator's tools.
- **Symptom.** While its new home was down, `retire --redirect --force` exported the outdated copy too. A revoked token read new messages, and the owner was locked out.
- **Cause.** `retire` forced the redirect of every retired account, whatever its destination.
- **Fix.** The list of accounts names each export's destination, and whether its import was confirmed. `retire` skips the exports to a relay that has confirmed one, and refuses `--force` if the others have several destinations.
  It does not redirect an account that its owner exports during the run.
- **Cost.** Such accounts need `account export --redirect --force`, one at a time, or their new home's return.
- **Limit.** If all unconfirmed exports have one destination, `--force` replaces them, also [if an owner chose it](retire-force-takes-only-unconfirmed-export.md).
- **Test.** `meshtest.TestForcedRetirementSkipsAnAccountWhoseImportIsConfirmed`, `meshtest.TestForcedRetirementRefusesToChooseAmongUnconfirmedDestinations`.
