# After an upgrade, a late tail gave a former owner's messages to the next

- **Found by** an independent test of 2edab1ba.
- **Symptom.** dc4c931b accepted a loss, and the operator created a lost account again and suspended another. After the upgrade the tail returned. The new owner read the lost creation's message, and `quarantine apply` lifted the suspension.
- **Cause.** The fixes for [the creation](late-creation-joins-next-owners-mailbox.md) and [the suspension](quarantined-preference-lifts-later-suspension.md) read the absence of their markers as "nothing since the loss", but dc4c931b writes none.
- **Fix.** Absence now selects the safe history. Without a marker, the present creation follows each late one that is not its successor. A late record lifts a restriction only if the account has a choice of that field, which this release always records.
- **Cost.** A lifting that only a tail of dc4c931b has is not listed, and the operator repeats it. A restriction that dc4c931b has lifted since the loss can be listed.
- **Test.** `delivery.TestLostCreationIsWithheldFromOneThatAnEarlierReleaseHasMade` and `TestLatePreferenceLiftsNoRestrictionOfAnEarlierRelease` fail without the fix.
