# An old log was served without `data_loss`

**Found by** the third independent check. In one run 1,393 messages were repeated ([details](confirmed-failovers.md)). An independent test of the first fixes led to the last four rows. Two cases are open.

| Case | Cause | Fix | Test in `scenarios/` |
|---|---|---|---|
| Both directories are rolled back in place with no reboot, while the replicas are off | They are bit for bit those after a crash, which needs any one named relay | Each commit also sets a mark in `/dev/shm`, which no restore of a disk includes. A mark ahead of the keys directory is evidence of a rollback, and a missing one counts as a reboot. | `rollback-in-place-serves-old-log` |
| The primary is rolled back too | Its complete copy was trusted, although a commit mark was beyond its end | A restore waits until some copy reaches the marks | `rollback-of-relay-and-primary-serves-old-log` |
| The keys are restored and the sole primary has lost its disk; or two confirming witnesses have, also under a disk image | A relay without a membership counted as one that knew of no later one | A token starts with a hash of its issuer's data directory. A start that may be a restore waits once two disks may have failed. A statement of a later membership is evidence of a rollback. | `two-lost-disks-serve-old-log` |
| **Open:** the owner returns to a disk image, and exactly one other disk, the only one with its later commits, is lost or returns to an image too | See below | None | `disk-image-and-lost-primary-serve-old-log`, an expected failure |
| The sole primary's files are zeroed, or it has noticed its own rollback | Its stamp, and so its hash, survived | A data directory that has lost its log and its witness table gets a new stamp. An entry from a restored table counts as a lost disk. | `damaged-primary-serves-old-log` |
| The membership lacks the lost relay's hash | With under ten peers, the search for witnesses kept postponing the save of a first token. A token from before the stamp's creation has no hash. | The save is not postponed, and the token is sent again | `TestMembershipOfASmallNetworkRecordsEveryDiskID` |
| A regression: two relays that changed machines together waited for each other | Each counted the other's new disk | Keys from a clean shutdown need only six named relays that kept their disks, because any later run had a write quorum | `two-machine-changes-need-data-loss` |
| **Open:** the keys are restored, and the sole primary is rolled back in place while its own log is idle | The volatile mark covers only a relay's own log | Not attempted. A mark for each held log would show it, and must be lowered before each truncation or deletion. | `rolled-back-primary-serves-old-log`, an expected failure |

`internal/replica/rollback_test.go` has the fixed cases in simulation, and checks that no kill looks like a rollback.

**Cost.** One `truncate` call for each commit. A restart in a new container counts as a reboot, unless it keeps `/dev/shm`. A restore of the keys needs `accept-data-loss`
if a named relay erased or restored its data directory during the owner's absence, and so does a start after a reboot if two did, even if nothing is missing.
After a clean shutdown that applies only if fewer than six named relays kept theirs, as in a network of up to seven. No format changes. A token's secret part shrinks from 128 to 96 bits.

## Why the case of a disk image cannot be fixed

A commit involves two disks. Take a run in which owner O is cut off with X at time t, commits with it, and then returns to its image of time t while X's disk is erased. Take another in which O loses power at t, and X's disk is erased.
Every disk and every process that remains is in the same state after both, so a start must act alike. The second run has lost nothing, has one failed disk, and must recover by itself with no `data_loss`.
If X returns to an image instead, the second run is a plain power loss of both. A machine that is restored with its memory while its relay is stopped takes the mark back too, and equals a crash.
Committing on more disks moves the limit, and ends the promise that any two relays keep working.

Refusing is therefore not free: it stops relays that have lost nothing, within the fault model, and their only way on reports a loss that did not occur. It was built and run:

| Attempt | Result in `internal/replica` |
|---|---|
| Wait after a reboot beside one lost disk (`len(lost) < 1` in `listLostDisks`) | 11 of 24 seeds of `TestRandomFaultsWithOneFailedDisk` need an operator. `TestWholeNetworkRestarts` and two tests of a reboot beside a lost replica fail. |
| Treat every restart as a possible rollback | At least 15 tests fail. An intact relay waits for an operator when one named relay is dead, and a whole network's restart takes 20 s instead of under 2. |
| Block a restore while any established relay stores no membership | Three tests fail. A witness that had merely not synced yet blocked it, which the hash of the data directory now tells apart. |

So the default refuses wherever the remaining disks show two failures, and starts where they show at most one. If a copy of the missing records turns up, it is a late tail and every account gets `data_loss`
(`TestTailIsHandedOverAfterAnUndetectedRollback`).

## The other exclusions

- A suffix primary without its base, and lost keys without a backup, serve nothing: the relay waits, or does not exist.
- A disk that reports a sync that it did not do is a rolled-back disk at the next power loss, and counts as one above.
- Of two processes with one key, the earlier commits nothing once the later has started. It can serve [old reads](bug-restored-memory-serves-old-reads.md).
