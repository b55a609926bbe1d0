# Creating accounts in batches, and listing them in pages

**Problem.** An operator who brings a community needs 5,000 accounts a second. At 6b503134 a relay created 11, one commit after another. Once
creations ran as concurrent tasks it created about 1,400, and each still had its own sync of `accounts.db`, during which the store's mutex also
blocked every read.

## Sharing the sync

A plain group commit was unsafe in format 1. Its reader takes damage for a torn append only if no valid header follows. A power loss can keep the third
frame of one write and lose the first, and the relay would then refuse to start.

| Option | Why not |
|---|---|
| No sync, since the log is the authority | The same holes, at any depth. A key would also reach the log before a full keys directory had refused it. |
| Stay in format 1: first sync a header that claims the whole batch with a wrong checksum, then the frames, then the real header | Three syncs, and the last write can straddle two sectors |
| **A flag on every frame but the first of a batch** | Chosen. Damage is a torn append unless a later batch starts. |

The cost is that damage anywhere in the last batch, not only in the last frame, passes for a crash. The log restores those records. The version line
changes only before the first batch of several frames, so an upgrade on a full disk writes nothing. The test tries every subset of a batch's sectors.

## The request

A creation takes two commits, one that proves that the shard can commit and one of the key. At 80 ms, 5,000 a second are therefore about 1,000 open requests,
more connections than one client should hold. `/v1/admin/account-batches` takes 1,000 accounts and runs the ordinary command for each, so there is no second
path through the coordinator. The client generates the tokens, which makes a repeated batch harmless.

`account create --from` reads its file with the importer's reader of the accounts file, so both commands give a row the same ID, and refuse the same ambiguous files.

| 30,000 accounts from a file; 4 relays and the command share 4 cores; 80 ms; real processes, one run | |
|---|---|
| Creation | 5.7 s, or 5,240 a second |
| `account list` of them, in 4 pages | 1.0 s |

## Pages

The whole list was ordered by handle, which only the epoch knows. Pages are ordered by ID instead, and each scans the IDs in memory for its lowest ones. That keeps
no sorted index for a rare request, and a page is right whatever was created or deleted since the last. A request without `limit` still gets the whole list.
