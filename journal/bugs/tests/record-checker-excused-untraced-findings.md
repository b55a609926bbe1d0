# The record checker excused findings whose cause was unknown

- **Found by** an independent check of dc4c931b.
- **Symptom.** After the fault `elections`, it accepted `superseded`, `storage_error`, an early `epoch_unavailable` and a notice of any lateness, mostly without a word. Any stop of the sender
  in the minute before a notice was due excused any delay. It had no rule for settings, early failures or refusals, and the runs had no renames, full or frozen disks, starvation or history deletion.
- **Cause.** Each exception was added after the run that needed it.
- **Fix.** All of them were removed, and the rules, requests and faults of the independent check were added. A late notice is excused only if its relay was down in the last 5 s before it was due, and only until 30 s after
  that outage. A wrong calendar no longer disables a rule: the record has the offset, which must explain the finding.
- **Test.** `check_test.py` has 94 falsifications instead of 44. Those named "in elections" and the four of late notices have the circumstances that were excused.

## What the runs then reported

| Finding | Cause | Now |
|---|---|---|
| After elections, 4,772 deliveries failed up to 20 s before a deadline of 40 s, and 26 delivered ones showed `storage_error` before `settled` | `updateLead` takes a few pauses for starvation. The earliest came at exactly its cap, half of the timeout. With a lead, a notice or an uncommitted receipt is shown without its commit. | A violation and a known issue, with `TestRepeatedPausesShortenALaterLifetime`. Excused only after the fault `starve`. |
| `storage_error` while a relay was cut off from its replicas | Its receipt was in the log, and uncommitted at the deadline. | Excused if the log could not commit in the 5 s before, and a settlement with `yes` follows |
| 31 notices up to 160 s late | The relay still waited for its peers after the 60 s for which the load script recorded its fault. | The record has the whole wait. |
| A setting went back by eight confirmed writes | A paused leader had a forwarded write in its socket, for which the client had got `unavailable`. It passed that on to its successor 8 s later. | A violation, and [fixed](../api/abandoned-write-overwrites-later-ones.md) |
| 403 for an account's new handle | A partition hid the epoch. | Excused if the relay has been cut off since that epoch |
| A repeated key's 202 lacked `recipients` | `matchListRepetition` cannot recover them after a rename. | Excused if one of its handles has changed its owner |
| 429 without a fault of the sender's relay | A replica's disk was nearly full, which lowers the owner's shares. The refusal blames the account's unacknowledged events. | Excused only if it names the storage, the full machine holds that relay's log, and the disk was full at most 3 s before. It had been any 429 within 20 s of any full disk. |
| 503 within a batch, without a fault | The load script had paused for over 1 s on saturated cores, which ends a batch. | Excused only if the script has recorded such a pause before that line. It had been any batch that lasted that long. |
| 403 for a current handle, once | A group's machine led a shard 2 s after a long pause, and still routed its clients' requests by the epoch from before it. | A violation |

Letting the lead decay with each timer that runs in time was considered and not tried. It could undo [the ramp that keeps a starved relay's notices in time](../../notice-lead.md), and a late notice is worse than an early one.

## An independent review of these exceptions

One for the late write was removed: it needed no fault, never expired, and would have excused the loss of a whole history after one ambiguous deletion. That of the hidden epoch
accepted any rename with any partition, and was narrowed. Two remain looser than their causes: the 429 accepts any relay's full disk, and the batch's 503 measures its
duration and not a pause. Neither can hide a loss.

The same review tightened three other tests that had been eased. The simulator counts dropped failures for each relay instead of all, and requires their settlement. The replay after an
earlier release's checkpoint is compared in all but the duplicate bytes, instead of being skipped. A removed machine again has 3 s, and not 2 minutes, to report its removal.
