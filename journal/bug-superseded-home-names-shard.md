# A superseded home names a shard instead of a relay

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a forced redirect, `moved_to` is an ID that no `status` shows.
- **Cause.** The home learns of its successor from a hosting claim, which names the shard.
- **Fix.** None; the bug is open. A claim does not say to which relay its shard belongs, so a fix needs a new frame.
- **Test.** `scenarios/superseded-home-names-shard`, an expected failure.
