# The Go Follower raised no notice for a reused idempotency key

- **Found by** an independent test of the clients and connectors.
- **Symptom.** A key was used again after its expiry, and the relay went down. The only outcome of that ID was the earlier message's `delivered`.
- **Cause.** A `delivered` event named no send, so it held for every later one with its ID.
- **Fix.** `sent` and `delivered` show the `deadline` that their records already had, so one comparison serves all outcomes. Each is about 40 bytes longer on the API. Forgetting outcomes at each send was rejected: a `Follower` can read the old event after the new 202.
- **Cost.** A sender reads about 80 more bytes for each message. The log is unchanged.
- **Test.** `TestFollowerRaisesANoticeForAKeyThatIsReusedAfterItsExpiry`, which fails without the fix.
