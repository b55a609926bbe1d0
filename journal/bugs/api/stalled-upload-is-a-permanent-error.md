# One stalled upload stopped a Follower, or failed all of a Sender's messages

- **Found by** an independent test of the fixes to the clients.
- **Symptom.** After an uplink stalled for 35 s during a large batch, both ended with 400 `invalid_request`.
- **Cause.** The relay reported its read timeout of 30 s as a permanent error. [The longer timeout of batches](../ambiguous-input/sender-batch-times-out-on-slow-uplink.md) let the client receive it.
- **Fix.** A read timeout of any finite request body gives 503 `not_ready`. The Go client also retries the 400 that earlier relays give.
- **Cost.** The Go client recognises that 400 by its text.
- **Test.** `TestUploadThatExceedsTheReadTimeoutGetsATemporaryError` and `TestFollowerReconnectsAfterTheReadTimeoutOfAnEarlierRelay`, which fail without the fix.
