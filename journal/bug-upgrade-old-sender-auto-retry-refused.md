# A new account refuses an earlier version's automatic retries

- **Found by** an independent test of [the fix for duplicates](bug-upgrade-auto-retry-repeats.md), which caused it.
- **Symptom.** Messages with `auto_retry` that 748df51 saved ended as `forgotten` once their epoch was dropped, although their recipient was never created again.
- **Cause.** The recipient needs the epoch of its first request as evidence, and only 748df51 stores it.
- **Open.** No fix was attempted. This version could store an account's first epoch too. `CompleteFrom` also marks data loss, so reusing it affects other answers.
- **Test.** `scenarios/upgrade-old-sender-auto-retry-refused`, an expected failure.
