# Restore recreates shard empty

Such a restore can start the shard again with an empty log.

- **Found by** an independent test.
- **Symptom.** A restored relay creates its second shard again, with an empty log. Trigger: in a network of 40 relays, back up the keys of a relay with one shard; create accounts until it has two; lose its disk; restore the backup at another IP address. No other command is run, and every other relay stays up. CONTROL=1 restores at the same address. Expected: "A backup of any age works", "on any machine"; accounts that are newer than it return from the log. Got: the relay reports ready with an empty second shard. That shard's accounts, keys and messages are gone.
- **Cause**, from reading. internal/relay/shards.go:165 initializes a shard as new if no peer has dialled it, and peers dial the old address.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/restore-recreates-shard-empty`, an expected failure.
