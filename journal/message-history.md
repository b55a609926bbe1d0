# A history of acknowledged messages

**Problem.** A phone acknowledged 10 messages, and a new laptop saw 0. The aims: conversations that can be listed, paged and deleted; a page
in 10 ms and no slower start with 10 GB stored; a few bytes of memory for each message; and no refusal or displaced mail because of it.

**Rule.** The history is in the replicated log, as chunks of one account's consecutive events. Memory has one line for each chunk, with the
exact IDs of its conversations. Each record replaces a range of stamps or raises a bound. [Storage](../docs/design/storage.md#histories)
describes the result, and package `delivery/transcript` the index.

## Where the events go

Only the chosen row was built. The others' numbers are calculated for 30 million events.

| Option | Numbers | Verdict |
|---|---|---|
| Keep them in the mailbox, like a token that never acknowledges | 32 bytes of memory and 28 of each checkpoint an event: 1 GB and 840 MB. They would pin their pairs, and count as unread. | Rejected |
| The [archive's sorted runs](aging.md), by account and conversation | 120 MB of index to load at each start. A run is dropped whole, but accounts differ in their days, and one deletion would rewrite 640 runs. | Rejected, although I expected to reuse it |
| Positions of the events, in index pages on disk | The log is a ring, so each trim moves the events and voids the pages. | Rejected |
| A chunk for each conversation | With replies to posts, most conversations have one or two events: 48 bytes each. | Rejected |
| A store beside the log | It needs its own replication, cipher, restore and followers. | Rejected, as for the keys |
| **A chunk for each account and period** | Below | Chosen |

A Bloom filter of a chunk's conversations would bound its memory, and serve a page. But the *list* must know which chunks have a conversation
that no later one has. With a filter it reads every chunk of the account; with exact IDs it reads one for each listed conversation at most. IDs of 32
bits would hide a conversation in one of 8,600 accounts that have 1,000. So they have 64, and the worst case is 8 bytes a message, when each is its own thread.

## When an event enters

| Option | Verdict |
|---|---|
| A second record at its arrival | It doubles the bytes on the path of every message. A crash between the two leaves a hole, and a tentative message needs its own case. |
| In `Apply`, when the mailbox frees it | A replay from a checkpoint can meet the acknowledgement before the policy. And behind one closed laptop, a read would scan 30 days of events. |
| **The first acknowledgement appends references, before its own record** | It reads nothing, so acknowledging 100,000 cold events waits for no disk. An account without a history pays one comparison. |

A read also walks the events that no token has acknowledged, so the newest messages are never missing from a conversation. A deletion first adds those, and then
drops them, so it needs no tombstone. Its price is that it rewrites chunks, and is not atomic: after an error the client repeats it.

## Space

The history is in no account's usage, so no allowance can depend on it. It gets what mail leaves of the shared three quarters, which keeps the live data under
half of the log. `TestHistoryYieldsToUnreadMail` fills two mailboxes with and without a full history, and requires the same count. An account over its share loses a
sixteenth at a time, in turn with the others; cutting the first one to its equal part would have taken it all from one account.

That eviction [lost data](history-and-free-space.md), and [has been removed](history-is-confirmed-data.md).

## Lost records

| Case | Choice |
|---|---|
| A late tail has acknowledged messages | They stay out. Through the mailbox a device could see them twice, and by their old stamps they could undo a deletion since. |
| A late tail shows that the account was created again | The whole history goes, because a recovered message of the former owner can be anywhere in it. |
| The keys directory has another lineage than the log | It goes at that start, without waiting for a tail. The mailbox stays, as before. |

## Measurements

`BenchmarkLargeHistory`, one run each on four reserved cores and a disk that others were using. The chunks are written directly, as packing leaves them.

| Commit | Restart: empty; with 10 GB, s | 100 largest accounts from the device, p50 and p99: list; page, ms |
|---|---|---|
| Before c92228fa | 0.20 to 0.21; 0.44 to 0.49 | 2.8, 8.2; 0.9, 8.1 |
| 99046ded | 0.25 to 0.27; 0.62 to 0.63 | 3.1, 9.0; 0.9, 8.6 |
| da0a7bd6 | 0.24 to 0.25; 0.58 to 0.74 | 4.6, 12.7; 1.7, 11.0 |
| b09d2f08 | 0.16 to 0.17; 0.33 to 0.39 | 2.3, 6.1; 0.8, 6.5 |
| cb8d53a9 | 0.18 to 0.21; 0.34 to 0.36 | 3.1, 4.8; 1.0, 4.8 |

**A start is slower by the index**, 50 MiB. At first that also counted five times towards the interval between checkpoints, which would have let a replay grow
by 250 MiB. It now counts twice, so the longest replay stays at `checkpoint_bytes` for this shard. Loading the index after the start would remove the rest, but
followers and acknowledgements would then need a state for an account whose index is absent.

The last two rows ran one after the other, so the gain over da0a7bd6 is not from the changes below, but probably a quieter disk. Two changes came from a profile with 5 GB, six restarts each:

| Change | Restart, s | Verdict |
|---|---|---|
| None | 0.33 to 0.41 | |
| A start no longer searches the skipped log for a trim's marks, which was one cold read for each 32 MiB | 0.26 to 0.34 | Kept, as a slow disk pays a seek for each. At 10 GB the gain is within the noise. |
| With that, one allocation for a record's conversations, and one for its items | 0.30 to 0.33, and 3 MiB more heap | Dropped |

What remains is 0.03 s in opening the log, and 0.13 s in reading, decrypting and applying the index, at about 400 MB/s. Only loading it after the start would remove that.

Real processes, over HTTP: one account with 183,600 messages in 60 conversations, compared whole after the fill, a restore from the replicas, and a move of
3.4 to 4.7 s. Pages took 1.1 to 1.6 ms, with a p99 of 5 to 14.

**The first list there took 58 to 136 ms, and later ones 3.** I blamed the busy disk, and doubled the concurrent loads, which changed nothing. The look-ahead
loaded every chunk of a conversation that it had not yet read, 32 at a time. It now assumes each planned chunk's conversations, and the first list takes 13 to 26 ms.
The benchmark had hidden it, because its conversations are mixed.

| `BenchmarkAgedShard`, 7,500 accounts, the last 3 of 20 minutes | No history | All keep one |
|---|---|---|
| CPU a message, which is two events, µs | 29 | 118 |
| Appended bytes a message | 1,282 | 3,511 |

Packing is half of that CPU: each unpacked event is one random read, and asking whether it is in the page cache costs twice the read. `cachestat` would be one
system call in place of three, but it counts a page that is still being read as present. On a completely full disk, the references also use up the
acknowledgements' reserve sooner.
