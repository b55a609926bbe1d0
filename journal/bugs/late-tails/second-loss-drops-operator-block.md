# Open: a second loss drops an operator's block

- **Found by** an independent test of the fix for [late operator blocks](late-tail-drops-operator-blocks.md).
- **Symptom.** Two losses each hide a block by the operator. Once both tails have returned, only the second is in the quarantine.
- **Cause.** The latest late list counts as complete, although its branch of the log never had the first block.
- **Fix.** **Open.** A late record names its generation, but not its branch, and one merge can interleave several tails.
- **Considered.** Letting a list end only the entries of its own generation would list a sender that was blocked, and unblocked after a restart, within one tail.
- **Test.** `meshtest.TestSecondLossDropsAnOperatorBlock` is an expected failure.
