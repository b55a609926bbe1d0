# A late tail restored a suspension that was lifted after the loss

- **Found by** an independent test of the merge of late settings.
- **Symptom.** Sends got 403 again.
- **Cause.** The merge compares values with the baseline, so a change back to the default is no change.
- **Fix.** The merge compares [versions](../../late-settings.md), not values.
- **Cost.** That of [the versions](../../late-settings.md).
- **Test.** `scenarios/late-tail-undoes-lifted-suspension` and `meshtest.TestLateTailRestoresNoLiftedSuspensionOfAnImportedAccount`.
