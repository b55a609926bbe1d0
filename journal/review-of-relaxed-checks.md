# A review of relaxed checks, and a second attack on late tails

The author of this page wrote no product code. The starting commit is b09d2f08.

## Three fixes of late tails

All attempts ran on whole relays in virtual time, with one accepted loss.

| Fix | Attempt | Result |
|---|---|---|
| c8147eb7, shared bodies | The account moves first; only one replica returns; 40 bodies of 15 KB; the delivery is a `retry`; the replica has trimmed the body too; the relay restarts after the fetch, and the replicas leave | Held |
| 78097663, sends and settings | A relay with two shards; the next creation repeats the former's idempotency keys | Held. The keys last for their hour, as they do after a deletion that was not lost. |
| aa044fc1, hidden creations | The tail returns between the operator's `delete` and `create`, instead of after both | **Leak.** The hidden owner's message waited as a pending transfer, and the next creation took it. |
| The same | An account is only in the tail. The operator runs `quarantine discard`, and later `account create`. | **Leak**, by the same path |
| The same | The former owner has a device in the tail | **Leak.** The new creation listed it as a void token, with its name, and `token reissue` printed a valid one for it. |

The tests are `TestNewCreationGetsNothingFromALateTail` and `TestDiscardedCreationLeavesNoMessageForTheNext`, and ca96508b is the fix. That held in 90 random orders of two returning copies, `delete`, `create`,
`discard`, `apply` and restarts, with three kinds of tail. In 40 more the account moved first. No message passed, but the former home gave a lost creation's void tokens to the next: 8889eb30 and
`TestNewCreationAtAFormerHomeGetsNoTokenOfALostCreation`. Writing single cases had found neither leak, so start with random orders.

Another reader then ran 300 seeded orders against 8889eb30, 192 of them with a completed move. No message, token or token name passed, and 55 leaked without that fix. Each order had one loss, and deleted the account before
creating it. Contacts and sends were not asserted, and the test was not kept.

Two paths remain, and each needs an operator's command. A replacement leaves the deleted creation's token void, so `token reissue` prints one for it. And `quarantine apply` gives a later creation the former's contacts.

Wrong guess: a home could complete an attempt that omits its content with that of an earlier message, once their idempotency key has expired. The ID also has a hash of the content, so it cannot.

## Election storms

[The full-size run](scale-runs.md) was stopped undrained during one. The fault `group_elections` pauses every machine of a group for 0.6 to 1.8 s, every 1.7 to 4.2 s on average and independently. Three runs at 1c49dd94
had 2,561 elections and 84,370 saved deliveries, and were drained. **None was lost, repeated or reordered, and no outcome was false.** The deadline was 40 s, and a third of the deliveries of the worst run missed it.

| Finding | Cause | Checker |
|---|---|---|
| 27 deliveries failed as `superseded`, with `no`, after at least half of the timeout | Inferred: pauses count as starvation, so a leader expired the message early. It had the recipient bar it, and was deposed before the commit. | Excused after half of the timeout, during that fault |
| 5 with `auto_retry` arrived in a later epoch, and had no `failed` event | Inferred: likewise, since the next attempt does not wait for that event's commit. | The same. The bound now says so. |
| `epoch_unavailable` and `storage_error`, with `unknown` | A new leader's start; no majority | As for a restart |
| 11 notices were 7 s late | The shard had no leader. | A stated bound |
| `delivery_log_read_errors` | All 298 of an instrumented run were reads of a log whose term had ended. Such a log discards records and passes no barrier, so they can only cause a 503 or an `unknown`. | |

A second reader checked these exceptions. Each needs that fault at the sender's home, and none concerns a loss, a duplicate or the order. The inferred causes remain untraced.

## Rules that had been relaxed

Each relaxation was justified by a real run, but four excused more than that run needed.

| Rule | It excused | Now it needs |
|---|---|---|
| An array's epoch | Every reply but the first | A retry of another recipient |
| `superseded` after a `cancel` | Any `cancel` without a definite reply | Also a fault of the sender's home, or a partition, during that request |
| An answer is no stranger's | Any pair with a follow in any epoch, also a later one | A follow within one epoch of the write |
| A provisional notice of a group | A reboot of any majority | As many stopped machines as a shard has voters |
| A final `epoch_unavailable` | A restart or move of either home, at the deadline | Unchanged: the reason is that of the last wait, which can be long before the deadline. |
| Three texts for a missing majority | | Unchanged: each names the machines that are needed. |
| The simulator's allowance for a group's calendars (84d0cdfe) | Every send | A repeated send, since only that can have another machine's deadline. 500 seeds of each kind of group pass. |

`TestMessageCancelledBeforeItsReceiptHasNoRetryUntil` guards a receipt that awaits its commit, and not a cancellation or settlement that does. The seeded
`TestCancelledMessageHasRetryUntilOnlyWhileItsCancellationIsUncommitted` does, and fails with each of three mutations of that condition.

## What the record covers

| Promise | Rules of `check.py` | Left to other tests |
|---|---|---|
| P1, for single relays and groups | `lost`, `missing_notice`, `late_notice`, `false_delivered`, `false_no`, `never_settled`, `refused_but_sent` | The real deadline: the runs use 40 s. |
| P2 | `duplicate`, `two_ids`, `reordered_message`, `corrupted`, `misdelivered`, `reads_differ`, `stale_read` | The expiry of keys |
| P3, P4 | `addresses_differ`, `digests_differ`, `epoch_differs`, `loop` | A false address; other processors |
| P5 | `failed_without_outage`, `saved_without_majority`, `refused_without_cause` | Full queues and disks |
| P6 | Relays get only three bootstrap endpoints. | The size of route tables |
| P7 | `data_loss`, `acknowledgement_lost`, `token_lost`, `revoked_token_accepted` | Accepted losses; damaged sectors |
| Several recipients | All of the above for each delivery; `wrong_recipients`, `inconsistent_status` | Over six recipients |
| History | `history_differs`, `conversations_differ`, `wrong_conversation` | Deletion, expiry and eviction |
| Sign-up | `invitation_used_twice`, `account_granted_twice`, `invitation_lost` | The new account's first message |
| Strangers | `false_stranger`; new: `unmarked_stranger` | `accept`, allowances and quotas |
| Ephemeral messages | `wrong_ephemeral_message`, now also after a refusal; new: `stored_ephemeral_message` | Their rate limit |
| `moved_to` | New: `wrong_moved_to`. Before, any value excused a 403. | `moved_to_urls` |

## Recorded runs

Each is 130 s of load on real processes, on a machine with a load of 50 to 200.

| Commit | Seed | Shape | Faults | Saved deliveries | Violations |
|---|---|---|---|---|---|
| b09d2f08 | 101 | 3 groups of 3 | 147 | 18,516 | 0 |
| b09d2f08 | 102 | 2 groups of 6 | 107 | 19,092 | 0 |
| b09d2f08 | 103 | 10 single relays | 98 | 17,272 | 0 |
| b09d2f08 | 104 | 2 groups and 6 single relays, with outages past the deadline | 58 | 16,898 | 0 |
| 9476c4c2 | 111 to 113 | The first three shapes | 312 | 51,977 | 0 |
| 9476c4c2 | 121 to 123 | The same; from here on with segments of 256 KiB, and arrays of up to 25 | 329 | 67,120 | 0 |
| 529653de | 131 to 133 | The same | 349 | 64,091 | 0 |
| 1c49dd94 | 141 to 143 | The same | 392 | 66,937 | 0 |
| e4410126 | 161 to 164 | The same, and election storms | 423 | 83,321 | 0 |
| **57ed0c7f** | 171 | 3 groups of 3 | 155 | 26,059 | 0 |
| **57ed0c7f** | 172 | 2 groups of 6 | 126 | 22,177 | 0 |
| **57ed0c7f** | 173 | 10 single relays | 119 | 23,040 | 0 |
| **57ed0c7f** | 174 | Election storms | 20 | 20,380 | 0 |

With the timeouts of b2876d70, the same storms caused about 90 elections a run, and in seed 164 no message missed its deadline. So the evidence about frequent elections is that of 1c49dd94.
The checker reports all of 44 falsified records. At 57ed0c7f the 58 upgrade scenarios from 2d12b00, 748df51 and 6b503134 had their expected results; three of them are known failures.

## Changed tests, from b09d2f08 to 57ed0c7f

These were read, and only the second was mutated.

| Change | Verdict |
|---|---|
| `TestRelayIsNotReadyOutsideTheNetworksEpoch` is a mesh test | The same relays, delay and assertion. It no longer shows that real processes notice within 10 s. |
| `TestShutdownUnbindsTheBacklogFromTheRecipientsKey` watches the sender | The same limits, and it stops after 30 receipts instead of 3 arrivals. Without the unbinding it fails 5 of 5 runs. The slow read that made it fail is a known issue, without a cause or a test. |
| A group's `TestRandomFaults` damages no second disk until the first has verified its log | The same rule of one disk at a time, for a log that is now verified after its start. The variant with summaries and the delayed `Offload` are stricter. |
| The simulator's leader hands over when it reaches no peer; its groups have small segments; lists recur; sign-ups | The first is the product's rule, which the simulator lacked. The others add cases. No check changed. |
| `TestLateMessageGetsItsSharedContentFromBeforeTheTail` has eight recipients | It now needs the shared list too. Six variations with two recipients also pass at 57ed0c7f. |
| `TestCompactionKeepsOneCopyOfALiveContentAndNoneOfADeadOne`, `TestMailboxWithoutItsKeyIsAResidualAccount`, `TestStartDoesNotWaitForTheFormerDisksOfWitnesses` | The same assertions. Each set-up now ensures what it had assumed. |
| `TestLowCapacityWithoutDemandEvictsNoHistory` leaves replicas 12 MiB, not 4 | A milder shortage, since the former refused messages, which is demand. |
| The tests of unanswered claims expect no ban | The promise changed on purpose. They require the distrust and the limit of one request instead. |
| Two IPv6 scenarios tolerate no 503 | Stricter |
