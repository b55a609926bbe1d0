# Former home names wrong relay

`moved_to` can name the old home's own shard.

- **Found by** an independent test.
- **Symptom.** A relay with two shards answers wrongly for accounts that have moved away from its second shard. Trigger: run "rebalance", then export, import and discard each account. CONTROL=1 uses one shard. Expected: "the old home answers every request for the account with 403 and moved_to", the new relay's ID. Got: for a rebalanced account, moved_to is the ID of the old home's own second shard.
- **Cause**, from reading. After the discard, internal/relay/placement.go findByNames routes to shard 0, whose MovedTo (internal/delivery/hosting.go, discardAccount) dates from the rebalance.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/former-home-names-wrong-relay`, an expected failure.
