# Create after restore splits account

`account create` during a restore puts one account on two shards.

- **Found by** an independent test.
- **Symptom.** One account comes to exist on two shards, and each restart switches the one that clients reach. Trigger: a relay with two shards is restored from a backup that predates carol, whose data is in the log of shard 1. "account list" lacks her during the restore's wait, so the operator runs "account create carol", which chooses shard 0. Later the relay is restarted twice. CONTROL=1 uses one shard. Expected: as with one shard, the new key joins the existing account (or the command is refused), and carol's token and unread message survive every restart. Got: after every other restart carol's token gets 401 and her mailbox is unreachable.
- **Cause**, from reading. internal/relay/accounts.go:173 chooses a shard before the logs are replayed. account_restore.go:18 then gives the account, at each start, to the shard that accounts.db does not name.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/create-after-restore-splits-account`, an expected failure.
