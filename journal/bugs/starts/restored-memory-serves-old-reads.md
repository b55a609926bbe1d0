# A virtual machine restored with its memory served old reads

**Found by** an independent check. Until a keepalive revealed the restore, the relay showed old statuses and acknowledged events, also to a token that had since been revoked.
This is fixed for a relay that reaches a replica, and **open** for one that reaches none.

**Cause.** Only another relay can reveal such a restore ([why](../../restored-memory.md#detection-does-not-work)), and a read asked none.

**Fix.** Every `GET` of an account first pings the primary, or the other replica while that is silent. A replica answers only on a stream that is open at both ends. A restored process has none, and gets a new one only
after a comparison that ends it. Its waiting reads then get 503. Concurrent reads share a ping, and nothing is written, so a full disk does not stop them.

A later independent test found that the stream of many accounts and `whoami` skipped the ping. Now `whoami` follows the rule of its token's shard, and every subscription waits for a ping that follows it.
That replaces the stream's commit at its start, whose result was ignored.

**Cost.** One round trip for each read: the median of 50 rose from 1.8 to 83 ms at a round trip of 80 ms, and from 1.7 to 2.5 ms on loopback, on a loaded machine. A long poll or a stream pays that only when it starts.
When all replicas fall silent, the reads of the next 3 s wait until those have passed. Frames 21 and 22 are new; a replica of an earlier release ignores them, and counts as silent.

## Why the rest cannot be fixed

A restored process that reaches no peer is in the same state, and gets the same inputs, as one that was merely cut off. The latter must give its failure notices within 5 minutes, to a token that it
cannot check with anyone. So the former answers that token too. After 3 s without a replica, the relay therefore serves reads as before, and so does a process that was in that state at the snapshot, until a link forms.
The same holds for the earlier of two processes with one key, while a partition hides the later.

A commit before every read, with 503 when there is none, was tried: it passes the open case's script, but an isolated relay then answers no read. Excepting reads that lead to a notice, as after a pause, keeps the bug
for every account that has one, and still closes all mailboxes of a two-relay network while one relay is down. An old read destroys nothing: each write and each denial needs a commit.

That exception was then built too, with a relay that counts as paused while it reaches no replica. It passes the script, and fails two fault tests of a plain partition.
`TestRelayThatMayHaveBeenRestoredWaitsForAReplica` requires the read. In `TestFailureNoticeSettlementAndRetry` the cut-off sender's client, which reads to the end of its events, still got 503 after 5 minutes.
So refusing harms an ordinary fault, and closes only part of a rare one in which nothing is lost.

**Test.** `scenarios/restored-memory-serves-old-reads`, `restored-memory-serves-event-stream` and `TestReadAfterARestoreWithMemoryIsRefused`. `scenarios/cut-off-restored-memory-serves-old-reads` is the expected failure.
No real virtual machine was restored. The scripts overtake a cut-off process with a second one, and the Go test replays a seeded run.
