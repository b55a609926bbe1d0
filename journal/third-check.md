# Third independent check

This check was written apart from the code that it tests, and covers the changes since 1e01e7e. Figures are from real processes on
loopback, one run each. Up to ten clusters shared 10 cores with other work, so the times are not benchmarks.

The first pass ran on **acb738e**, **19098ae** and **e6dc9b5**. Every scenario ran again on **e69e95d**, after the last change to Go code.

## Method

The client, the cluster of 32 relays and the checks of P1 to P5 and P7 are those of the [second check](second-check.md), and so are the
meanings of reboot and image. The scenarios about one relay's restore ran at a sixth of that load, plus 12 busy conversations of that relay.
The documents make these further promises:

| Promise | What the record had to show |
|---|---|
| A failover is confirmed | A relay that saved anything in a partition is not ready from an earlier image while that side is paused. |
| Six answers suffice after a shutdown | A start that reaches four named relays saves nothing. After one that reached five, the image is not ready while those are paused. |
| Every restore is detected | The same after `rsync`, and for the state that `init` leaves. |
| A loss is reported | Every hosted account gets `data_loss`, and every unknown outcome is settled or `forgotten`. |
| Conversations are isolated | A hot, paused recipient causes no 429 in another conversation. |
| Two of up to 11 relays keep working | They exchange messages after the others are killed. |
| A hostile relay is routed around | No message fails while one relay, a modified build, acknowledges and drops its transit messages. |
| Old data opens | Upgrades under load break no promise. |

## Results

| Scenario | First pass | Saved on e69e95d | Result there |
|---|---|---|---|
| Full: a dead relay, a hot recipient, wipes, kills, reboots, a partition | passed | 245,436 | finding 5 |
| Old, flipped and imaged directories | passed | 68,424 | passed |
| Overload after an upgrade from 720b947 | passed | 690,984 | findings 5 and 6 |
| Recent image, failover images, `rsync` | passed | 66,325 | passed |
| No replica, three variants; two survivors of 4 and 11 | passed | 9; 6 | passed |
| Clean images, with a later start that reached five or four | passed | 83,440 | passed; one start was scripted wrongly and blocked as documented, and passed once corrected |
| The state after `init`; `rsync` after a failover; a clock that steps back | passed | 46,030 | passed |
| Two hot recipients paused; eight relays paused for 35 s | passed | 131,899 | passed |
| From 1e01e7e: restore from old replicas, mixed versions, `--resume`, clean reboot of all | passed | 176,720 | finding 5 |
| From 720b947: the same restore, mixed versions, reboot, file copies | passed | 33,018 | passed |
| Restarts with `retention` 60 s, `message_timeout` 30 s and frequent compaction | passed | 121,719 | finding 5 |
| `accept-data-loss`, then the late tail | as documented | 13,691 | as documented; 6 out of order |
| `rsync` of a backup from before the upgrade | **failed** (1) | 23,768 | passed |
| A clean image and a restored witness | **failed** (2) | 16,991 | passed |
| One of two confirming witnesses wiped; a sole one wiped and refilled | passed on e6dc9b5 | 27,789; 29,727 | passed |
| A sole one wiped and not refilled; both wiped in turn | **failed** (3) | 45,046; 51,359 | **failed**; passed |
| A dropping relay; one that also replies "queued" | **failed** (4) | 449,626; 126,889 | **failed** |

No run lost a message without a notice, or gave a false `delivered` or `"no"`. The hot recipient caused no refusal in other conversations,
against about 500 before. Later phases of the overloaded full run did refuse ordinary sends.

The failover image used to count any ready relay as a violation. That was wrong: in the runs in which it was ready, it had saved nothing in the
partition. The scenario now counts those sends.

The partition, wipe, restart, clean image, rsync and failover image phases ran again on d5734f2, which changes how a
[new relay](confirmed-failovers.md#new-relays) names its witnesses. All passed, with 286,730 saved messages. That review noted that no test covers the
commit's change to announcements, and that a new relay's witnesses are now its first peers, which may be its nearest.

## Findings

1. **Fixed in 1127a57: `rsync` of a backup from before the upgrade served an old log.** State of version 1 has no identity of its own, so no
   witness was asked. One failed disk gave over 200 duplicates, and 404 for saved IDs.
2. **Fixed in 74bf699: a witness restored from a file copy voted among the six.** Clients saw 157 duplicates.
3. **Narrowed in 74bf699, and now outside the fault model: a wiped witness answers as if the log had not moved.** With one confirmation, a wipe
   and then a restore of the owner gave 689 duplicates. Two confirmations survive one wipe. An old log is still served if the only named relay that
   was reached is wiped and not refilled (215 and 160 duplicates), or if both are wiped in turn (1,393 in one of two runs). Every account got
   `data_loss`, and every outcome became final.
4. **[Fixed later](dropping-relays.md): one dropping relay fails messages of busy conversations.** With the real deadline, 302 of 504,182 failed with a
   notice, and 126 of 449,626 after de4df80, on overloaded cores. 1e01e7e has the same defect. The table shows failures with a 60 s deadline. Each run had its own graph,
   so it does not show that "queued" replies add anything.

   | The relay | 1e01e7e | 19098ae | After de4df80 |
   |---|---|---|---|
   | drops | 131 | 470 | 0 |
   | drops and replies "queued" | | 43 | 138, 10 |
5. **Open: recovery is slow without spare CPU.** The last pass overloaded its cores (load average over 200). Restarted relays were still linking to ring
   neighbours after 60 s, and 56,950 messages of the full run failed with a notice and were settled. In the retention run, 2,261 outcomes stayed unknown, with a settlement period of only 60 s.
   Nothing was lost, repeated or reordered. For 69 and 67 accounts a second read differed from the first. Notices that overtake uncommitted
   events would explain that, as `delivery.md` describes, but those records were not kept, so it is **not established**.
   With four clusters instead of ten, shorter runs of e69e95d passed: a hot recipient and a restart of all (184,698 saved), an upgrade and a clean reboot
   of all (67,227), and retention (179,127). The last allowed notices to differ between reads, and those of one account did. The full scenario was not repeated.
6. **[Fixed in 845dd98](batching-and-loss.md): a restart under a burst of large messages could take a minute.** Relays with logs of 52 and 37 MB were not ready for 53 s and over 60 s. The
   second was waiting for a replica to catch up, on links with 20 ms and 1% loss.

## Changed tests

No existing limit or timing was loosened. `faulttest` only gained a scenario.

| Test | Change | Verdict |
|---|---|---|
| `TestRelayWithoutMembersAndWitnessesCommitsAndAnnouncesLater`, `TestFirstStartAfterARebootNeedsNoOperator` | inverted | Changed requirements: stricter for P7, weaker for availability. |
| The successor of the first, in 74bf699 | its witness may now hold the log | A changed workload. Its earlier form still passes. |
| `TestRebootNeedsOnlyAReadQuorum`, `TestWitnessThatLostItsDiskDoesNotVote` | a shutdown and six answers replace `reboot_quorum` and five; 3 s instead of 5 s; also a file copy | Follows the removed option. |
| `TestOldKeysWaitForSuccessorsThatNoFormerMemberKnows`, `TestRolledBackImageIsDetectedWithoutThePrimary` | the quorum and checkpoint cases are deleted; an `rsync` case is added | The same. |
| `TestCommitMarkOnAnotherDeviceSurvivesAPowerLoss` | expects a wait and a restore without loss, instead of a synced mark | As strict for P7. |
| `TestIdleRelayWritesNoCheckpoint`, `TestEvidenceOutlivesTheReplicaThatReportedIt` | literals replace constants | Equal values. |
| `TestTailIsHandedOverAfterAnUndetectedRollback`, `TestDroppedPairAnswersUnknownAndAcceptsNoReplay`, `TestDirectoryContract`, two command tests | more assertions or cases | Stricter |
| `TestFarEntriesYieldToQueueDelay` | three delays; 8 s to recover instead of 60 s | Stricter |
| `TestWritesOmitNowaitOnlyWhileMostAreRefused`, `TestBatchIntervalFollowsTimerLateness`, `TestPauseIsBounded` | exact values of new policies | They check no promise. |
| The simulator's random scenarios | add shutdowns and rollbacks, which changes the sends of every seed | Not loosened: the generator of 1e01e7e passed 200 seeds on 78cbce4. |
| Three benchmarks of `reboot_quorum` | replaced by two | They assert nothing. |
| The benchmarks `hot-recipient` and `no-hot-recipient` | 13 s and 130 s instead of 10 s; the first sends more to the hot relay's other accounts | Not easier, but earlier figures are not comparable. |

Other changes only follow new signatures or add unused options to a harness.

## Not covered

Power loss, full disks, loops, P6, account moves, token revocation, the retry of failed messages, memory bounds, recovery times, more than 32
relays, and `faulttest -full`. No hostile behaviour other than dropping. Expiry ran only with a one-minute retention, and no witness evicted a
membership. Direct routes were reverted before they were checked.
