# An interrupted adoption of unenrolled accounts could not be continued

- **Found by** an independent check of dc4c931b.
- **Symptom.** Every repetition exited with 1, and the old URL refused those accounts.
- **Cause.** After a lost response the only proof of an import was the old home's probe, which needs a listed key.
- **Fix.** The command asks the group, and takes as proof that it serves the account with the same key after exactly one further move.
- **What failed.** The first version required the state `active`, which an unenrolled account never has.
- **Test.** `meshtest.TestInterruptedAdoptionOfAnUnenrolledAccountIsContinued`, which fails without the fix.
