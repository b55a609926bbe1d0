# Storing 600,000 accounts

**Problem.** Version 0.1 kept every account in `accounts.json`, and rewrote the file for each new account or token: 2.5 s with 200,000 accounts (real processes).
A start derived every public key from its seed, one after another. The keys directory is also what an operator backs up, with any tool and while the relay runs, so
its format has to survive a copy that is not atomic.

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A file for each account | 600,000 inodes and 2.3 GiB of blocks, and as many opens at each start. |
| A few thousand bucket files, each rewritten whole | A change still grows with the accounts, and a test cluster writes thousands of files for each relay. |
| An embedded B-tree such as bbolt | A plain copy of a file that is updated in place can be corrupt. |
| The replicated log alone | Accounts are created while the relay is stopped, and a log can be lost. |
| **One append-only file of checksummed frames** | Every prefix is an earlier state, so a running copy is valid. |

A deletion must remove the key from the disk. Rewriting the file would bring the first cost back, so the deletion is appended and the earlier payloads are then
overwritten in place. The frame header has its own checksum, so an erased payload does not hide the frames after it.

Frames hold the public key beside the seed. That costs 32 bytes for each account and leaves a start nothing to derive, where parallel derivation would still be slow on 2 cores.

| With 600,000 accounts, on a busy machine | |
|---|---|
| Open the file (benchmark) | 0.85 s |
| Append and sync one account (benchmark) | 0.4 ms |
| Create one over HTTP (real processes) | median 1.9 ms, p99 8.0 ms |

An old backup lacks the later accounts, so keys are copied to the replicated log too. Copying all of them at the first start would write 600,000 records before
serving, so the accounts of version 0.1 and of test clusters are copied only when they move or get a second key.

## Replay

One shard's log of 1 GiB replays in 4.6 s (engine alone), and shards replay in parallel. The profile is flat: cache misses in the tables of pairs and history.
A relay process with 600,000 accounts and 1,000,000 waiting messages served 4.9 s after its start. A log with an hour of pairs from 45,000 messages a second was not measured.
