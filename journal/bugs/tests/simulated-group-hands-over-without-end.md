# A simulated group that reached no other relay handed over without end

- **Found by** the trace of another bug in seed 30064771146, which had 75 transfers for 10 requested ones.
- **Cause.** The only relay outside the group was down for 94 s. A leader that reaches no peer for 2 s hands over to a machine that does. The simulator's hosts lacked `IsOwnMachine`, so they took each other for the mesh. It also chose the successor among all followers, as soon as any one was current.
- **Fix.** Both are now as in package `relay`. The seed has 14 transfers.
- **The product** did not have the bug: `meshtest.TestIsolatedGroupStopsHandingOver` passed from the start, with one term for a restart and no other in a minute.
- **Test.** `sim.TestIsolatedGroupKeepsItsLeaders`, which fails without the fix.
