# Applying a lost creation split an account that was created again on another shard

- **Found by** an independent test of 2edab1ba.
- **Symptom.** The list counted no message, and `apply` made a second copy, whose messages never arrived. If the new creation had moved away, the former home served the lost one.
- **Cause.** A sibling took a shard's changes only if that shard knew the sibling's lineage. A creation since the loss is unknown to it.
- **Fix.** The served copy gains an unrelated creation's keys and messages, and the list counts those as another creation's, as within one log. A relay that the account has left restores only the lineage that left, or its successor.
- **Cost.** None.
- **Test.** `meshtest.TestLostCreationJoinsTheNextOneOnASibling` and `TestLostCreationIsNotServedAfterTheNextOneHasLeft` fail without the fix.
- **Changed test.** `TestSecondCopyIsNotServedAfterTheFirstHasMoved` made its two copies with this bug. It now restores the older data directory beside the current keys, and asserts the same.
