# A recorded check of groups and tentative messages

This check was written apart from the code that it tests. It covers the changes since e379b46e: groups, tentative messages, checkpoints and archived keys, one link
for two processes, dormant links, commits that do not wait for the keys directory's mark, and account batches. Every result is from real processes on loopback, one run
each. Other programs shared the cores, at a load of 90 to 150, so no time here is a benchmark. The scripts are in [`scenarios/record`](../docs/testing.md#recorded-runs).

**No run showed a violation; [five findings](#runs) had other causes. Reading the tentative protocol found one**, a duplicate under a combination of faults that the promises did not exclude. It is fixed.

## What is promised, and how it was checked

| Promise | What the record had to show |
|---|---|
| P1 | Every 202 has a `sent` event, and is seen or has a notice within `message_timeout` and 30 s. `delivered`, `yes` and `no` are true, and `unknown` is settled. No message arrives without a `sent` event. |
| P2 | Each message is seen once, unaltered, by its recipient, in the pair's order. A repeated key gives the same ID, or 409 for other content. |
| P3, P4 | One digest and address for each epoch. A message arrives in the epoch of its 202. No relay counts a loop. |
| P5 | A send that got only 4xx or `not_ready` is never seen. |
| P7 | No `data_loss`, refused cursor, lost acknowledgement or exit. Every relay is ready at the end, without an operator. |
| Reads | All of an account's tokens read the same events, so no cursor skips or repeats. A read that starts after anyone has learnt of an arrival includes it, at any machine. |
| Tokens and accounts | An issued token and a confirmed account of a batch keep working. A revoked token never works, from the response to the revocation on, at any machine. |
| Groups | A group counts as up: no fault of one machine excuses a failed message, a late notice or an early one. It regains its redundancy within 60 s of a fault's end. |

Not checked: P6, hostile relays, full disks, CPU starvation, lost unsynced writes, accepted data losses, forced redirects, renames, accounts that are created again,
push, and anything that takes an hour. Only one run has a bulk relay, whose links can be dormant. A group's limits of 2.5 s and 5 s need
an idle machine and a faster client.

## Method

The client is that of [the last check](record-check-of-the-new-rules.md#method), whose copy was lost. It has 80 active accounts and up to 160 Zipf pairs on 7 to 12 relays, 80 ms apart, with up to 4 shards. Each connection to a group goes to a random
machine, dead ones included. Limits of 64 KiB for a checkpoint, 64 keys and 4 pairs in memory make every run write checkpoints and read archived pairs. A tenth of the keys are repeated, up to two minutes later.

A rollback restores a copy that is at least 3 s old: the data directory by new files or in place, or both directories with a new boot ID. Before most wipes and rollbacks the relay cannot reach its replicas for 0.2 s, so that its last tentative messages
are lost with its disk. The next disk fails once all relays report complete replicas. A group has one fault at a time, mostly of its leader.

| The former checker's exception | Now |
|---|---|
| Any duplicate, reordering or missing notice of an account that was created again | Removed, with that fault. The promises state only a much narrower case. |
| An unsaved send arrives, or has another epoch; `failed` or `pending` after `delivered`; a late notice of a moving account | Violations. The promises exclude none of them. |
| `forgotten`; a final failure for `key_unusable`, `data_loss` or `epoch_unavailable`, or `superseded` without a block | Violations, except `forgotten` after the recipient's key has changed, which no run needed |
| A retried message is out of order, in another epoch, or arrives after `no`; an unconfirmed send is out of order; no notice from a relay that is down; an early notice after a reboot, move or clock step | Kept. `check_test.py` requires each to quote the promises. |

The checker reports all of 22 falsified records.

## Runs

| Seed | Commit | Relays | Emphasis | Faults | Lost or old disks | Saved | Seen | Checkpoints | Logged tentatively |
|---|---|---|---|---|---|---|---|---|---|
| 1 | cb64db95 | single | All faults | 56 | 1 | 14,333 | 14,164 | 124 | 5,379 |
| 3 | cb64db95 | single | Restarts, disks, moves, rebalancing | 98 | 7 | 23,648 | 23,439 | 196 | 8,335 |
| 6 | af04ba81 | single | Outages of under 3 s, disks | 137 | 14 | 39,109 | 39,059 | 182 | 14,110 |
| 8 | 9c5455a7 | single | Outages past the deadline, 17 epochs | 137 | 4 | 19,709 | 18,212 | 77 | 4,647 |
| 10 | 248d74ed | single | A bulk relay of 10,000 accounts; pauses and partitions | 66 | 4 | 21,282 | 20,620 | 67 | 7,259 |
| 2 | cb64db95 | 2 groups of 3 | All faults of one machine | 93 | 9 | 23,012 | 22,916 | 101 | 2,253 |
| 5 | cb64db95 | 2 groups of 3 | One-way cuts, drains, 8 replacements | 103 | 10 | 26,028 | 25,952 | 140 | 2,619 |
| 9 | 9c5455a7 | 3 groups of 3 | Faults in quick succession, 24 epochs | 265 | 14 | 25,592 | 25,405 | 154 | 931 |
| 7 | af04ba81 | 2 groups of 5 | Faults of groups and of single relays together | 115 | 6 | 28,214 | 27,440 | 132 | 1,860 |
| 11 | 248d74ed | 2 groups of 3 | 19 kills or reboots of a majority or all | 63 | 7 | 23,096 | 22,440 | 62 | 609 |
| 21 | 3a7e83b0 | single | All faults but clock steps | 112 | 6 | 16,401 | 15,931 | 115 | 5,099 |
| 22 | 3a7e83b0 | 2 groups of 3 | All faults of groups | 128 | 8 | 21,219 | 20,853 | 102 | 1,619 |
| 23 | 7c300073 | single | 90 s; restarts, disks, moves | 85 | 7 | 9,523 | 9,463 | 108 | 3,862 |
| 24 | 7c300073 | 2 groups of 3 | 90 s; all faults of groups | 80 | 5 | 10,982 | 10,812 | 64 | 1,113 |

Every saved message that was not seen ended as `no`. In the runs of seeds 2, 5 and 9, where only single machines of groups failed, no message failed except by a cancellation or a block. Seeds 8 and above also created accounts in batches.

| Finding at first | Cause |
|---|---|
| A first run of seed 2 ended after 77 s, and is not listed | The script reused a replaced machine's directory. |
| Seed 1: three relays exited | They drained and stopped cleanly, in the same 30 ms as one of another run. The signal came from another program. They were restarted, and the record has no other finding. |
| Seed 7: 29 notices with `storage_error` | The checker was wrong. Their senders could not commit a receipt in a partition, as [documented](../docs/design/delivery.md#notices-without-a-commit). It now accepts that reason only with `unknown`, an arrival and an outage. |
| Seed 11: 7 notices with `epoch_unavailable` | The checker was stricter than the promises. All were provisional, and the three that were traced followed a restart of the whole group or an import, and arrived. A final one is still a violation. |
| Seed 22: one `no` with `superseded` | The checker was stricter than the promises. A block had refused the message, the answer was lost in the sender's failover, and the block had ended before the next attempt. The `no` was true. That reason now needs an earlier block. |
| A group's leader that is cut off or deposed refuses with "the relay's disk is full", 167 times in the first five runs with groups | A wrong cause with the right code, `not_ready`. Its log reported no space without a responsive majority. Fixed; seed 22 has none. |

## The tentative protocol

The question was whether a fault that the promises do not exclude can show an unsaved message, show one twice, or move a cursor backwards.

| Case | Result |
|---|---|
| Any crashes and one lost disk | No counterexample. A discard hides later events until its commit, every other change of the pair discards first, and a restore is recorded in the membership before anything is shown. |
| The sender loses its disk, and the recipient crashes within 200 ms. Ten minutes later it starts from an empty or copied directory. | The unsaved send arrived. The promises excluded only a second loss within 0.3 s, but an unresolved record lasts for as long as its relay cannot commit. The relay cannot tell this from a lost confirmation, so the bound is corrected. |
| The same, and the client repeats its key | It arrived twice. [Fixed](bugs/deduplication/restore-confirms-unsaved-send-twice.md). The model allows one failed disk, and could not find it. |
| An undetected rollback to between a tentative record and its confirmation | A shown message is discarded. This is from reading, not from a test. The bound named the last second of a run; a relay that is cut off runs on without commits, so it now names the last commit. |

The promises also lacked two statements of the groups' design: a machine that is restored with its memory is not tolerated, and one that is cut off refuses its own clients.

## Replaced tests

Every hunk that removes a line from a test, a scenario, or the simulator's checks was read. Of the 130 scripts that became Go tests, each has a port that exists and a recorded mutation; five were compared with their ports line by line, and agree.

| Change | Verdict |
|---|---|
| `TestCommitIsReportedOnlyAfterItsMarkIsWritten` became three tests | Weaker by design, and safe: without volatile marks a commit still waits. The runs' rollbacks in place and with a reboot lost nothing. |
| `TestSendDoesNotArriveBeforeItsCommit`; the two latency limits of the simulator; the replication model's default scope; the limits and assertions of many mesh tests | Stricter |
| `TestLargeRelayResumesWithItsEntries` forbids dormancy | As strict. A new test has the same faults with it. |
| The simulator gives a killed relay the peer list of its last instant | More favourable than the product, whose list can be a minute old. A wipe or rollback still gives none or an old one, and the list affects only the time to rejoin. |
| The tests of the inbox, of transport instances, of evicted history and of a starved feed are deleted | Their code is gone, and its replacement has tests of the same behaviour, except for the channels' total limits of 16 and 32 MiB. The manual still described the former feed; corrected. |
| `TestInboxFollowsBehindDefaultProxies` allows a retry line before the outage | Looser, and justified: it still requires every message, and a new line for the outage. |
| `TestEveryOperationMatchesOpenAPIFile` allows a failed connection | As strict: an operation that never succeeds still fails it. |
| `TestShutdownAnswersTheSendsOfASocket` polls for its line instead of awaiting a checkpoint | As strict. The checkpoint is now later by design, and has its own test. |
| `TestSaturatedMachineWithLittleSpareCapacityRecoversLate`, an expected failure, needs one late case instead of all | No limit on the product is looser, and two cases gained one. |
| `TestLastingOverloadHalvesTheLimits…` became `…RefusesOnlyNewPairs…` | The rule changed on purpose. The new test asserts both a refusal and an admission. |
| `TestShownMessageOutlastsTheLossOfItsConfirmation` cuts the power later | Stricter: the sender has its receipt by then, so no retry hides a loss. |
| `TestOverloadStartsBelowHalfOfTheCapacity`, an expected failure, must now pass with the same limit, and has left CI | The limit is as strict, but CI no longer checks the promises under that overload, and the test still failed 3 of 20 runs. The known issue stays. |
