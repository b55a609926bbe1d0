# One Apply for a live relay, a restart and a follower

**Problem.** `delivery` appended records at 47 places, each of which updated memory itself, and `recover.go` restated those updates. Nothing checked that
the two agreed. The replay was also one-shot: it charged no quota, freed no acknowledged event and left mailboxes unsorted, and `Recover` then visited every
account and event. A follower built on it would have grown without bound. It would also have aged idempotency keys by its clock and by the log's ticks: in a
prototype, 232 of 60,136 keys survived a promotion after 65 minutes.

**Rule.** Package `delivery/state` owns the durable state, with private fields. `State.Apply` changes it. A command builds a record, and `eventLog` appends
and applies it in one step. Everything else is volatile, and `Promote` derives it.

## What differed

The oracle came first, on the old code: a dump of the durable fields, compared with that of a replay in every engine test. It found these.

| Difference | Tests and subtests | Decision |
|---|---|---|
| An overdue message's deadline is restated only in memory | 255 | Volatile, since each start restates it |
| A home keeps its `Destination` after the phase that has one | 124 | The replay is right; `Apply` clears it |
| A message's size, and so its charge, changes with a copy of its record | 74 | The live side is right; a restatement keeps the size |
| A revoked token leaves the token index only live | 39 | The live side is right; `Apply` removes it |
| A replay keeps evicted pairs and a lower horizon; IDs below the floor expire at other times | up to 13 | Allowed: eviction needs no record |
| A replay keeps evicted failures | 2 | Allowed, likewise |
| `needsKeyBinding` is cleared without a record after a loss | 1 | Two fields: what the log says, and what this run knows |

It found no loss. The three differences that were bugs turned up by reading, while moving the code, because no test reached them. Each now has a test in
`replay_test.go` that fails on the old code.

| Bug | Cause | Fix |
|---|---|---|
| A crash during compaction made a discarded account forget its new home | Replaying the copy of its home record purged it, and the crash cut off the copy of its policy | Only the transition to discarded purges |
| A restart forgot that a pending message may repeat a send from a late tail | `MayRepeatLostSend` was set only in memory | The message is restated in a record |
| A starting engine appended a tick while a message was overdue, which proves no uptime | `Advance` ran during the replay | A standby appends nothing |

Also by reading: only the live side reset an account's gaps at a new lineage, and `Apply` now does. `KeyValidUntil` and the `SavedAt` that `passHorizon`
raises are volatile by design, and are now set outside `Apply`.

`state.Compare` is the permanent oracle. Engine tests run it as their logs grow, and the simulator whenever a process stops and at the end. It does not
compare the history or the IDs below a floor, which expire at different times on a clock and on ticks.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where is volatile state? | The engine's `account` and `outgoing` embed the durable object, and allocate it for `State` | Side tables cost a lookup for each message. Type parameters would forbid the engine's methods on them. Neither was built. |
| Does a live relay decode what it appends? | No: it applies the `record.Event` that it has encoded | Decoding makes both sides equal by construction, but costs a decode for each record. The oracle checks it instead. |
| Are compaction's copies applied? | Those of events and messages. A message's copy does change state: its key binding and remaining time. | Applying a pair's copy restarts the retention of its fingerprints, so a log that compacts often would keep them forever. |
| A copy that precedes newer events | A second sorted run, merged once for each pass | Insertion is quadratic in a large mailbox. Sorting at the end is the pass that a promotion must avoid. |
| Ages on a follower | The state's clock is stopped, and only ticks count until `StartClock` | With the clock's time added too, 128 of 3,712 repeated sends were recognized after 130 minutes. |
| What the leader evicts without a record | A follower drops messages and evicted history at the leader's trim, and sweeps pairs by the leader's rule | Records for evictions would add writes, on a full disk too. |

A follower first counted each copy of an evicted history chunk as new: 12,214 entries for about 5,000 messages. It now recognizes a chunk by its index slots.

## Cost

Old and new ran at the same time, three times each, on a machine with a load of 25 to 130. Figures are CPU time relative to the old code.

| Benchmark | Three runs | Allocations |
|---|---|---|
| A message, 20,000 pairs | +3%, +7%, +7% | 8, unchanged |
| A message, one pair | +8%, -4%, +12% | 6, unchanged |
| Replay of a million unread messages | -10%, -12%, -15%; an earlier series +16%, +5%, -7% | 9% fewer bytes |
| Replay of two busy shards, 1 GiB | +5%, +14%, +14% | 38% fewer bytes |
| Promotion of those two shards, with no pending message | 0.1 ms | 21 |

**A message costs about 5% more in the engine, which is above the noise.** Under cachegrind it takes 100,200 instructions instead of 97,800. By the profile,
most of the rest is cache misses: an account is now three objects instead of two. The benchmark does not prefetch submissions, as a relay does. A whole relay
was not measured. The busy shards' new logs also hold a home record for each of 150,000 accounts, from a separate change, so that row overstates this one.

| Step | By itself |
|---|---|
| Returning a pair's change by value | Removed 2 allocations that the first version had added |
| Reusing the pair and message that a command has just found, with smaller inlining changes | 600 instructions |
| Keeping a mailbox's highest stamp, so that an append does not load the last entry | That load was 8% of a replay's profile; the replay went from about +20% to +11% |
| Putting an account's hot fields together | No measurable gain, so it was dropped |

## The rest of the split

`Engine` had 119 exported methods just before this step, and has 68. The operator's are on `Accounts` (23), `Moves` (24) and `Salvage` (4). Package `receive` reaches the engine
through eight methods, and package `salvage` only reads the state. Sending and moving stay in `delivery`: the sending files use 126 names of the shared
parts, and moves use 21 of theirs, among them the fields of `outgoing`. A package boundary there would export all that. It should wait until `outgoing` is
split into a message, a delivery and an attempt.

`maxFirstAttemptAge` stays. It was written for older senders, but it also tells a new message from a delayed first attempt that arrives after a data loss.

## Limits

- `State` handed out three writable tables, and a follower could hold the history twice. Both [have since ended](aging.md#checkpoints): it now hands out views.
- A promotion visits every pending and failed message, and the accounts of `AddAccount`. `TakeOutdatedAccounts` visits all accounts once, so a group,
  which has no keys directory, should not call it. Wake-ups are rescanned in the background.
- A follower that falls behind a trim gets `ErrReplayOvertaken`, and a new one must replay the log.
- No relay runs a follower yet. Tests do: `standby_test.go`, including the random model with a failover at every start, and `group`'s engine test.

## Whole relays, after all the changes since 6b503134

[Three alternating runs](../docs/performance.md#calm-traffic) of bf5ceb2d show the same latency, but more CPU for each message: by the medians, 14% on
40 Zipf relays, 16% on quiet ones and 7% on busy ones, where the ranges overlap. The redesign was meant to stay within noise, and has not.

The engine's 5% cannot explain it, because the engine is a small part of a quiet relay's time, which goes to wake-ups. Candidates, none of them tested, are the
driver's `Platform` timer, the free-space reading that no longer makes a raw system call, the coordinator's work in each step, and the check of the volatile marks.
Two attempts to profile failed: `perf record` around `meshlab bench` showed only samples under the name `meshlab`, almost none of them with a relay's symbols. Bisect the quiet workload next.
