# A shard's log on Raft, with disks that can be rolled back

**Problem.** While a home's one process is down, its users can neither send nor read, and most accounts are on few homes. A home of several machines needs a
replicated log whose followers can take over. Plain Raft does not meet P7: an earlier experiment on the library replaced a committed entry in 118 of 1,000
runs with one rolled-back disk. It proposed a rejoin rule for three fixed voters, and left reconfiguration and trimming unmodelled. This entry covers the models and
`internal/group`; [the design page](../docs/design/group-log.md) has the result. Every figure is from simulation.

## What the model changed in the proposed rule

The proposal: after a boot, hear both other voters, adopt the highest term, support no log behind their answers, add 1 to the term if the leader's `Match` is
not held, and start again after 3 s. The first three parts hold for fixed voters. The rest changed.

| Question | Tried | Result |
|---|---|---|
| Whom does a voter of five hear? | Three of the four others, which intersects every majority | Two leaders, found after 6,473 states. A candidate can be the only one that knows its term. So it is all four, and a rebooted voter stays out until a dead one is removed. |
| An image predates a replacement | Ask the image's voters, since their answers "put it behind" | A committed entry is lost (99,598 states): the new voter holds the forgotten vote. It would also wait forever for the replaced machine. |
| | Ask the voters of the newest committed configuration | Two leaders (501,402): the rolled-back member may have been the only one that knew that the next was committed. Uncommitted configurations count too. |
| A removed voter is not asked | Nothing more | A lost entry (490,068): its election completes afterwards with a forgotten vote. |
| | It does not campaign once its log has its removal | Rejected by reasoning: it can hold the only complete log, and then nobody is elected. |
| | **Members store the newest configuration from any report, and ignore removed members** | Holds. A report counts only if its sender has stored it (else 330,007). The same rule tells a returning voter that it is removed, and bars voters after a forced recovery. |
| A learner | Hear all voters | The dead voter that it replaces never answers. |
| | Hear nobody | A lost entry (118,232): the image is from before its promotion. A quorum is enough. |
| The leader's `Match` | In the answer, as proposed | Needs a link that drops frames in flight at a restart: a late acknowledgement raises `Match` after the answer. |
| | **Each heartbeat names the term at its commit index** | No state, and no assumption about order. |
| A floor that no disk holds any longer | Start again after 3 s | Replaced by further rounds, which can only lower the floor. One timer fewer. |

**My wrong guess** was that a sole voter needs no report. `CreateGroup` and a forced recovery both pass through one voter, and an image from then started a second
group: the model found it after 83 states, and the simulation at seed 130. The first fix, "unless it has somebody to ask", had a counterexample with an uncommitted
joint configuration. The second had one in which the member had heard of the joint configuration and still campaigned alone. So a sole voter never rejoins, and nobody
campaigns in a superseded configuration. The cost: a reboot between `CreateGroup` and the first added voters needs `ForceRecovery`.

Trimming needed no change to the rule, but one field. A follower that has just installed a snapshot lacks live records until it has received their copies. No election
picks it, but a forced recovery can, so the snapshot carries the index of those copies and the recovery reports the older loss.

The model's limits: one change of the voters per search, mostly two terms, and images that are prefixes of some present log. The largest search has 24 million states.

## Design choices

| Choice | Alternative | Why |
|---|---|---|
| One append-only file of entries and checkpoints, with logical positions | Equal file offsets at all members, truncation, and the vote in the manifest | One order of writes, so every response waits for one number. A vote is one write, not two. Damage is a rollback. The mark is an offset. It costs 24 bytes of memory an entry, against 8. |
| Configurations and trims are normal entries in the project's own encoding | The library's protobuf entries | No stored format depends on the library. A follower reopens its node, so it needs no difference between configurations, which a forced recovery would lack. |
| The target is part of the configuration | A controller that issues three requests | Any leader continues a change. |
| Own timers for the lease, the step-down and the transfer | `CheckQuorum`, `ForgetLeader`, `TransferLeader` | They count ticks, which followers do not get, and a transfer must first commit what clients wait for. |
| `Committed` is Raft's commit | The lesser of that and the local sync | Two other disks are a majority. A leader with a stalled disk keeps committing until it has handed over. |
| A vote request waits for its term's sync | The library sends it at once | Otherwise a candidate and its rolled-back voter can both forget the term. It costs one sync per election. |
| A forced recovery keeps one voter, and the others copy again | Keep the survivors' logs | An image of theirs may have committed entries that the new lineage lacks. There is one copy until they have caught up. |
| Each member encrypts its own file | The leader seals bundles once | A nonce from term and index repeats after two forced recoveries. Encryption is 6% of the commit benchmark's profile. |

Not built: resetting one follower's `Match` by removing and adding it locally, which would spare the election after a wiped follower. It does not work in a joint
configuration, so it would be a second mechanism.

## What the simulation found in the code

- A forced recovery reported its log's end as the start of the loss. The survivor's uncommitted entries can differ from what the others committed, so it is the commit position.
- A barred member and a member of a later lineage answered each other's reports forever. It showed as a run of 595 s instead of 10. Runs now bound the rate of reports.
- One seed in 5,000 never elected a leader again: only a learner had the last entry, and it was a pending voter, so its report set a floor that no voter could reach. Only the newest configuration's
  voters now set the floor. The model confirms that this is safe. It checks no liveness, so it could not have found the fault.
- A draining leader that learned of its successor's term from a response campaigned against it. At 80 ms the worst drain took 1.18 s, and 0.62 s without that.
  Sending the transfer's signal on any acknowledgement, and not only on a commit, took the worst drain at 2 ms from 117 to 21 ms.

Thirteen rules were then removed from the real code, one at a time. Each removal fails a test, but 300 random seeds catch only about half of them: term adoption, pending voters, the
filter of removed members and the held vote request need schedules that they do not produce. The model and directed tests cover those.

A crash costs 0.61 s at 2 ms, as in the earlier experiment. At 80 ms it is 1.07 s against 0.93: this figure includes a record's commit after the leader's first entry, and the
held vote request. A commit costs about 45 µs of CPU over three members, with 288 allocations (the allocator is 27% of the profile), and a record about 3.5 µs. So batching decides the cost. One
shard at 2,000 commits a second, the most that the 0.5 ms interval allows under load, would use 0.09 cores over three machines besides its records.

## What remains

[The relay on top of it](groups.md) has the driver, the links and the rules for ages, deadlines and reads. Two things are open:

- **Cold reads.** Catch-up reads the leader's file synchronously, at most a window at a time. It should prefetch with `FindBatchLoad`. A start reads the whole file.
- **Space.** The budget is one figure, the room at a majority. It has one test with full disks, and has not met the engine's quotas or `replica`'s full-disk scenarios.

## Benchmarks of the log alone

These were first recorded at 1961a03a, before commits stopped being announced by appends of their own. The flags are those of
`go test ./internal/group`.

Simulated time from a leader's fault to the next leader's first committed record, as median and maximum of 300 runs (`-bench Failover -benchtime 300x`).
It excludes the engine's recovery and the links to other relays.

| Fault | 2 ms round trip and sync | 80 ms round trip, 25 ms sync |
|---|---|---|
| Crash | 0.61, 0.62 s | 1.07, 1.34 s |
| The leader cannot receive | 1.25, 1.31 s | 1.76, 2.16 s |
| Stalled disk; commits continue until the transfer | 1.09, 1.25 s | 1.57, 1.71 s |
| Drain | 0.015, 0.021 s | 0.49, 0.53 s |

CPU time of all three members together for a record of 300 bytes, including the simulated disks and network and one read at each member
(`-bench Commit -cpu 1`, three runs on a busy Xeon):

| Records in a commit | 1 | 16 | 256 |
|---|---|---|---|
| Microseconds a record | 42 to 52 | 6.3 to 8.6 | 3.5 to 3.8 |

## Verification

| Check | Command | Result |
|---|---|---|
| Exhaustive model: up to 5 members, 4 entries, one change of the voters, unlimited rollbacks of one disk; 2 terms, and 3 in one search | `go test ./internal/group/model -v -large` | No violation in 29 searches of 77 million states; 15 of them, with 3.3 million, run by default. Each of 19 mutations has a counterexample. |
| The real code under random faults, changes of the voters, trims and forced recoveries | `go test ./internal/group -run Random -seeds 5000` | No violation in 3.5 million commits under 37,000 leaders. Every run recovered once its faults ended. |
