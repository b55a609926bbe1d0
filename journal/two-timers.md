# Two timers and no peer's clock

This replaces the deadline half of [wrong-clocks.md](wrong-clocks.md).

**Problem.** A pending message had one timer, which gave the notice and ended the attempts. It could be neither late (P1) nor early (the
message would have arrived). Across a reboot or a move no monotonic clock has the elapsed time, so a relay estimated it: from its offset to the peers'
clocks, a reference peer, the peers' reports of its earlier boots, the consensus before its last step, and a record at shutdown. Each was added for one
history and broke another, because these two give a relay the same inputs:

| | Outage | All calendar clocks |
|---|---|---|
| 1 | 2 s | steady |
| 2 | 20 s | set back by 18 s |

Three late notices and four early failures were still open, each with a script.

**Rule.** Give each error a timer for which it is harmless. The notice uses a lower bound of the remaining time, and the end of the attempts an upper
bound. Between them the message is overdue, a state that `auto_retry` already had.

| Evidence | Lower bound | Upper bound |
|---|---|---|
| The record's expiry is of this boot | that expiry | that expiry |
| Otherwise | 20 s | the record's remaining time, less the uptime ticks that follow it |

The own calendar clock can only lower the lower bound. It stays in the first row because a saved virtual machine's monotonic clock stops.
20 s is not a bound on the expiry but on the promise: a relay that is up at the deadline started by 270 s, so its notice is visible by 295 s.

## Options

| Option | Result |
|---|---|
| Keep estimating | Seven open entries that no further input can decide |
| One timer, 25 s after a reboot | In time, but fails messages that had 4 minutes left |
| Two timers, with a full `message_timeout` after every start | The first prototype. A relay that reboots nightly would never end `auto_retry`, and a move would restart the 7 days. |
| **Two timers, with the remaining time in the record** | Built. A new send stores 0 for "all", in the byte that held the clock offset. Compaction and exports store the current value. |

It adds 326 lines outside tests and deletes 1,057. `peerclock` keeps only the offset, for the warning in `status` and the generation after a data loss.

## What the first version got wrong

| Found by | Fault | Rule now |
|---|---|---|
| The model of `delivery`, in 5 of its seeds | A client that ignores `retry_until` calls `retry` after the provisional notice. That only confirmed the pending message, so its 202 promised nothing new, and the next reboot postponed the outcome. | A retry replaces such a message, with a new deadline. |
| The new property test, seed 204 | While the receipt of an overdue message was uncommitted, its status lacked `retry_until`, which says that attempts have ended. | It has it, as with `auto_retry`. |
| Reading | After a night without power the message's epoch is dropped. It could never arrive, but would block its pair for 265 s. | Attempts end once this relay lacks the epoch and a peer may have dropped it. |
| Reading | Only the front of a queue was checked for the end of its attempts, so a message behind one with `auto_retry` would last 7 days. | One more cursor |
| Reading | Ticks only preceded other appends, so an idle relay proved no uptime. | It ticks while a message is overdue: one record a minute. |
| The console's test | I gave every notice of an old home `retry_until`, since the import resumes the attempts. That time is unknown, and the console showed "trying until" a past time. | Only a notice that is early, or has `auto_retry`, has it. |

An import keeps the monotonic expiry only between shards of one process. Containers and cloned machines share a boot ID without sharing its clock.

## Costs

- With right clocks too, a message that is still pending 20 s after a reboot or import gets a provisional notice.
- A message can arrive after its deadline, by as long as its sender was down or in transit, if its epoch is still held. The notice says `unknown`, which always allowed that.
- Downtime across a reboot does not count against the 7 days of `auto_retry`. A recipient that has dropped the pair by then answers `forgotten`, so no copy is added.
- Each pending message is charged for three outcome events instead of two (704 bytes), so that a full disk has room for both notices.
- A relay that starts in the last 20 s before the deadline, with a slow calendar clock, gives the notice up to 20 s after `deadline`, within 5 minutes.

## What remains

A process with almost no CPU time gives its notice late. It cannot be told from one that is down, and no timer helps a process that does not run.
The 202's `deadline` is then the notice, and the Go client raises `relay_unreachable` by it.

## For a replicated log

`setTimers` takes only the two bounds, and `storeTimers` writes the remaining time into a message's record. A follower that notes its own monotonic
time when it applies a record knows the expiry to within the replication delay, and can pass equal bounds at a failover: no notice is then early.

## Checks

- `TestNoticeIsNeverLateAndAttemptsNeverEndEarly`: 300 seeds of sends, compactions, restarts, reboots, moves and clock steps from -50 years to +30 days, checked every second against the true time.
- `TestNoticeIsInTimeAndMessageArrivesWhateverTheClocks`: whole relays, 10 interruptions by 6 clock histories. It replaces 31 scripts.
- The simulator accepts a provisional notice only after a reboot, a move or a clock step of its sender, and still requires the arrival.

## Independent check

Someone who did not write the rule tried two histories on whole relays in virtual time. Neither broke it.

| Attempt | Result |
|---|---|
| Clients act on provisional notices: six random retries, cancellations and repetitions of five messages, some with `auto_retry`, between one or two reboots or moves. In half of the seeds only the recipient's answers are lost. | 48 seeds: no copy, no false `no`, and every message that was not cancelled arrived. `TestRequestsAfterAProvisionalNoticeAddNoCopyAndNoFalseDenial` keeps 12. |
| The sender returns 200 to 268 s after the send with a clock that is an hour slow: from a power loss, with an empty data directory, under another boot ID, or from a suspend | 20 runs: the latest notice came after 288.6 s. |
