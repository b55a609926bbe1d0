# What the recipients of one message can share

**Problem.** [Messages to several recipients](several-recipients.md) worked, but with 100 recipients a delivery took 1.14 times the CPU of a
separate send (target 0.5) and 0.70 of its log bytes (target 0.33). The body crossed the network once for each recipient.

**Result.** The log takes 0.29 and the links 0.38. **The CPU time is 0.98, and no sharing can make it 0.5.**

All figures are from real processes at 80 ms, with `benchmarks/run recipients` and `separate-sends`: 100 lists of 100 accounts on 24 Zipf relays, so
a message reaches about 20 logs. Bodies have 100 to 400 bytes with a tail.

## Where one delivery went

Sizes in one copy of the logs, estimated from the encodings. Their sum is within 5% of the measured 707.

| Record | Bytes |
|---|---|
| The recipient's event | 115 |
| Its confirmation | 80 |
| The sender's receipt | 100 |
| Its share of the send, and of acknowledgements | 40 |
| Its share of 20 bodies | 75 |
| Its share of 20 lists of 1,600 bytes | 320 |

A third of a separate send is 337. So even without any list the three records had to shrink.

## What each change gains

Bytes a delivery at 15,000 a second, one run each. The log's are to both replicas, and the links' include them.

| Version | Log | Links | Datagrams |
|---|---|---|---|
| Separate sends | 2,000 | 2,666 | 2.9 |
| Before | 1,425 | 2,297 | 2.6 |
| The content once to each home (111f5f44) | 1,429 | 1,946 | 2.3 |
| And the list once for a conversation (f46e3559) | 865 | 1,359 | 1.8 |
| And patches (bade30a1) | 586 | 1,066 | 1.5 |

With bodies of 4 KiB, the first two took the links from 7,461 to 3,985.

### The content once to each home

| Option | Verdict |
|---|---|
| One packet for a home, with the body under a key that each recipient's sealed header has | It needs a forwarded packet with several targets, which a former home must split, and a second path through flow control. |
| An attempt names the content by its hash, in the log's index | Whoever knew a hash could have that content delivered to an account of their own. A blocking recipient would store nothing for the others. |
| **An attempt omits the content, and the home finds it by sender and message ID** | Chosen. Sealing, order, flow control and deduplication stay per pair. A miss reuses the verdict `discarded`. |

The first entry said that the sender does not know the recipients' shards. It does, from the shortcuts, as soon as they have answered once.
The home keeps a content when it opens the request, so a full or blocking recipient costs the others nothing. One that has moved or was
deleted costs those of its former home a round trip, until the shortcut is corrected or the destination counts as absent. In three runs, 82 to
158 of 800,000 attempts missed their content.

### The list once for a conversation

This was rejected before, because a late tail would depend on a record that a trim can take. Since then a tail has come to bring the earlier
records that it refers to, so the list is just a second shared content. The price: a late tail with such a message now usually transfers the
replica's whole copy, which only one that began within a message did before.

An event refers to both parts. A chain, from the event to the body to the list, would save 19 bytes, but a trim would need a second pass to
find the live lists. Lists of under eight stay in the content: three IDs are shorter than a record and a reference.

### Patches

| Option | Verdict |
|---|---|
| One record for all confirmations of a message, and one for its receipts | About the same gain, by estimate. But a mailbox entry names one record, so every reader, copy and late tail would have to select from it, and appends would wait for the end of a step. |
| A confirmation of only account and stamp | A replay that starts after the event could not apply it. |
| Compress each bundle | Positions are offsets in the stored bytes. |
| Patch any record against its predecessor | It costs single messages time. And an entry's size would tell a replica how much its own message has in common with another account's. |
| **Patch a record against an earlier one of the same message and step** | Chosen. A bundle is read and trimmed whole, so nothing above the log changes, and single messages are stored as before. |

A copy of a patched event is about three times its size. Quotas count the whole record, and a trim already survives an estimate that is too low.

## Why the CPU time stays

**Wrong guess: half the datagrams and under a third of the log would show in the CPU time.** They gave 10%. Three alternating runs at 40,000
deliveries a second, on an idle guest with 32 cores, of the three changes and of their parent:

| µs a delivery | Before | After |
|---|---|---|
| One message | 101, 93, 94 | 84, 85, 80 |
| Separate sends | 82, 79, 86 | 89, 86, 83 |
| p99 to the last recipient, ms | 958, 606, 590 | 737, 614, 680 |

Up to 0.5% of the sends were refused in either form. The separate sends run nearly the same code in both, and in five
alternating runs of `BenchmarkMessage` the medians were 10.1 and 21.2 µs before, and 8.7 and 21.9 after.

Both forms wake the same shards at the same times, and so have the same 0.15 syncs a delivery. The baseline's stream already shares the
requests. A profile of all relays afterwards, at 15,000 a second:

| Work | Share | Could one message share more? |
|---|---|---|
| Links, replication, syncs, timers and the scheduler | about half | No: it is per batch. |
| The recipient's decision, event and confirmation | 15% | No: it is per pair. |
| Reading and writing the clients' events | 12% | No. It is 9% for separate sends, because each event names 100 recipients. |
| Saving, attempts, receipts and their commits | 18% | A little: each delivery has its own outcome. |
| Of those, all sealing and opening; forwarding | 2%; 4% | Yes |

So one packet, seal and receipt for each home, which the first entry called the only way towards half, would gain under a tenth, for keys between relays.
It was not built. With fewer logs the batches are larger and the sharing shows more: on 6 relays at 25,000 a second, one run each took 52 and 68 µs.

**Short lists cost more than separate sends**, in single runs 7 to 20% with three recipients. A quarter of the difference is the JSON of the
send, which is parsed three times so that single sends need no field of two types. 7142626b stopped packing and copying lists of under eight.
Afterwards the medians of [three noisy runs](../docs/performance.md#several-recipients) were 124 against 135 µs with three recipients, and 137 against 111 with ten.

## The message and its deliveries

The design review proposed to split `outgoing` into a message, deliveries and an attempt. The durable part is `state.Message`, one for each
delivery, and the content is in the log, so a shared object would hold only a position. It was not added. The two flags of the key binding became
`keyBindingState`, and twelve simulator seeds with `auto_retry` gave identical counters.
