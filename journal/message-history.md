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

Eviction is final. A disk that something else fills, or a small replica, shortens histories for good.

## Lost records

| Case | Choice |
|---|---|
| A late tail has acknowledged messages | They stay out. Through the mailbox a device could see them twice, and by their old stamps they could undo a deletion since. |
| A late tail shows that the account was created again | The whole history goes, because a recovered message of the former owner can be anywhere in it. |
| The keys directory has another lineage than the log | It goes at that start, without waiting for a tail. The mailbox stays, as before. |
