# Finished import accepted again

A relay with several shards accepts a finished import again.

- **Found by** an independent test.
- **Symptom.** A relay with two shards accepts an export file a second time, and serves the outdated account. Trigger: an account that was rebalanced to shard 1 moves to relay B and back (file back.export), then to B for good; then "account import back.export" is repeated. CONTROL=1 uses one shard. Expected: "an import that has finished is refused". Got: the import succeeds. A revoked token works again, and a message gets "delivered" but never reaches the account's real home.
- **Cause**, from reading. internal/relay/shards.go:178 chooseShard returns the first shard that knows the account, not the one with its latest move counter.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/finished-import-accepted-again`, an expected failure.
