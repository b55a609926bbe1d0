# A late tail restored a suspension that was lifted after the loss

- **Found by** an independent test of the merge of late settings.
- **Symptom.** Sends got 403 again.
- **Cause.** The merge compares values with the baseline, so a change back to the default is no change.
- **Fix.** The merge was undone for accounts that never moved, at the cost of [their added tokens](bug-late-creation-lacks-tokens-with-current-keys.md). It is open for imported accounts, which without the merge lose every token. Recording when a policy changed is left to try.
- **Test.** `scenarios/late-tail-undoes-lifted-suspension`; `scenarios/late-tail-undoes-lifted-suspension-after-move` is an expected failure.
