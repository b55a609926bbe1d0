# One message to several recipients

**Problem.** A text to 200 was 199 sends with 199 IDs, and a crash could leave some unsent. The aims: one send to up to 256 that is saved
for all or none, one ID, one stored body on each relay, and no delay from a dead, full or blocking recipient. With 100 recipients: a p99 of
1 s to the last, at half the CPU and a third of the log bytes of 100 sends.

**Result.** The function and the latency are there. The log takes 0.70 with usual bodies and 0.17 with 4 KiB. The CPU time is about 1.1, not 0.5.
The first two options under "Not built" were [built later](sharing-between-recipients.md).

## A delivery is the old message

Ordering, deduplication, retries, settlement, key binding, moves and late tails all name a message by its ID and sequence number.

| Option | Verdict |
|---|---|
| Split `state.Message` into a message and its deliveries, and key every outcome by ID and recipient | The history, its archive, key bindings and late tails would all need new formats and a second key. |
| The API repeats the send | No atomicity, and a body for each. |
| **Each recipient gets an ID that is derived from the message's** | Chosen. None of those rules changed. Only the client's boundary converts IDs. |

The index is XORed into the first byte, which is part of the idempotency key's hash, so each delivery has its own slot in the existing indexes.
The last index is XORed into the last byte. A delivered message leaves only its ID in the history, and a status must know how many
deliveries to look for: otherwise it would say "delivered" once the record of a failure had expired. The price is that the 409 for a
reused key no longer names the earlier ID, which a single send cannot convert.

A commit can be cut off after any record, so 256 records in one step are not atomic. One record lists the recipients, at 20 bytes each.
Compaction and exports restate each delivery by itself.

A queue limit for one dead recipient would refuse the whole send, and so stop a chat. Such a delivery is saved and fails at once.

## One body

| Option | Verdict |
|---|---|
| Events refer to the position of an earlier one, within a bounded distance | A trim copies account by account, so the copies are far apart, and the body would be stored 100 times again. |
| A record of the content, with a reference count | A replay starts anywhere. It can see the count reach 0 before it meets the copy of an older reference. A mailbox entry also has no space for the key. |
| **A record of the content, with the position of its latest reference** | Chosen. The index is a function of the records from any start. A dead content is copied at most once more, and takes 80 bytes of memory until a trim. |

Reading the design for hazards found one: a start can know a content that the previous run had already asked the replicas to trim.
So new events refer only to contents of their own run.

Quotas count the whole content for each event. An export has a copy for each, so anything less would make accounts unmovable.

## Measurements

Real processes on an idle 32-core guest, with the [workload of the manual](../docs/performance.md#several-recipients): bodies of 100 to 400 bytes
with a tail, and 100 recipients on about 20 logs. Three runs each. Separate sends took 80 to 86 µs in seven of nine runs, and otherwise 103 and 108.

| Version | CPU a delivery, µs | Bytes on links | Datagrams | p99 to the last, ms |
|---|---|---|---|---|
| Separate sends | 84 | 2,660 | 2.6 | |
| The first version | 109, 102, 97 | 3,530 | 3.4 | 926, 918, 901 |
| Recipients as indexes in the epoch | 91, 92, 95; on another guest 103, 100, 101 | 2,250 | 2.3 | 590, 688, 524; 999, 573, 680 |
| And a cache of named lists, and one decoding of each event | on that guest 90, 90, 101 | 2,250 | | 573, 508, 705 |

Up to 0.35% of the deliveries were refused, and up to 0.94% of the separate sends. In the runs that printed when, that was in the first second,
in which 10,000 pairs need their keys.

**Wrong guess: the send is a large part of a message's cost.** It is 6% of a profile. Sealing, flow control, deduplication, the receipt and
two clients' events remain for each recipient. And the list is six times the usual body: as 100 IDs it made each attempt two datagrams,
and as names and IDs it makes each event 5 KB of JSON instead of 0.6. So the first version cost more than separate sends.

With a new list for nearly every message, key agreements were 30% of the largest relay's time in both forms.

Of the 707 bytes that a delivery adds to the logs, about 305 are its own records, and the rest its share of 20 contents, which are mostly the list.

**Single messages are no slower.** On 8 reserved cores, 8 Zipf relays at 80 ms and 30,000 messages a second took 103, 96, 98 and 104 µs a
message at ce25592b, and in alternating runs 100, 95, 100 and 104 at 3ebebda7. Their p99 was 344 to 508 ms, and 324 to 467.

## Not built

| Option | Estimate | Why not |
|---|---|---|
| Store the list apart from the body, once for a conversation | Log bytes 0.40 | A late tail's messages would depend on a much older record, which a trim can take before the tail turns up. |
| Send the body once to each home, and then its hash | About 300 of the 2,250 bytes; most of them for large bodies | The sender does not know the recipients' shards. A miss needs a new verdict and a round trip. |
| One packet, record and receipt for all recipients of a home | The only way towards half the CPU | Sealing, order and deduplication are all per pair. It needs keys between relays, and so another trust model. |
