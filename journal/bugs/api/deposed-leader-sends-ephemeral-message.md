# A deposed leader sent an ephemeral message for a revoked token

- **Found by** reading, while [the gate](../../answer-gate.md) was built.
- **Cause.** The message left at once, and only its result waited for a barrier.
- **Fix.** In a group the barrier comes first, and the result needs no second one. A stream's other lines do not wait for it.
- **Cost.** The message leaves one round trip between the group's machines later, or two if a barrier is in progress. A single relay keeps the old order: its barrier crosses the mesh, and it has no elected successor.
- **Test.** `meshtest.TestLeaderWithoutAMajoritySendsNoEphemeralMessage`, whose request and line both arrive without the fix.
