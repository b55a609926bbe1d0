# A leader repeated a rejected append without a pause

- **Found by** seed 68 of `meshtest.TestGroupServesThroughRandomFaultsOfOneMachine`, in its first 100 runs.
- **Symptom.** After a follower returned with an empty disk, virtual time stopped: the two exchanged an append and its rejection for ever. With real time that is a busy loop until the next heartbeat ends the term.
- **Cause.** The library never probes below what a follower has acknowledged, and answers each rejection at once.
- **Fix.** The leader ignores a rejection at or below that index.
- **Cost.** None.
- **Test.** `group.TestLeaderDoesNotRepeatAnAppendThatFollowsLostEntries` fails without it.
