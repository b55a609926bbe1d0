# A message with `delivery: "no"` arrived when its key was repeated

- **Found by** an independent test of the core.
- **Symptom.** A message was cancelled, and its shard then had over `failed_messages` later failures. Repeating the send delivered it.
- **Cause.** An evicted failure kept its idempotency key only if it might have arrived.
- **Fix.** Every evicted failure keeps its key.
- **Cost.** One entry of the history for each, for an hour.
- **Test.** `meshtest/timing.TestEvictedDenialKeepsItsIdempotencyKey`.
