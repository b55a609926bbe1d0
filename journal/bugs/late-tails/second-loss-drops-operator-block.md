# A second loss dropped an operator's block

- **Found by** an independent test of the fix for [late operator blocks](late-tail-drops-operator-blocks.md).
- **Symptom.** Two losses each hide a block by the operator. Once both tails had returned, only the second was in the quarantine.
- **Cause.** The latest late list counted as complete, although its branch of the log never had the first block.
- **Fix.** After a loss, the record that names that loss accompanies each list. A list then ends only the entries of its own branch, and each branch's latest list counts.
- **Considered.** Letting a list end only the entries of its own generation would list a sender that was blocked, and unblocked after a restart, within one tail. The test has that history too.
- **Cost.** One more record, of an existing kind, for each change of the list after a loss. A tail of an earlier release can lack it, and is then read as before.
- **Test.** `meshtest.TestTailsOfTwoLossesKeepEachOperatorChoice` fails without the fix.
