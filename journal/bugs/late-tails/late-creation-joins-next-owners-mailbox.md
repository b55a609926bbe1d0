# A lost creation's messages joined the next owner's mailbox

- **Found by** an independent check of dc4c931b, and listed as a known issue of f2f5a60f.
- **Symptom.** A loss hid an account's creation, the operator created it for somebody else, and the tail then added the first owner's messages and tokens.
- **Cause.** Only a deletion or a move separated two creations. Withholding each unknown lineage [was rejected](../../check-of-lost-recreations.md#a-creation-that-is-only-in-the-quarantine), because events do not name theirs.
- **Fix.** A log that has had a loss marks the origin of each creation or import. Earlier late events and tokens are withheld if the tails have an earlier lineage. So the result is that of a tail that returns first.
- **Cost.** One entry for each account that is created after a loss. If both creations have one owner, the operator must run `quarantine apply`.
- **Test.** `meshtest.TestLostCreationWaitsInTheQuarantineOfTheNext` fails without the fix.
