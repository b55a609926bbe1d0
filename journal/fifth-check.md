# Fifth independent check

This check was written apart from the code that it tests, and covers the changes since 2d12b00. The results are from **d658d74**: real processes on
loopback, one run each. Other tests shared the machine, so the times are not benchmarks.

## Method

A separate client and record checker, which share no code with `internal/lab/history`, drove `hypermesh cluster up` with 30 relays, 3,000 accounts,
Zipf placement, `--rtt 80ms`, scaled tables and `process.accounts_per_shard=150`. The largest relay had 750 accounts in five shards.

589 accounts sent 200 to 300 messages a second, 80% of them in conversations and a tenth with `auto_retry`. A third each used single requests, the
send stream and the WebSocket. They read by long poll, server-sent events, the event stream or the WebSocket. Unconfirmed sends were repeated with their keys,
and so was one saved message in 15, up to 200 s later.

| Promise | What the record had to show |
|---|---|
| P1 | Every 202 has one `sent` event, and is seen or has a `failed` event within 300 s. `delivered`, `yes` and `no` are true, and `unknown` is settled. |
| P2 | Each message is seen once, unaltered, by its recipient, in the pair's order. A repeated key gives the same ID. A retry adds no copy. |
| P3, P4 | One digest for each epoch. A message arrives in the epoch of its 202, with the documented exceptions. No relay counts a loop. |
| P5 | A send that got only 4xx or `not_ready`, and was then abandoned, is never seen. No message fails early, or while its relays are connected. |
| P7 | No `data_loss`, refused cursor or exit. Every relay is ready after the faults, without an operator. |
| Tokens and reads | Issued tokens work, and revoked ones get 401. A second token's read at the end has the same `message` and `sent` events. |

A loss, a duplicate, a swap, another body and another epoch were put into one record, and each was found.

Not checked: P6, hostile relays, NAT, `retire`, push wake-ups and real power losses. A reboot was a `chown`, which counts as one, and a disk image was a copy in place.

## Results

**Of 372,714 saved messages, none was lost, duplicated or reordered.**

| Concurrent faults, beside epochs, moves and key changes | Saved | Seen |
|---|---|---|
| Kills, pauses of up to 70 s, reboots, partitions, 10% loss, failed disks | 132,430 | 132,430 |
| Failed disks with their replicas paused; five wrong clocks | 88,072 | 88,066 |
| One relay out for 305 s, a kill of the others, partitions, kills during `rebalance` | 68,860 | 68,721 |
| Outages of 75 s that end with an older image and paused replicas; small queues and frequent compaction | 83,352 | 83,352 |

Of the 145 that were not seen, 144 failed with a notice, and one was still pending before its deadline (finding 2). Another 1,569 messages from or to
an account that was deleted later were left out of these checks.

The runs had 160 kills, 34 clean stops, 91 pauses, 16 reboots, 7 partitions, 69 calls of `rebalance`, 43 revisions, 19 new bases, 148 moves, 45 rotated
keys and 4 accounts that were deleted and created again. 17 disks failed: 2 erased, 2 damaged, 3 with older data, 2 with older keys too, and 8 older images of both.
Most backups were older than an import, an export and a new key, and some than new shards.

19,964 repeats got their first ID, 1,290 refused sends were never seen, 2,329 tokens got the expected status, and 771 second reads were equal.

Twelve earlier runs, on 18c82c6, e2d790a, f6dfc82, e680249 and 2e2ab0d, saved 911,879 messages, also without a loss, duplicate or reordering.
Three starts in them found the keys directory locked. The client had started the relay again too soon after a kill; that ended once it waited for the lock.

**Upgrade.** 2d12b00 created 12 relays and saved 1,472 messages, some of them pending or unread. Two relays were killed, and one data directory was erased.
After `cluster up --resume`, an old export was imported, two relays were rebalanced, and one was restored from an old backup of its keys.
All 3,008 messages arrived once and in order. Cursors, idempotency keys, tokens, a revocation and a block survived.

**Known faults.** All 16 scripts that showed a fault of 2d12b00 pass. Of their six Go tests, run on e2d790a, three pass and three no longer apply: one calls a changed function, one
does not tell the relays their machine, and one expects a relay that was restored with its memory to go on, where it now exits.

## Findings

| | Finding | State |
|---|---|---|
| 1 | With 5 of 30 clocks wrong, two moves to a relay 48 h ahead failed 36 pending messages at once, as `unknown`. An earlier run had one such message. Every later outcome was true. At the second move, only one shard of that relay reported its offset, so the likely cause is an unknown one. | `promises.md` now states the condition. The behaviour is open: each shard measures alone, and two dissenting peers of seven suffice. |
| 2 | After an account is deleted and created elsewhere, a pair's new messages wait behind one that is pinned to an epoch with the deleted key, until its deadline. One waited 146 s. | Open and undocumented. No promise is broken. |
| 3 | `account discard` directly after a successful import is often refused with "import the export first, or use force". A repetition within 10 s usually succeeds. | Open. The error should advise a retry. |
| 4 | In earlier runs with 10% loss, 16 messages took 20 to 33 s beyond their relays' own faults, and a restart of all relays took up to 46 s. | Open. It costs only time. |

## Changed fault tests

Changed tests were run in their form of 2d12b00 against 18c82c6, where that still compiled.

| Test | Change | State |
|---|---|---|
| `CongestionSlowsTheBacklog…`, `BacklogStopsGrowing…`, `StandingQueuesOfSeveralRecipients…` | Retimed; the first form failed. | [Restored](restored-flow-tests.md), by changes of the system. |
| `LostWindowIsResent…`, `NewMessagePrecedesTheBacklog…`, `SendsOfALongPause…` | A quarter of the messages; a dropped expectation; replaced. | Replaced with the first sizes and limits. Each differs in one justified point, and is as strict. |
| `RingConvergesAfterRandomFaults`, `FarEntriesYield…`, the bound on follow entries | Other scenarios for the seeds; a dropped expectation; removed. | Restored. `FarLookupsYield…` has a larger mesh. |
| `DroppingRelayIsRoutedAround` | Shortcuts were turned off. | Runs both ways. At d658d74 one case dropped nothing and failed; ff08534 forces the first drop, which loosens no limit. It still sees [far fewer drops](dropping-relays.md#after-the-overlays-rewrite) than before. |
| `MisbehavingPeerIsRejected…` | Shortcuts were turned off. | Only the first five misbehaviours also run with the default. |
| `RestartReloadsRetainedEpochs` | Counts retention from the activation. | Accepted: the rule changed, and the margin is still 1 s. |
| The overlay's invariants | Ring entries need not be verified, and the bound on advertised entries is checked only at rest. | **Weaker**, by design. |
| `StalledQueueOfOneRecipient…`, `BacklogForOfflineRecipient…`, `LastingOverloadHalves…`, `OverloadRefusesNewPairs…` | Deleted with their admission rules. The first two fail in their old form, because waiting messages no longer cause 429. | **No equal replacement.** New tests cover the new rules. |
| Tests of the commit pacer, shared commits, the inline budget, unreliable hellos and the claim cache | Deleted with their mechanisms. | Accepted. |
