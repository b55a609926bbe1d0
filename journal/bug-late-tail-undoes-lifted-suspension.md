# A late tail restored a suspension that was lifted after the loss

- **Found by** an independent test of the merge of late settings.
- **Symptom.** Sends got 403 again.
- **Cause.** The merge compares values with the baseline, so a change back to the default is no change.
- **Fix.** The merge was undone for accounts that never moved, at the cost of [their added tokens](bug-late-creation-lacks-tokens-with-current-keys.md). Imported accounts still use that comparison, but the script does not show the bug for one that moved away and back.
- **Test.** `scenarios/late-tail-undoes-lifted-suspension` and `scenarios/late-tail-undoes-lifted-suspension-after-move`.
