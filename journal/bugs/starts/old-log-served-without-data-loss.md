# An old log was served without `data_loss`

**Found by** the third independent check. In one run 1,393 messages were repeated ([details](../../confirmed-failovers.md)). Independent tests of the fixes led to the last five rows. One case is open.

| Case | Cause | Fix | Test, in `scenarios/` or `meshtest` |
|---|---|---|---|
| Both directories are rolled back in place with no reboot, while the replicas are off | They are bit for bit those after a crash, which needs any one named relay | Each commit also sets a mark in `/dev/shm`, which no restore of a disk includes. A mark ahead of the keys directory is evidence of a rollback, and a missing one counts as a reboot. | `meshtest.TestRollbackWithoutARebootWaitsForTheReplicas` |
| The primary is rolled back too | Its complete copy was trusted, although a commit mark was beyond its end | A restore waits until some copy reaches the marks | `meshtest.TestRollbackOfARelayAndItsOnlyReplicaReportsDataLoss` |
| The keys are restored and the sole primary has lost its disk; or two confirming witnesses have, also under a disk image | A relay without a membership counted as one that knew of no later one | A token starts with an ID of its issuer's disk. A start that may be a restore waits once two disks may have failed. A statement of a later membership is evidence of a rollback. | `meshtest.TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed` |
| **Open:** the owner returns to a disk image or to keys of a clean shutdown, and the only relays that it reached since lose both directories or return to images | See below | None | `disk-image-and-lost-primary-serve-old-log`, an expected failure |
| The sole primary's data directory is zeroed or rolled back | The ID was that of the data directory's stamp, which survived | A relay syncs each version in its keys directory before it reports it, and tells the owner which one its data directory has lost. The ID is now that of these version marks. | `meshtest.TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed` |
| The membership lacks the lost relay's ID | With under ten peers, the search for witnesses kept postponing the save of a first token. A token from before the stamp's creation has no ID. | The save is not postponed, and the token is sent again | `erased-primary-serves-old-log-without-token` |
| Regressions: a move, a reboot or a restore waited for ever beside relays that had new disks | Every new data directory counted as one that may hide a membership | A witness whose version marks or statement show nothing later does not count. A clean shutdown is no failure, and tolerates up to four new disks. | `meshtest.TestTwoRelaysChangeMachinesAtOnceWithoutAnOperator`, `meshtest.TestStartDoesNotWaitForTheFormerDisksOfWitnesses` |
| The keys are restored, and the primary is rolled back in place while its own log is idle | The volatile mark covered only a relay's own log | The version marks and each held log have one too. A relay that finds its own log outdated reports its copies as incomplete. | `meshtest.TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed` |
| A regression: a relay with a full keys disk blocked its peer's start | It withheld reports until it could write its marks | It deletes the marks and reports. Its ID is then that of its two stamps. | `full-keys-disk-blocks-peer` |

`internal/replica/rollback_test.go` has the fixed cases in simulation, and checks that no kill looks like a rollback.

`TestRollbackRepeatsNoKeyAndNonce` needs a rollback that nothing detects, so it now rolls back the replica's keys directory too. Its assertion is unchanged.

**Cost.** One `truncate` call for each commit and acknowledgement. A new membership takes two more syncs at each replica and confirming witness. A restart in a new container counts as a reboot, unless it keeps `/dev/shm`.
A restore of a running relay's keys needs `accept-data-loss`, even if nothing is missing, if during its absence a replica lost its data or a witness both directories, without leaving a statement.
So does a start after a power loss if two did. There is one new file and one new frame, which earlier versions ignore. A token's secret part shrinks from 128 to 96 bits.

## Why the case of a disk image cannot be fixed

A commit involves two disks. Take a run in which owner O is cut off with X at time t, commits with it, and then returns to its image of time t while X loses both directories. Take another in which O loses power at t, and X loses the same.
Every disk and every process that remains is in the same state after both, so a start must act alike. The second run has lost nothing, has one failed disk, and must recover by itself with no `data_loss`.
If X returns to an image instead, the second run is a plain power loss of both. A machine that is restored with its memory while its relay is stopped takes the mark back too, and equals a crash.
Keys from a clean shutdown are alike: the second run is then a planned move of O beside one failed disk.
Committing on more disks moves the limit, and ends the promise that any two relays keep working.

Refusing is therefore not free: it stops relays that have lost nothing, within the fault model, and their only way on reports a loss that did not occur. It was built and run:

| Attempt | Result in `internal/replica` |
|---|---|
| Wait after a reboot beside one lost disk | 11 of 24 seeds of `TestRandomFaultsWithOneFailedDisk` need an operator. `TestWholeNetworkRestarts` and two tests of a reboot beside a lost replica fail. |
| Treat every restart as a possible rollback | At least 15 tests fail. An intact relay waits for an operator when one named relay is dead, and a whole network's restart takes 20 s instead of under 2. |
| Block a restore while any established relay stores no membership | Three tests fail. A witness that had merely not synced yet blocked it, which the disk's ID now tells apart. |

So the default refuses wherever the remaining disks show two failures, and starts where they show at most one. If a copy of the missing records turns up, it is a late tail and every account gets `data_loss`
(`TestTailIsHandedOverAfterAnUndetectedRollback`).

## The other exclusions

- A suffix primary without its base, and lost keys without a backup, serve nothing: the relay waits, or does not exist.
- A disk that reports a sync that it did not do is a rolled-back disk at the next power loss, and counts as one above.
- Of two processes with one key, the earlier commits nothing once the later has started. It can serve [old reads](restored-memory-serves-old-reads.md).
