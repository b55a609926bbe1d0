# A move away and back lifted an account's restriction

- **Found by** an independent test of the fixes of `messages_per_hour`.
- **Symptom.** After a move and a return, an account that had used its limit got 202, and so did a suspended one.
- **Cause.** An export rightly omits the operator's restriction, but the discard, and the start of an import, deleted the old home's copy too.
- **Fix.** The record that names a discarded account's destination keeps the restriction. It outlasts a failed import, and an imported policy does not replace it. A move between shards still carries its own.
- **Cost.** One more record in the import of a restricted account. The last hour's sends at the other relay count towards the limit. An account that is created again on its former home has the restriction too; `account restrict` lifts it.
- **Test.** `meshtest.TestAccountThatReturnsIsRestrictedAgain`, which fails without the fix. The model of `TestLateTailsMergeSettingsInAnyOrder` expected the reset, and now expects the restriction from before the move.
