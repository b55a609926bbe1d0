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

A late tail could still repeat every message in it that the client had read, which is up to two hours' worth on a typical relay.
Review found a worse case: the tail holds compacted copies of messages that survived, so one that was read and acknowledged
*after* the `data_loss` event came again. Three kinds of evidence now prevent a repeat:

| Evidence | How it is used |
|---|---|
| The message was in the mailbox at the override | Its stamp joins the set above. |
| The tail holds its acknowledgement | The tail is read twice, acknowledgements first. |
| The client's cursor was at or past it | The cursor keeps that stamp when it passes `data_loss`, and the late copy keeps its old stamp. |

Treating the cursor as an acknowledgement was rejected: two devices can share a token. So was "at or below the stamp", which
drops the first tail's unread messages after a second loss. Evidence counts only within its own incarnation, so a restart between
a message and its acknowledgement still gives a repeat. One case cannot be prevented: a sender that is still retrying, with a
clock ahead of the horizon, reaches a relay that has no record of the message.

## Independent review of the two corrected checks

Verdict: both corrections were right, because P1 promises delivery or a notice, not an event, and P2 orders what the relay took.
But the result was less strict than the promises, and was tightened.

| Gap | Now |
|---|---|
| No deadline was checked once the sender's relay had restarted or the account had moved. | Every send and retry has one. It is extended only if the relay was down at it, restarted with a stepped clock, or the account moved. |
| The status `delivered` was checked only at the end of the run. | If the recipient's relay is up, its client must have read the message by the deadline. |
| The exemption from order also covered records that survived the crash. | It covers only those that the crash loses. |
| Exempt and retried messages could arrive in any order. | Each must arrive in the turn of one of the sends that its relay took. |

The product passed 500 seeds unchanged. Planted bugs, as seeds of 40 that fail:

| Bug | Before | After |
|---|---|---|
| a restart begins the deadline again | 0 | 38 |
| a retry's deadline is 3 s late | 23 | 31 |
| a retry does not name its `previous` | 0 | 0 |

The last breaks no promise: the messages that it overtakes are barred, and fail with a true "no".

## 2,174 `forgotten` requests in four minutes

A run of 2,560 real relays counted that many, long before any pair could be dropped. They were late copies: the run was overloaded
(517,387 duplicates), and a copy that arrives after its pair's floor has passed it gets the same verdict as one behind the horizon.
Its sender has committed the outcome by then, and ignores the answer. A pending message would have failed at once, and that run
had no failed message.

The two causes now have separate counters, and the sender counts real failures. In 500 seeds of the model, 547,818 messages gave
6,792 copies below the floor, none behind the horizon and no such failure, which the model now forbids. Pausing 8 of 40 real relays
for 15 s did not reproduce a single one.
