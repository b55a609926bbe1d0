# A recorded check of groups and tentative messages

This check was written apart from the code that it tests. It covers the changes since e379b46e: groups, tentative messages, checkpoints and archived keys, one link
for two processes, dormant links, commits that do not wait for the keys directory's mark, and account batches. Every result is from real processes on loopback, one run
each. Other programs shared the cores, at a load of 90 to 150, so no time here is a benchmark. The scripts are in [`scenarios/record`](../docs/testing.md#recorded-runs).

**No run showed a violation. Reading the tentative protocol found one**, a duplicate under a combination of faults that the promises did not exclude. It is fixed.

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
| Groups | A group counts as up: no fault of its machines excuses a failed message, a late notice or an early one. It regains its redundancy within 60 s of a fault's end. |

Not checked: P6, hostile relays, full disks, CPU starvation, lost unsynced writes, accepted data losses, forced redirects, renames, accounts that are created again, a group without a
majority, a restart of a whole group, push, and anything that takes an hour. No relay had enough accounts to be a bulk relay, so no link was dormant. A group's limits of 2.5 s and 5 s need
an idle machine and a faster client.

## Method

The client is that of [the last check](record-check-of-the-new-rules.md#method), whose copy was lost. It has 80 accounts and up to 160 Zipf pairs on 7 to 12 relays, 80 ms apart, with up to 4 shards. Each connection to a group goes to a random
machine, dead ones included. Limits of 64 KiB for a checkpoint, 64 keys and 4 pairs in memory make every run write checkpoints and read archived pairs. A tenth of the keys are repeated, up to two minutes later.

A rollback restores a copy that is at least 3 s old: the data directory by new files or in place, or both directories with a new boot ID. Before most wipes and rollbacks the relay cannot reach its replicas for 0.2 s, so that its last tentative messages
are lost with its disk. The next disk fails once all relays report complete replicas. A group has one fault at a time, on its leader in over half of them.

| The former checker's exception | Now |
|---|---|
| Any duplicate, reordering or missing notice of an account that was created again | Removed, with that fault. The promises state only a much narrower case. |
| An unsaved send arrives, or has another epoch; `failed` or `pending` after `delivered`; a late notice of a moving account | Violations. The promises exclude none of them. |
| `forgotten`; a failure for `key_unusable`, `superseded`, `data_loss` or `epoch_unavailable` | Violations, except `forgotten` after the recipient's key has changed, which no run needed |
| A retried message is out of order, in another epoch, or arrives after `no`; an unconfirmed send is out of order; no notice from a relay that is down; an early notice after a reboot, move or clock step | Kept. `check_test.py` requires each to quote the promises. |

The checker reports all of 22 falsified records.

## Runs

RUNS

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
| `TestSendDoesNotArriveBeforeItsCommit`; the two latency limits of the simulator; the replication model's default scope; the limits in about 40 mesh tests | Stricter |
| `TestLargeRelayResumesWithItsEntries` forbids dormancy | As strict. A new test has the same faults with it. |
| The simulator gives a killed relay the peer list of its last instant | More favourable than the product, whose list can be a minute old. A wipe or rollback still gives none or an old one, and the list affects only the time to rejoin. |
| The tests of the inbox, of transport instances, of evicted history and of a starved feed are deleted | Their code is gone, and its replacement has tests of the same behaviour. The manual still described the former feed; corrected. |
| `TestInboxFollowsBehindDefaultProxies` allows a retry line before the outage | Looser, and justified: it still requires every message, and a new line for the outage. |
| `TestEveryOperationMatchesOpenAPIFile` allows a failed connection | As strict: an operation that never succeeds still fails it. |
LATER
