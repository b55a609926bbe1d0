# Failovers wait for a confirmation, without a timeout

Counts are from simulation unless they say otherwise.

## Problem

[Witnesses](restore-witnesses.md) made a quorum argument with one hole: an owner that reached none of its ten named relays moved its log
after 3 s anyway. [An independent check](second-check.md) restored an image from before such a move, and saw 27 duplicates, one
reordering, no `data_loss` event and 465 failures that never settled. The simulator had no such fault. With one added (`addRollback`),
4 of 1,000 seeds failed on the old code.

## Options

| Design | Verdict |
|---|---|
| Commit after 3 s and keep announcing (1e01e7e) | Wrong answers. |
| Read the whole network at a restore | It never finishes where a tenth of the relays are offline. |
| **Wait for one established relay** | Chosen, and later raised to two (below). It deletes two timeouts and a counter. |
| The same, with some near witnesses | Not built. Replicas are already the nearest peers. Of 400 relays in cut-off sites (10 seeds) 7 were blocked, and each had no peer at all in its site. |
| Stop unless two or three are reachable, so that a reboot may miss one or two witnesses | Calculated: 0.9% or 3.6% of relays stop in an even partition, instead of 0.1%, and 34% or 22% of starts after a power loss still block, instead of 65%. Rejected. |

## Price

| Unreachable at once (`BenchmarkCommitWithRelaysOffline`, 5 seeds) | Relays that cannot commit, before | After |
|---|---|---|
| 30% | 0 of 1,400 | 0 |
| 50% | 0 of 1,000 | 2 |
| 75% | 4 of 500 | 30 |

So a small partition that follows no network boundary is now expensive: 48 of 120 whole relays stopped in a random tenth of the network, and 52 with the final code.
In two even partitions it was 1 of 1,200 each, and then 0.

## What the timeout had been hiding

- **Confirmations were only in memory.** After a restart, witnesses that were added last counted as newcomers again, and could not confirm.
  The membership is now saved again under the same version, which costs two local syncs.
- **Witnesses came late**, because only held links qualified. `TestBothSidesOfAPartitionCommit` failed. Any peer now qualifies, except a
  bootstrap relay that is merely visited. The busiest witness of 400 has 86 to 131 owners, against 81 to 136. In a cold start the first tenth of
  the relays witness four times as many as the last, either way.
- A witness that became a replica kept both roles, so fewer than ten relays were named.

## Four more ways to an old log

Found by writing the argument down. Each has a test that fails without its fix.

| Case | Fix |
|---|---|
| An image from before the first commit names nobody, and looked like a first start after a reboot. | Such a start waits for a replica or the operator, as at 720b947. `init` says to start the relay before a reboot. |
| An early recruit with a complete copy, but a membership without a primary, vouched for old keys. | Such a membership proves nothing, and the first commit waits until the primary stores the next. |
| `rsync` skips the unchanged stamp, so restored keys looked original. | The register stores the identity of its own files. |
| A witness that had evicted the membership answered like one that never had it. | It keeps two bytes of each evicted ID, and says that it may have forgotten. |

One case cannot be decided: both directories rolled back in place, with the same inodes and no reboot. That is bit for bit a restart after
SIGKILL. Treating every such restart as a restore would block 98% of them while 30% of the relays are down. A commit mark in `/dev/shm` would
reveal a file system snapshot, but not a memory snapshot, and containers lose it on each restart. Not built.

## What an independent check then found (acb738e, real processes)

- **`rsync` of a backup from before the upgrade**: over 200 duplicates. That register has no identity, and I had trusted it. It is now trusted only
  beside an intact log.
- **Two disks, one after the other**: a single witness confirmed a failover and was wiped, and then the owner's image was restored: 689 duplicates,
  with a `data_loss` event. Ignoring a wiped witness does not work: the owner sees the same after its own power loss and one wiped witness,
  which is one failed disk, and it cannot refresh that witness before it has started. So newcomers now need **two** confirmations. A relay that
  reaches only one named relay makes that one its primary, which needs none, so partitions block no more relays than before. One confirmation
  still counts if that relay has no room, as `TestOldKeysWaitForSuccessorsThatNoFormerMemberKnows` requires.
  This ends the case in which the relay ran on, with no record of the move left. Losing the disk of that sole primary now stops commits until
  a second relay has the record. If the owner is restored before then, both disks of a commit are lost together, and the result is still an old log. That follows from
  two other requirements: any two relays can commit, and a power loss beside one wiped disk needs no operator.
  The check confirmed both, and that wiping both confirming witnesses, with no other named relay reachable meanwhile, also gives an old log (1,393 duplicates).
- **A witness that was restored from a file copy voted** in the read quorum: 157 duplicates. Its entries now count as evidence, but not as votes.

## New relays

`TestPartitionSidesKeepWorkingAndMerge` failed once in its quick form, although its 12 relays can each name ten. The partition began about 2 s after
their first start. One relay had selected witnesses when it had no candidate, and the next selection was due 3 s later. It named only its
two replicas, both on the other side, and committed nothing for the test's 2 minutes. Repeating the selection after 200 ms was not enough:
2 of about 28 runs still blocked, with four and five established relays. By the code, an earlier review discarded the scheduled selection, and
confirmations by witnesses were limited to one in 3 s. Now each new link fills a vacancy at once, and a relay with fewer than eight established
relays asks for confirmation at once. `TestNewRelayCommitsWithoutItsFirstReplicas` covers the first of these.

## Telling clients

A late tail now causes `data_loss` even if no operator accepted a loss. Making older cursors fail with `cursor_expired` was rejected: every
cursor already passes that event, and its position then hides the late messages that it had read.

The 465 failures had two causes. A "forgotten" answer to a cancel request produced no event; it is now a final `settled`. And the status
field `unsettled_messages` counted every retained failure, settled or not.

## Checks

- The independent check's scenario, four runs on 32 real relays, 127,494 to 130,077 saved messages each: no duplicate, reordering, loss or unsettled
  failure. In two runs the restored relay waited for a paused witness. In the other two it was ready, which that check reports, because it assumes
  that the log has moved.
- Simulator seeds 1 to 3,000 pass at 3f7a6c5, and 3,001 to 5,000 with two confirmations.
- Ten conditions of this design and of [clean shutdowns](clean-shutdown.md) were removed one at a time. Three removals passed all tests at first,
  and each now fails a test of its own.

## Tests that changed

| Test | Change |
|---|---|
| `TestRelayWithoutMembersAndWitnessesCommitsAndAnnouncesLater` | It demanded the unsafe commit. Its successor demands the wait, and then a restore without loss. |
| `TestFirstStartAfterARebootNeedsNoOperator` | Inverted, for the first case above. |
| `TestDroppedPairAnswersUnknownAndAcceptsNoReplay` | Also expects the final `settled` event. |
| The tests of `reboot_quorum` | They use a clean shutdown or the default wait. The checkpoint case went with the checkpoints. |
