# Restore on new address loses shard

A keys backup from before a relay's second shard loses that shard when it is restored at another address.

- **Found by** an independent test.
- **Symptom.** A backup that predates a relay's second shard is restored on a machine with another IP address. Trigger: back up the keys of a relay with one shard; let it grow to two shards; run "rebalance"; lose its disk; restore the backup at another IP address. Every other relay stays up. CONTROL=1 restores at the same address. ACCOUNTS_PER_SHARD=8192 runs with the default limit. Expected: "backups of the keys directory from before remain usable", "on any machine", and nothing is gone. Got: the relay reports ready with one shard and no problem about it. The rebalanced accounts get 403, their delivered messages are unreachable, and their keys are erased from the restored accounts.db.
- **Cause**, from reading. A shard without a directory is found only when a peer dials it (internal/relay/dispatch.go:23) or a move is unfinished (rebalance.go:62), and peers dial the old address. account_restore.go:71 then erases the keys, although the log's MovedTo names the relay's own shard.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/restore-on-new-address-loses-shard`, an expected failure.
