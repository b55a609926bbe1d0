# retire took a recreated account for proof of an import

- **Found by** an independent test of the operator's tools.
- **Symptom.** A relay returned after its account had been created again elsewhere. `retire` deleted its unread messages before any import, and advised deleting the export.
- **Cause.** Once the key was replaced, any home's answer counted as proof.
- **Fix.** That answer suffices only for a copy without events or pending sends. So a `discard` after the new home's `rotate-key` can need `--force`. `scenarios/second-copy-is-served-after-move` relied on the old rule, and now passes that flag.
- **Cost.** After a change of keys, `discard` of a copy with events needs `--force` even if it was imported, and `retire` waits for it until its timeout.
- **Test.** `scenarios/retire-trusts-recreated-account`, which fails without the fix.
