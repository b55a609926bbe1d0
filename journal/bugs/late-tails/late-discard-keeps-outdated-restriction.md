# A late tail that ended with a move kept the backup's restriction

- **Found by** an independent test of [the merge of late settings](../../late-settings.md).
- **Symptom.** When the account returned, a lifted suspension applied and a later one did not.
- **Cause.** Settings were merged only into a served account, but a restriction outlasts a move.
- **Fix.** The policy is also merged before a discard is repeated, and into an exported or superseded account.
- **Cost.** One more record for such an account.
- **Test.** `scenarios/late-discard-keeps-outdated-restriction`, which fails without the fix.
