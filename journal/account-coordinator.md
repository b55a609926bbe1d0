# The log is the authority for accounts, in a state machine

## Problem

A standby must be built from the log alone, and it could not be. Accounts of version 0.1 and of test networks had their keys and
initial tokens only in `accounts.db`, so that a first start need not write a record for each. No account had its handle in the log.

The account logic, 2,300 lines, was in package `relay`, on goroutines, one relay-wide mutex, three `sync.Map`s and sleep loops. The
simulator could not run it, so it had one shard, never changed a token, and had its own copy of the move sequence. The mutex was
held across a commit, which limited creation to 11 accounts a second at a round trip of 80 ms.

## Credentials in the log

A start compares the keys directory with the replayed log, and appends what the log lacks. The record of an account's home has the
handle from format 3 on.

| Option | Assessment |
|---|---|
| Append everything during recovery | 600,000 accounts are 83 MB in one step, ahead of every client's commit. On a full disk they would never commit, and would block acknowledgements. Not built. |
| Refuse readiness until all is logged | A full disk at the upgrade would become an outage. Not built. |
| **Backfill in the background** | 1,024 accounts a commit, only while the log has space and the credentials fit in a quarter of its capacity. It has no durable state: the next start finds the rest. |

A listing that contradicts the log, such as a forced creation, is still appended at once. The backfill validates no token, and initial
tokens have generation 0, so a void one stays void. Until the backfill ends, a standby would lack those accounts; the status reports
that only while it is blocked.

Restarts of a relay with 600,000 pregenerated accounts in 8 shards, with 6 peers at 80 ms. Real processes, two alternating rounds of
four starts, on a shared 32-core machine at a load of 24 to 177, which makes the wall times nearly meaningless:

| | Before | After |
|---|---|---|
| Ready after | 2.8 to 5.1 s | 3.3 to 6.3 s, and once 19.7 s at the load of 177 |
| CPU until then | 12.9 to 15.5 s | 13.7 to 17.4 s |
| Peak resident memory | 0.97 to 1.04 GB | 1.14 to 1.27 GB |
| Log of one shard | under 15 KB | 10.4 MB |

The first version peaked at 1.6 to 1.8 GB. It was measured before `State.Apply`, when replaying a home record allocated the whole
state of an idle account. The upgrade's own start took 6.0 s in one run, and the backfill had ended 20 s later.

## The Coordinator

`accounts.Coordinator` owns the placement, the shard registry, rebalancing and one named operation for each account.

| Form of a command | Assessment |
|---|---|
| A struct with a state for each wait | An import has about ten waits, and cleanup that depends on how far it came. The order of its records, which is its crash safety, would be spread over as many cases. Not built. |
| Callbacks | The simulator's copy of the move had this form, and handled no error. |
| **A coroutine (`iter.Pull`) that only `Advance` resumes** | The sequential code and its `defer`s stay. Tasks run one at a time in the order of their starts, so a seed replays exactly. |

A coroutine has a goroutine's stack, so a driver must call `Close`, which unwinds each task as a crash would. Each `Advance` checks
every waiting task. A node reports no change of its own state, so five waits still poll one, every 100 ms of the driver's time.
Events were weighed again, and not built. Each of the five has its own condition, in the replication, the epochs or the delivery. They would need five callbacks, or a wake-up after every step of a shard, to replace one function of 8 lines.

A shard's driver has no goroutine. This one needs a goroutine and a queue, because the Coordinator takes the shards' mutexes and its
completions arise under them. The cost is that all commands wait while one waits for a busy shard's mutex. That was not measured.

The relay-wide mutex had hidden two invariants between accounts, which are now explicit: a token is reserved while its creation is
pending, and pending creations count when a shard is chosen. The rebalance sampled a randomly seeded hash table, and now sorts by ID.

`copyRank` remains. I expected the log's authority to remove it, but it arbitrates between the logs of different shards, which nothing
orders, and not between a log and the store. It can go only once an account's shard is a function of its ID.

| | Before | After |
|---|---|---|
| Lines in `relay`; in `accounts` | 6,711 | 4,388; 3,281 |
| Methods of `Relay`; of `Coordinator` | 106 | 56; 61 |
| 64 concurrent creations at 80 ms, three alternating runs | 5.60 to 5.65 s | 0.24 to 0.28 s |
| Creations a second from 1,000 connections | not measured | 1,270 to 1,480 |
| The same with all directories in memory | not measured | 2,570 to 2,920 |

On a disk, each creation has its own sync of `accounts.db`. One sync for several frames would break that file's rule that a crash
tears only the last one, so it needs a new format, or no store, as in a group. The in-memory figure was not profiled; its client
was one Python process. For the same reason a start rebuilds a lost store at one sync an account, which was tested only with 1,100.

## In the simulator

Every simulated relay runs the Coordinator. The plans of the existing seeds are unchanged, but their timing is not. Seeds from
`FirstShardSeed` on let relays grow to as many as four shards. An operator rebalances, creates accounts, adds and revokes tokens and
moves accounts, and repeats each command until it succeeds, while faults are aimed at those commands. Redirects, key rotation by
command, accepted data losses and the search for shards are not simulated.

1,500 such seeds left 7,892 accounts on added shards, and interrupted 5,930 commands by a stop. Deliberate bugs, in 60 seeds:

| Bug | Seeds that fail |
|---|---|
| A rebalance does not update the store | 14 |
| A start does not finish interrupted moves | 6 |
| A revocation is confirmed before its commit | 2 |
| The source discards an account before the target has committed it | **0**; the source's commit must win, and the target must then lose power |

It found three bugs outside the account logic:

- **A late answer to a probe was counted as forged**, because its account's key had been discarded. It now counts as late.
- **A return hint was lost** (seed 12884901912). I first blamed synchronized probes after the 20 s wait of restored keys, and nearly
  recorded that as a known issue. A plan built on that theory recovered within 25 s in all 96 runs. The sender had in fact been told
  that the target was absent, and got no hint at its return. A watcher whose own account leaves, as after a rebalance or a start with
  an old store, is no longer the target's neighbour. It now sends its hints then, and the message arrives 9.7 s earlier.
- **Open: two shards of one relay can be named together** (seed 12884902281, the only failure in the 1,500). When that relay's disk
  is rolled back, an owner that has rebooted counts two lost disks and waits for `accept-data-loss`. It never starts, so the checker
  reports its unread messages as lost, but it serves nothing wrong. The probable window is while one shard is a witness and another
  is becoming a replica. Counting lost disks by endpoint would be unsafe behind a gateway, where relays share one.

Reading found a fourth: an account with quarantined changes refuses its export, so a rebalance chose it again without end.
