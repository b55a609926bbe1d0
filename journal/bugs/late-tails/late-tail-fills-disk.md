# The copies of a late tail filled the disk, and its merge never ended

- **Found by** an independent test of dc4c931b.
- **Symptom.** A tail of 55 MB took 107 MiB of a disk of 160 MiB. Sends got 429 for good, and a restart added both copies again.
- **Cause.** The spool appended every fetch: one for each replica and each new session, without a check of the space. It is emptied only after the merge, which needs free space.
- **Fix.** The spool has each entry once, by its authentication tag. A tail that does not fit stays on its replica, unless commits wait for that one. `status` names both shortages.
- **Considered.** Trimming the spool during the merge would lose, at a restart, the contents and lineages that later records need. Position and term do not identify an entry after restored memory.
- **Failed on the way.** The test's disk gained 13 MB when the relay deleted its copy of the sender's log, so the account now writes to itself.
- **Cost.** A key of 17 bytes in a map for each spooled entry, until the merge ends. The disk needs space for one copy and for the merged messages.
- **Test.** `meshtest.TestLateTailTakesTheSpaceOfOneCopy` and `TestLateTailThatDoesNotFitStaysOnItsReplicas` fail without the fix.
