# A second loss dropped an earlier restriction

- **Found by** a developer, who looked for the mistake of [the operator's blocks](second-loss-drops-operator-block.md) elsewhere.
- **Symptom.** One loss hid a suspension, and a second a preference of the same account. Once both tails had returned, only the preference was in the quarantine. If the first had been applied, the second lifted it.
- **Cause.** An account had one entry for its policy, and the latest record replaced it, although that was of another branch.
- **Fix.** Each generation has its own entry, and `salvage.PolicyMerger` takes each field from the entry that has its latest choice. Preferences have their incarnations for that.
  The operator's choices were [recorded](quarantined-preference-lifts-later-suspension.md) only after a loss. The account's shard now always records them, just before the policy, and a tail's are merged.
- **Considered.** Keeping an earlier value unless the later record differs from the present one needs no record, but lists a suspension that was lifted after a restart within one tail. The test has that history.
- **Cost.** One entry of about 100 bytes for each field that the operator has ever set for an account, which earlier releases skip. A restriction in a tail of an earlier release has no such entry, and is read as before.
- **Test.** `meshtest.TestTailsOfTwoLossesKeepEachFieldOfAPolicy` fails without the fix. It replaces the expected failure.
