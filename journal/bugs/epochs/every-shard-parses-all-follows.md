# Every shard parsed an epoch's follows to compare its handles

- **Found by** the profiles of [run 39's rehearsal](../../scale-runs.md#39-full-size-again).
- **Symptom.** A revision of 32 MB saturated the hosts that 170 relays shared for 5 s. The p99 was over 3 s for 15 s, and 39 of 50 groups raised their timeout factor to 4 or more, which lasts for minutes.
- **Cause.** To list the renamed accounts, each shard checked the syntax of the whole revision. That is nearly all follows, which the comparison does not read.
- **Fix.** It checks the whole hash, but parses only the IDs and handles: 23 ms instead of 90 to 93, in three alternating calls. The worker that applies the revision still checks all of it.
- **What remains.** Each shard hashes the revision twice, here and when it loads the epoch. That detects a damaged cache.
- **Cost.** None.
- **Test.** `graph.TestParseRevisionHandlesGivesTheSameTableAndDetectsDamage` tests the new function. No test measures the time.
