# Overlapping the sender's commit with forwarding

**Superseded:** the overlap could lose a delivered message, and [was given up](commits-in-sequence.md).

## Problem

Since [an unsaved send could arrive](bugs/deduplication/unsaved-send-arrives.md), a message left only after its sender's commit. With 40 Zipf relays 80 ms apart that raised
the p50 from 152 to 266 ms and the p99 from 302 to 406. The floor, with both commits in parallel, is 120 ms for one hop and 240 for four. The target was 140 and 280.

`docs/design/delivery.md` of 96185ffc has the protocol. This entry says how it came to have that shape.

## The recipient's restart is the hard part

Forwarding at once and showing after a confirmation is simple until the recipient stops. Its log then ends with a tentative record, and two histories fit: the confirmation came and a client
has read the message, or the sender lost the send. A durable confirmation on two disks would cost the round trip that was to be saved.

| Rule for such a record | Why not |
|---|---|
| Ask the sender, and hide the mailbox until it answers | A sender can be off for a night, and a hostile one never answers. The rule for after the timeout is then the real rule. |
| Always discard it | A client that has read it gets the retry again, and two reads differ. |
| Discard it, and let cursors that have passed its stamp skip the retry | No copy and no unsaved message. But after one crash two devices see different orders, which is promised not to happen. |
| Always confirm it; forward only after the sender's own sync | The cheapest: no further record or sync. But a crash of the recipient shows a message without a 202, and one lost disk makes that an unsaved one. |
| Send the confirmation from the sender's replica to the recipient's | It would be on two disks in time. It needs links between replicas of unrelated relays, and a replica's sync is no commit. |
| **Sync the confirmation locally before showing. Discard after a crash, and confirm after a restore. Forward only after the sender's own sync.** | Chosen. |

In the last rule each side's own disk is the second copy of the other's evidence. If the recipient's disk is intact, it proves that nothing was shown. If it has failed, the sender's has not, so the
send will be committed. The two syncs lie on parallel paths, the message's and the confirmation's, so together they cost one.

What remains is in `docs/promises.md`. Two failed disks can show an unsaved send, and an independent check showed that they need not fail together: a recipient that crashes in the window
and is restored minutes later will do. The client's repetition then gave a second copy, so a restore now flags what it confirms. One failed disk can show it too, the sender's, beside a power loss of a recipient whose replica had synced a record before it did itself: that looks
exactly like an older disk image, and treating it as intact would repeat a shown message. And a rollback that nothing detects, to a snapshot between a record and its confirmation, discards a shown message. That needs the relay to stop
within a second of the snapshot.

A group has no disk of its own that a later leader consults, so it neither sends nor logs tentative messages. It holds those that it receives.

## The model

`delivery/tentativemodel` searches one pair through crashes, one failed disk, a memory restore that reuses a sequence number, and any loss, repetition and timeout: 639,000 states in the two scopes of each test run, and 9.7 million with `-large`.
Each of its eleven rules has a counterexample when it is removed. Three of them were not in the first design or the prototype:

- **Discard a pair's messages newest first.** The first search failed: a restore kept the discard of the older message and not that of the newer, confirmed the newer, and so barred the older for good.
- **A confirmation names a copy, and no range of sequence numbers.** A sender that is restored with its memory reuses a number, and a cumulative confirmation then covers the lost send. So each tentative attempt seals a random nonce.
  That also made confirmations cheap: revealing the nonce proves it, so they need no seal and no key, and one request covers all pairs of a commit that go to one home.
- **Later events wait for the commit of a discard.** Otherwise a restore that lacks the discard confirms the message behind cursors that have passed it.

The model does not cover the engine. `TestPromisesHoldUnderRandomFaultsWithTentativeMessages` does, with followers, groups and checkpoints, and now also fails if a message arrives whose every send is lost. The existing check that a
message is readable once it is reported as delivered forced one more rule: a receipt waits while an earlier tentative message hides its mailbox.

## What each part gains

Real processes on an otherwise idle guest with 32 AMD EPYC cores, three runs at a time on ten cores each. Cells list three alternating runs; the host was busy during the third. No run lost, repeated or reordered a message.

```sh
G="meshlab generate --conversation-share 0.8"
$G --accounts 5000 --relays 40 --placement zipf --rate 5000 --duration 10s --seed 404 --out zipf
$G --accounts 1600 --relays 32 --rate 128 --duration 12s --seed 405 --out quiet    # bench it with --warmup 6s
meshlab bench --workload zipf --rtt 80ms
```

| `zipf` | p50, ms | p99, ms | CPU, µs | Packets | Syncs |
|---|---|---|---|---|---|
| 6b503134 | 270, 270, 270 | 414, 414, 414 | 669, 605, 596 | 5.3 | 1.53 |
| Commits in sequence, [without the wait for the mark](quiet-disk-calls.md) | 254, 254, 254 | 406, 401, 406 | 534, 562, 579 | 5.3 | 1.53 |
| Only a recipient in the same log shares the commit | 254, 254, 254 | 401, 397, 401 | 559, 521, 608 | 5.2 | 1.54 |
| The recipient holds the message in memory | 256, 256, 258 | 401, 401, 406 | 572, 545, 613 | 6.7 | 1.50 |
| **The recipient commits meanwhile** | 164, 164, 164 | 311, 311, 311 | 573, 611, 614 | 6.3 | 1.63 |
| That without the two local syncs, which is unsafe | 156, 158, 158 | 307, 307, 307 | 526, 594, 607 | 6.2 | 1.50 |

| `quiet` | p50, ms | p99, ms | CPU, µs | Packets | Syncs |
|---|---|---|---|---|---|
| 6b503134 | 205, 205, 205 | 328, 328, 328 | 3,275, 2,995, 3,027 | 8.8 | 4.1 |
| Commits in sequence | 205, 203, 205 | 328, 328, 328 | 2,637, 2,441, 2,682 | 8.8 | 4.1 |
| **The recipient commits meanwhile** | 124, 123, 125 | 246, 246, 248 | 2,930, 2,786, 3,138 | 10.7 | 5.1 |
| That without the two local syncs | 123, 122, 123 | 244, 244, 244 | 2,598, 2,096, 3,079 | 10.3 | 4.1 |

Quiet relays are within 8 ms of the floor. Tentative messages cost 7% more CPU on `zipf`, and 14% on `quiet`, most of that for the confirmation's own sync. With a primary under 10 ms away none is sent, so near replicas and
a local network pay nothing. The same-log case is 5% of this workload's messages and does not move its median. In the engine's test it halves such a message's latency.

**Holding in memory gains nothing.** It was expected to hide a first message's hops. But the sender does not know the recipient's home before the receipt, so the confirmation takes the same hops, one commit behind, and the recipient's
commit follows it. Asking the sender directly would take a round trip too. That form is in the commit "Hold every tentative message in memory". It remains as the fallback, where logging would hide a mailbox for long or the message would not simply be accepted.

## Other clients and bodies

One run each of 2e3bd6f1 and 6b503134, at the same time on a shared machine, with Zipf relays at 80 ms and seeds 612 to 615. Every message was delivered.

| Load | p50, ms: before; after | p99, ms | CPU, µs |
|---|---|---|---|
| Streams; 40 relays, 1,000 messages/s | 221; 141 | 365; 279 | 2,124; 2,033 |
| The same with `--single-sends` | 211; 128 | 348; 266 | 2,538; 2,621 |
| `--phones`; 20 relays, 600 accounts, 300 messages/s | 205; 123 | 287; 205 | 2,953; 2,900 |
| Bodies of 16 KiB; 40 relays, 250 messages/s | 205; 125 | 365; 332 | 4,592; 4,580 |

The p99 of large bodies gains least, presumably because a first message waits for each link's window to grow, which no commit hides. With 5,000 phones the bench made no progress for three minutes, in both versions; the cause was not sought.

## Failures and wrong guesses

- **Senders with a replica over 150 ms away first sent nothing tentatively.** A relay behind a gateway has a round trip of 160 ms, and `TestRelaysWithEveryKindOfAccess…` failed with a p99 of 442 ms against a limit of 424.
  Such a sender now forwards 100 ms before its expected commit: 406 ms.
- **With 1% loss the p99 was worse than before**: 557 and 532 ms against 520, with `--loss 0.01` at 2,000 messages/s on a loaded machine. A link retransmits a lost confirmation just after the timeout, and the retry then crossed the whole path again.
  Holding a copy for a second 200 ms, which hides nothing, gave 463 and 471 ms. Still, 2% of the messages are discarded, and the pause of their mailboxes makes 19% wait for both commits.
- **A start hid committed failure notices** behind a discard that could not commit yet. They are now published again one by one, so each keeps its deadline.
- The new timing exposed the [refusal of bare handles for a round trip](recipient-ids.md), which is now fixed, and two tests that passed by luck. The random-fault model took a confirmed repetition for the latest send, although that was lost,
  and so missed a step of the clock; it failed without tentative messages too, on seed 63. And `expireKeys` relied on where compaction had left a copy of expired keys.

## The rest is batches

With quiet relays at the floor, all of `zipf`'s 44 ms above it are waits for a batch. Along either path a message is read by a batching relay four times, for half an interval each, and twice waits a whole interval for a
write's completion to be noticed. The emulated delay adds to that: a batching sender releases a datagram with its first batch after the 40 ms, three times for one hop. These are from the same runs:

| `zipf` | p50, ms | p99, ms | CPU, µs | Packets | Syncs |
|---|---|---|---|---|---|
| **`batch_interval` of 7 ms** | 164, 164, 164 | 311, 311, 311 | 573, 611, 614 | 6.3 | 1.63 |
| That, with datagrams released on time by a timer of their own | 152, 152, 156 | 287, 287, 291 | | 6.4 | 1.69 |
| 5 ms | 152, 152, 154 | 291, 291, 295 | 705, 648, 776 | 6.8 | 1.99 |
| 3 ms | 139, 139, 141 | 274, 270, 279 | 945, 898, 1,005 | 7.2 | 2.56 |
| 7 ms, and a second batch 1.2 ms after each that writes | 147, 147, 158 | 291, 291, 299 | 714, 613, 797 | 6.9 | 1.94 |

So **the emulation accounts for 12 ms of the p50 and 24 ms of the p99**, in this version and presumably about as much in 6b503134. It was not corrected. The timer wakes the relay, which a network would not, and no change inside the relay applies
to earlier releases. The test machine's kernel has no `netem`.

A second batch that reads no input should be cheaper, so that was built too ("Finish a batch when its writes have completed"): the sleep between batches begins with a wait for the writes, and one more advance sends what depends on them. On a loaded machine it gave a p50
of 164 and 158 ms against 174 and 172, for 9% more CPU. That is close to what a shorter interval gains for its cost, it helps only a relay with one processor, and it blocks in the kernel under the driver's mutex. It was reverted.

The target is thus met at 3 ms, for 55% more CPU on these relays, which use a tenth of a core each. **The default stays at 7 ms and misses it**, because CPU for each message is further from its own target.
A quiet relay does not batch, so the setting does not affect it.

## Near replicas

Owners already find them. In simulation with 40 Zipf relays in 4 or 10 sites, 4 ms across and 80 ms apart, the p99 of a save is 5.5 ms, and a conversation's p50 is 50 ms.
One gap remained: of two members, the nearer became the primary only if it more than halved the round trip, the same bound as for moving a copy. A change among members copies nothing, so a quarter and 15 ms now suffice. With members 80 and 44 ms away, a simulated commit
waits for the nearer one. Every drawback that concerns the independence of disks still outweighs any distance. [Reads](read-barrier.md) gain the same.
