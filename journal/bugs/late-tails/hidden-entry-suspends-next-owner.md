# An entry that no command showed suspended the account's next owner

- **Found by** an independent test of 2edab1ba.
- **Symptom.** A lost preference was repeated, and the account suspended since the loss, so the quarantine was empty. After a deletion and a creation it listed a suspension, which blocked exports and which `apply` made.
- **Cause.** The entry stayed pending, with the operator's later choice in place of its restriction. The deletion reset the restriction without a choice. A move revealed such entries too.
- **Fix.** A discard first ends the settings that no command shows, and a deletion records the end of a restriction as a choice.
- **What remains.** An entry that is hidden because the owner has repeated its change is listed again if the owner reverts that. It then shows a real difference from the lost records.
- **Test.** `meshtest.TestLostPreferenceIsNoChangeOfTheNextCreationOrHome` fails without the fix.
