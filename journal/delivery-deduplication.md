# Exact deduplication in bounded memory

## The problem

A watermark per pair is enough if the sender forwards only what it has committed. Forwarding before the commit is faster, but
then a sender can crash and forget a message that the recipient has. Its client sends it again, and it arrives with the same ID
and a new sequence number. Retrying a failed message does the same. So the recipient must also remember IDs.

## Is forwarding early worth it?

Simulation: 80 relays, 4,000 accounts, 1,000 messages/s for 30 s, 80 ms round trip, the relays of 8 hubs paused for 12 s; three seeds.

| Forward | p50 (ms) | p99 (ms) |
|---|---|---|
| **at once** | 201, 201, 201 | 410, 410, 422 |
| after the commit | 287, 287, 283 | 524, 492, 504 |

Waiting misses the 500 ms target in two runs of three. The second row is a one-line change, setting `awaitsCommit` on every
message, measured with the commit polled every 2 ms.

## What to remember

These were compared by arithmetic, and only the last was built.

| Option | Why not, or why |
|---|---|
| Every ID for 10 minutes | 30 million IDs at 50,000 messages/s, and a later cancel request would be answered "no" wrongly. |
| A Bloom filter | A false positive is a lost message with a receipt. |
| **IDs above a floor that the sender supplies** | One ID for a quiet pair, and one window for a busy one. |

The obvious floor, "my oldest pending message", is wrong in three ways, and each needed a rule:

1. The outcome below it may not be committed yet. A restored sender would ask again about an ID that is gone.
2. A failed message with an unknown outcome is not pending, but will be asked about.
3. A restarted sender does not know what it forgot, so its floor must not release the IDs of earlier incarnations.

Pairs have to go too: a typical relay meets over 100,000 new ones a day. The first plan was to drop a pair once its last epoch is
retired. But a network may never publish another epoch, and a full table would then refuse new senders for ever. The horizon is
therefore (epoch, sender's time), and the time part is used only when the table is nearly full. A wrong clock can then cause a
needless "unknown", but no duplicate.

The sender needs an index by idempotency key and one by ID. Half of the ID depends only on the key, so one index does both. Its
size was first going to be capped by count alone, but a million keys last only 20 s at 50,000 messages/s, which is less than a
client's timeout. Keys now last at least as long as the message timeout, and the hard cap refuses sends.

## Does the test notice?

`TestPromisesHoldUnderRandomFaults` passes 3,000 seeds. To see that it can fail, each rule was removed in turn:

| Rule removed | Seeds of 200 that fail |
|---|---|
| the floor stops at unsettled messages | 198 |
| a receipt waits for the commit | 147 |
| the floor waits for committed outcomes | 104 |
| compaction copies pairs | 104 |
| a message waits for `previous` | 23 |
| an uncommitted notice never says "no" | 16 |
| a retry waits for its commit | 15 |
| a floor releases only its own incarnation | 6 |
| a never-sent message with a key is "unknown" after a restart | 1 |

The first version of the checker demanded two things that are not promised, and was corrected:

- A `delivered` event by the deadline. With a stalled replica the message is delivered but the event waits. It now requires
  a notice or the status `delivered`, and checks at the end that such a message was really received.
- Order for a message that failed before it was ever confirmed, was lost in a crash and was then submitted again (5 seeds of
  600). Later messages had rightly passed it. Exactly those messages are now treated as retries.

## Late log tails

The first version remembered the highest stamp that it had taken from a late tail. Review showed that compacted copies are
out of stamp order, so that could drop a message. It now keeps the exact set.
