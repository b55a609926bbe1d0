# A recorded check of the new rules

This check was written apart from the code that it tests. It covers the changes since 6b503134: two timers, void tokens, `to_id`, the absence
tolerance, and the reshaped delivery engine, replication and account logic. Every result is from real processes on loopback, one run each. Other
programs shared the 32 cores, at a load of 20 to 140, so the times are not benchmarks.

**No run showed a lost, repeated or altered message, a false outcome, or an accepted revoked or void token, within the stated bounds.** The check found one unstated
bound of P1, and five passages that disagreed with the behaviour. One run failed through a bug of its load script.

## What is promised, and how it was checked

| Promise | What the record had to show |
|---|---|
| P1 | Every 202 has a `sent` event, and is seen or has a notice within `message_timeout` and 30 s. `delivered`, `yes` and `no` are true, and `unknown` is settled. |
| Two timers | Without `auto_retry`, `retry_until` follows only a reboot, a move, or a clock step and a start. It says `unknown`, and comes within 35 s of the reboot or import. No attempt ends early. |
| P2 | Each message is seen once, unaltered, by its recipient, in the pair's order. A repeated key gives the same ID, or 409 for other content. |
| P3, P4 | One digest and address for each epoch. A message arrives in the epoch of its 202. No relay counts a loop. |
| P5 | A send that got only 4xx or `not_ready` is never seen. |
| P7 | No `data_loss`, `recovered` message, refused cursor, lost acknowledgement or exit. Every relay is ready at the end, without an operator. |
| Tokens and reads | Issued tokens work. Revoked and void ones never do. All of an account's tokens, reissued ones too, read the same events. |
| Handles | A send with `to_id` reaches that account or none. One without it reaches the handle's account in the epoch of its 202. A relay that no fault concerns stops resolving a handle within 2 s of the publication that takes it away. |

Not checked: P6, the rejection of a wrong address, hostile relays, full disks, CPU starvation, lost unsynced writes, restored keys directories,
`accept-data-loss` with late tails and the quarantine, the isolation of a hot recipient's neighbours, push, and anything that takes an hour. Groups do not run yet.

### Where the documents disagreed

| Statement | Behaviour | Now |
|---|---|---|
| Between export and import, the notice is at the old home. | A forced redirect voids the tokens there, so nobody can read it. Run 5 had 7 such notices, after 64 to 68 s against a limit of 60 s. | A stated bound. Serving a void token could serve a revoked one. |
| Only a reboot or a move gives an early notice. | So does a plain restart after the calendar has stepped forward: 18 in run 1. | Corrected |
| A retry after that notice only starts a new timeout. | It also goes to the end of the pair's order, and takes the active epoch: 2 in run 1. | Corrected |
| Only the reasons from `blocked` on end the attempts at once. | So does `key_unusable` for a lost key: 55 in run 1. | Corrected |
| The notice comes by `deadline`. | With a slow calendar it can be 20 s later. This is from [the design](two-timers.md#costs), not from a run. | Corrected |
| P5: only a relay without any peer refuses with 503. | One with six peers did, for a whole partition. | Corrected; see [below](#the-main-job) |

The original requirements remain stronger than [the promises](../docs/promises.md) in four ways, all stated there. A message keeps its epoch for life,
but a retry takes the active one. A pair is in order, but a retried message goes to its end. A notice comes within 5 minutes, but not from a relay that is down.
Any one disk may be lost, but the keys need a backup.

## Method

A Python client that shares no code with `client` or `internal/lab` drives 24 relays with 160 accounts and 260 Zipf pairs, at round trips of 10 to 80 ms. Two relays grow to 4 and 2 shards.
It sends by single request, stream, batch and WebSocket, repeats keys, retries, cancels and blocks, and reads with up to three tokens in four ways. Faults overlap: kill, SIGTERM, pause,
one-way and two-way partitions, loss, clock steps of up to 55 hours, a wiped data directory, epochs, moves, new keys, accounts created again and rebalancing.

| Change to the existing scripts | Why |
|---|---|
| A send stream starts with four blank lines. The former request remains, as the mode `batch`. | Both are documented. |
| A relay's ID is read once it is ready. | Its key is saved at the first peer. |
| Added faults: a new boot ID; an old copy of the data directory; a forced redirect with `token reissue`; three accounts whose handles every epoch permutes | The new rules apply only then. |
| `retry_until` without `auto_retry` is no longer always a violation. The rules in the table above replace that one. | Two timers |
| A retry after such a notice counts as a retry for the order. The notice alone excuses no other epoch. | The same |
| `forgotten` without a new key or a forced redirect, and a late notice of a moving account, are now violations. | They were excused without need. |

Account creation needed no change, because the client repeats a 503, and it does not read `/metrics`. The checker reports all of 19 doctored records, 7 of them new.

## Runs

| Run and seed | Commit | `message_timeout` | Emphasis | Faults | Saved | Seen | Violations at first |
|---|---|---|---|---|---|---|---|
| 1 | ba0cd036 | 270 s | The existing faults | 52 | 20,086 | 19,850 | 77, in three rows of the table above |
| 2 | ba0cd036 | 40 s | Reboots, compaction | 98 | 22,174 | 21,421 | 0 |
| 3 | ab6d9ca5 | 60 s | Redirects, renames, 21 epochs | 81 | 23,795 | 23,575 | 0 |
| 4 | ab6d9ca5 | 270 s | Outages of minutes | 71 | 35,649 | 34,352 | 0 |
| 5 | b820e055 | 30 s | Moves, restarts, 33 epochs | 157 | 49,732 | 48,498 | 7, in its first row |
| 6 | 2df972cd | 40 s | Seven accounts created again | 118 | 34,642 | 33,507 | 0 |
| 7 | bf5ceb2d | 40 s | None created again, the strictest check | 74 | 20,180 | 19,815 | 480, from the script's bug |
| 7 again | bf5ceb2d | 40 s | With the corrected script. A seed does not fix the timing, so the faults differ. | 79 | 24,237 | 24,018 | 0 |

A saved message that was not seen has a `failed` event, unless its sender or recipient was deleted. Each violation was traced in its timeline and the code before the checker
got a narrow, named exception for it. The load script allows one failed disk in 70 s, so a run has at most three.

In run 7, a relay was killed just before a `token reissue`, and the script could not parse the error. That account kept its void tokens, so its mailbox was never read again, and
175 `delivered` events looked false. Every violation of the run concerns that account. The script now repeats the command.

Three further observations:

- In run 6, `account delete` refused two accounts with 409, and the script created them again elsewhere without reading at the former home any more. So 111 messages have no recorded
  notice, and 16 more neither notice nor arrival. All have a sender that was created again, and the check says nothing about them.
- Run 3 sent 30 messages to a handle's former account. All lacked `to_id`, and their relay was partitioned from the epoch, which is a [known issue](../docs/known-issues.md#a-handle-does-not-identify-an-account).
- In run 5, `overdue_messages` stayed at 1 on a relay that had no such message of a served account, but held an exported copy. I took it for a stuck message. The gauge probably counts that copy until its discard; no test confirms that.

## The main job

`meshlab bench` with 24 relays, 5,000 accounts, Zipf placement with 30% on the largest, 80% conversations, `--rtt 80ms`, and 500 messages a second for 120 s. The faults are a kill of four relays,
a pause of the three hubs' relays, a wipe and later a kill of the largest, a restart of six, a partition of seven for 20 s, and two epoch changes, one of them in the partition.

| Commit | Seed | Variant | Saved and delivered | Eligible but refused | p50 | p99 | Worst window |
|---|---|---|---|---|---|---|---|
| ba0cd036 | 1 | | 56,548 | 549 | 223 ms | infinite | infinite |
| ba0cd036 | 1 | `max_absent_relays` 0 | 57,513 | 0 | 219 ms | 438 ms | 999 ms |
| c8e0d8d1 | 2 | 4 shards on the largest relay | 56,593 | 121 | 211 ms | 479 ms | infinite |
| 2df972cd | 3 | The same | 57,104 | 32 | 207 ms | 373 ms | 11.4 s |

Every count of violations is 0 in each. All the infinite latencies are in the partition. The first two rows show the price of the [absence tolerance](restore-with-absent-relays.md), which had only been simulated: a relay
on the small side refuses sends until the partition ends, even to recipients on its own side.
