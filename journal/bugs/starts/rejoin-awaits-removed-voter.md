# Rebooted members waited for a removed voter for ever

- **Found by** seed 12803 of 25,000 of `group.TestRandomFaultsDuringVerification`.
- **Symptom.** All five voters ran, but three had rebooted and awaited the report of member 2, which had been removed. The shard had no leader from then on.
- **Cause.** One log still had a deposed leader's uncommitted configuration, with a higher index than the one that had removed member 2. Its voters counted as pending ones, whose reports a rejoin needs. A removed member's report never counts, and only a leader could have replaced that entry.
- **Fix.** A rejoin needs no member that the newest configuration has removed. IDs are never reused, so a configuration that names one does not descend from the newest, and can never take effect.
- **Cost.** None. The exhaustive model has one change of the voters, and so no conflicting configurations.
- **Test.** `group.TestRejoinAwaitsNoRemovedVoterOfAConflictingConfiguration` fails without it.
