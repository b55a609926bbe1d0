# Sixth independent check

This check was written apart from the code that it tests, and covers the changes since e434dfb. All results are from real processes on loopback, one run each.
Other tests shared the machine, so the times are not benchmarks.

## Method

A new client and record checker, written from the documents, share no code with `internal/lab` or `client`. They drove 30 relays with 26,000 accounts, Zipf placement,
scaled tables and 80 ms. The largest relay had about 9,000 accounts in two shards.

500 accounts sent 600 to 1,000 messages a second, an eighth with `auto_retry`. A third each used single requests, the send stream and the WebSocket. They read by long poll,
server-sent events, the event stream or the WebSocket. Unconfirmed sends were repeated with their keys. So were one saved message in 12, up to 300 s later, and 6,000 at the end; a quarter of those
had other content. A third of the failed messages were retried, and one message in 300 was cancelled. The runs with disk faults set `history_messages=500` and a small compaction slack, so that
idempotency keys leave memory; no counter confirms that they did.

| Promise | What the record had to show |
|---|---|
| P1 | Every 202 has a `sent` event, and is seen or has a notice within 300 s unless its relay is down. `delivered`, `yes` and `no` are true, and `unknown` is settled. No message fails early on a relay that is not starved. |
| P2 | Each message is seen once, unaltered, by its recipient, in the pair's order. A repeated key gives the same ID, or 409 for other content. |
| P3, P4 | One digest for each epoch. A message arrives in the epoch of its 202, with the documented exceptions. No relay counts a loop. |
| P5 | A send that got only 4xx or `not_ready`, and was then abandoned, is never seen. |
| P7 | No `data_loss`, refused cursor or exit. Every relay is ready after the faults, without an operator. |
| Tokens and reads | Issued tokens work, revoked ones get 401, and restricted ones can neither export nor create a token. A second token's read at the end has the same `message` and `sent` events. |

A loss, a duplicate, a swap, another body and another epoch were put into one record, and each was found.

Not checked: P6, hostile relays and forged watermarks, NAT, `retire`, push wake-ups, full disks, real power losses, restores with memory and nonces, and keys older than 9 minutes.
A reboot was a `chown`, and a disk image was a copy in place.

## Results

**Of 1,306,086 saved messages, none was lost or reordered. The only duplicates are those of finding 3.**

| Commit | Concurrent faults, beside epoch changes | Saved | Seen |
|---|---|---|---|
| cbdbe23 | Kills, pauses of up to 70 s, 3 failed disks, moves, new keys, accounts created again, five wrong clocks | 121,953 | 121,503 |
| 81eee35 | Two relays out for over 300 s, five starved of CPU, moves | 224,013 | 222,000 |
| 81eee35 | 7 disks that fail during a failover, full witnesses, partitions, a kill of all relays, moves | 234,618 | 234,470 |
| 81eee35 | Upgrade from 2d12b00 | 58,818 | 58,818 |
| 0fb1970 | As the first, with partitions, reboots and 1 failed disk; not run to its end | 187,418 | 185,932 |
| 0fb1970 | Upgrade from 2d12b00 | 43,534 | 43,534 |
| 0fb1970 | Upgrade from e434dfb | 42,447 | 42,433 |
| 0fb1970 with 2b514ed | As the second, without moves | 216,639 | 214,430 |
| 4d020ad | As the first, with partitions and 2 failed disks | 176,646 | 175,027 |

The messages that were not seen had a failure notice, with two exceptions. 3,070 messages, seen or not, were left out of the check of P1 because their sender was deleted later.
In the fifth run, the client failed to create a deleted account again, and was stopped while 122 messages for it were pending before their deadline. That run has no second reads.

In the last run one message was seen after `settled` with `no`. Its client's retry had waited 59 s in a paused relay, so the retry very likely followed the settlement. The checker allows only 15 s for that.

**Upgrades.** 15 loaded relays ran the earlier program. One was down with messages waiting, and one account was between export and import. Half were killed and half stopped, and one
lost its data directory or got an old backup. The new program then imported the old export, rebalanced, and went through kills, moves and epochs. A first run from e434dfb is discarded: its check of
token rights ran before the upgrade, where every token could export.

**Known faults.** All 16 scripts that showed a fault of 2d12b00 pass on cbdbe23 and 0fb1970. Of their six Go tests, on 81eee35, three pass. One does not compile and two fail,
the same three that the [fifth check](fifth-check.md) found not to apply.

## Findings

| | Finding | State |
|---|---|---|
| 1 | **P1.** 41 notices were read 301 to 319 s after their 202. Some were on a relay that ran 2% of the time, whose open streams got theirs in time. A timer that is 2 s late ends the lease, and without a commit every new read was refused, so a client that polls saw nothing. A pause of 4 s and a partition reproduce it. The others were on a relay that hardly ran. | Fixed in 2b514ed: a read that has a `failed` event ahead needs no lease. The new test fails without that. In the repeated run, the starved relays' latest notice took 273 s. |
| 2 | A relay with a slow clock starts in an earlier epoch, once in 1 instead of 6, and accepts sends in it during the 2 s of `activation_grace`. Those to an account with a replaced key fail as `key_unusable`. | Open, and now in `promises.md`. The activation could skip the grace while a relay is starting. |
| 3 | 80 messages were seen twice after their sender or recipient was deleted and created again, and the client repeated their key or retried them. The new home has no record of them. | By design. `promises.md` now states it. |
| 4 | After an outage of over 300 s, one `settled` event came 195 s after the recipient's relay had returned. | Within the promised hour. |

The fix of finding 1 has a price. A virtual machine that was restored with its memory, and reaches no replica, now shows its old events to an account that has an unread `failed` event.
Serving every read after a failed renewal would be simpler, but would show them to all accounts.
