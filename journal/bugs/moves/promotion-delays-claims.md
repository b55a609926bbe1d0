# A promotion delayed the claims of accounts that had moved in

- **Found by** reading [the fix for early claims](claim-before-the-commit-of-its-import.md), and then in the simulator.
- **Symptom.** If a group's new leader appended any record at its promotion and loaded its epoch before that commit, it withdrew every account that had ever moved in, and joined them again. With 900 of them it made 11 exchanges and 1,800 neighbour changes instead of none.
- **Cause.** Such a claim waited for the log's end, which included the promotion's own records.
- **Fix.** At a promotion it waits only for the replayed records. A move counter that the promotion takes from the keys directory was stored there after its commit.
- **Test.** `sim.TestSuccessorKeepsTheRingOfAccountsThatHaveMovedIn`, which fails without the fix. It was not run on real processes.
