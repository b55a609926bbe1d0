# A Go Sender sent nothing while its opener's shard had no majority

- **Found by** an independent check of dc4c931b.
- **Symptom.** Messages of accounts on serving shards failed with another shard's 503 `not_ready`.
- **Cause.** The `Sender` replaced its opener only after 401 or 403. A `Follower` did so after `not_ready` too, but only once it had connected.
- **Fix.** Both do so after any `not_ready`. The `Sender` tries its candidates concurrently, because a lookup waits for a shard without a leader.
- **Cost.** While a relay is not ready, each attempt to connect adds up to 16 `whoami` requests.
- **Test.** `TestStreamsOutliveTheShardOfTheirOpener`, which fails without the fix.
