# retire took a recreated account for proof of an import

- **Found by** an independent test of the operator's tools.
- **Symptom.** A relay returned after its account had been created again elsewhere. `retire` deleted its unread messages before any import, and advised deleting the export.
- **Cause.** Once the key was replaced, any home's answer counted as proof.
- **Fix.** That answer no longer suffices, at first only for a copy with events or pending sends, and now [for any](retire-trusts-former-home-of-new-key.md). So a `discard` after the new home's `rotate-key` can need `--force`. `meshtest.TestSecondCopyIsNotServedAfterTheFirstHasMoved` relied on the old rule, and now passes that flag.
- **Cost.** After a change of keys, `discard` needs `--force` even if it was imported, and `retire` waits for it until its timeout.
- **Test.** `meshtest.TestRetirementDoesNotTrustARecreatedAccount`, which fails without the fix.
