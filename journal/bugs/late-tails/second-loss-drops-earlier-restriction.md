# Open: a second loss drops an earlier restriction

- **Found by** a developer, who looked for the mistake of [the operator's blocks](second-loss-drops-operator-block.md) elsewhere.
- **Symptom.** One loss hides a suspension, and a second a preference of the same account. Once both tails have returned, only the preference is in the quarantine.
- **Cause.** An account has one entry for its policy, and the latest record replaces it, although that is of another branch.
- **Fix.** **Open**, and not built. The entries would have to be merged by field. Preferences have their incarnations for that. A restriction would need a record of each choice, also before any loss, and on each shard that the account leaves.
- **Test.** `meshtest.TestSecondLossDropsAnEarlierRestriction` is an expected failure.
