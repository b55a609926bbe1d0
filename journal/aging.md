# A relay that does not slow down with age

**Problem.** After 20 minutes at its peak, a relay with 200,000 accounts needed 19 s to restart instead of 4.4, and had 6.3 GiB and rising. A start verified and
replayed its whole log, and every idempotency key, pair and fingerprint of the last hour stayed in memory.

**Rule.** Everything stays in the replicated log. A checkpoint is a compaction pass that refers to events and runs instead of copying them, and old keys and
idle pairs move to immutable sorted runs, of which only an index is in memory. [Storage](../docs/design/storage.md#checkpoints) describes both.
