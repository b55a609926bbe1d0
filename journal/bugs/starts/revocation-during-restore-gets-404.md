# A revocation during a restore got a final 404

- **Found by** an independent test of the operator's tools.
- **Symptom.** The token of an account that was newer than the backup stayed valid.
- **Cause.** Token and restriction commands searched `accounts.db` before the logs had updated it.
- **Fix.** The search that all account commands share answers `not_ready` instead of `not_found` until then.
- **Cost.** During a restore, a mistyped account name gets 503 too.
- **Test.** `scenarios/revocation-during-restore-gets-404`, which fails without the fix.
