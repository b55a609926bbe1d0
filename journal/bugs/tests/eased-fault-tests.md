# Fault tests and a checker had been eased

- **Found by** an independent reading of [the sixth review](../../sixth-review.md), [the restored flow tests](../../restored-flow-tests.md) and [the simulator's corrections](../../simulator.md).

## Restored

| Check | Had been eased | Now |
|---|---|---|
| `late_notices` of the history checker | Any outage in the last 30 s of the 5 minutes excused any delay. | Only one in the last 5 s, which a client needs to reconnect. The simulator's slow readers, which wait up to 20 s, then failed 2 of 540 seeds by their own delay. They now read a second before a notice is due. |
| `TestEveryRingEntryIsVerifiedWithoutTraffic` | 4 hours instead of one, after the checks were slowed to save CPU | One hour. A pass is paced by the number of ring entries. A relay with 25,000 accounts spends up to 0.7% of a core on it instead of 0.2% (calculated). The former pace, by accounts, made small relays send too much for `TestEpochCostsWhatChanged`. |
| `TestMisbehavingPeerIsRejectedOrRoutedAroundWithDefaultLimits` | Replaced by a test with a small shortcut table | Both run. |
| The backlog of a send stream | Nothing bounded the time once the refusal was gone. | All 100,000 lines are saved within the 100 s that the slow shard needs. The former 30 s were the time to refuse them. |
| The epoch of a repeated send, in the simulator | An exception for sends that arrived unsaved | [Gone with the bug](../deduplication/unsaved-send-arrives.md) |

## Left, because the former case tested a rule that is gone

| Test | Why |
|---|---|
| `TestPartitionIsNotCongestionWhileOnePeerAnswers` | A relay that no peer answers cannot tell a partition from its own stall. It counts as congested on purpose, and a second test bounds its recovery. |
| `TestSendsOfALongPause…` | Messages for an unreachable recipient cause no refusal, so the former fault tested nothing. |
| `TestLostWindow…`, `TestNewMessagePrecedes…` | The former sizes and time limits hold. Only the size of a window and the order of two messages follow the present design. |
| `TestRelayWindowFollowsCongestion…` | It allows half as many requests as before. |
| `TestLogAndIndexesStayBounded…`, and the tests that follow new formulas | Their bounds are the same. |

The simulator's clients still retry only messages that they have seen saved. That narrows the workload, and weakens no check.

## The changes from 748df51 to 772d829

A developer who wrote none of them read every change to an existing test, checker or simulator setting, and reran the former version where it still compiled and its rule still held.

| Test | Had been eased | Now |
|---|---|---|
| `TestSaturatedMachineRecovers` | The mesh of 72 relays lost three of its four cases. | Both meshes run all four. |
| `TestPromisesHoldUnderRandomFaults` | Only one of three relays rebooted, and a clock step before a saved retry excused a late notice. | Each seed also runs with three rebooting relays. A saved send ends the excuse. |
| `TestSlowDisksAddOnlyTheirOwnLatency` | 380 ms instead of 300 | 320 ms. [The sender's commit](../deduplication/unsaved-send-arrives.md) raised the result from 182 to 303 ms, so the former limit needs that bug back. |
| `TestConnectionPastTheLimitIsRefused` | It reached only the new limit for one peer. | A second test reaches the limit for all peers. |
| `TestOneLookupCompletesAPartlyKnownPair` | No ID of its pair was known any more. | It starts with the partial result again. |
| `scenarios/changed-address-stays-advertised` | It sent up to 90 s after the change, instead of 30 s. | It sends at both times. |

| Left as changed | Why |
|---|---|
| `TestLaterMessagesTakeOneHop…`, `TestLossInAPipeline…`, `newOverloadedSender` | They add exactly the sender's commit. The first keeps its margin of 7 ms. |
| The checker, the model and the outcome tests in e50688e | They lost exceptions, or assert the stricter rule. |
| `send_without_commit`, which waits 0.4 s instead of 5 | Both `unsaved-send` scripts still fail at 748df51. |
| `TestOverdueMessagesLeaveRoomForOthers`, `TestOneSenderCannotFillAMailbox` | A message is [charged more](../storage/outcome-events-overrun-storage.md). The shares in bytes are the same, and both ranges are as narrow. |
| `--force` in three tests of commands | The commands now refuse without it, which `accounts_test.go` and `move_test.go` assert. |
| `meshtest.TestRetirementDoesNotTrustAnOutdatedHome`, which no longer restarts the home | The former version passes too, in 3 of 3 runs. |

## The changes from 772d829 to 4d25a6b

Three testers checked these as they landed, and a developer who wrote none of them then read them all. Only the first two rows were also run against a deliberate fault in the code.

| Test | Had been eased | Now |
|---|---|---|
| `TestMoveToANewShardKeepsADeadline…`, `TestDeadlineSurvivesAMoveAndARestart…` | Only messages with `auto_retry`, a timeout of 40 s, no check of `pending`, and only the last clock offset | Plain messages run too, with the default timeout, `pending` and the same 2 s, at each offset. An export shows the converted deadline. All three fail if an import is 3 s off. |
| `meshtest.TestDataLossWithoutAWitnessLowersNoGeneration` | It tolerated the restart that a fast clock needs, which also recovers from this bug. | A restart fails it. It fails again without its fix. |
| `TestDeadlineSurvivesAnyClockUntilAReboot` | 10 s instead of 2 | 1 s |
| The delivery tests of an unknown clock offset, and the model | One peer with a right clock always answered. | Each also runs with no answer. |
| `scenarios/disk-image-and-lost-primary-serve-old-log` | A stronger fault replaced the case that had been fixed. | The former script runs unchanged as `meshtest.TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed`. |
| `meshtest.TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed` | It probably no longer reached the rule that counts two disks. | `meshtest.TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed` does. |
| `meshtest.TestSecondCopyIsNotServedAfterTheFirstHasMoved` | A conditional `discard --force` preceded `retire`, in the control too. | Only the trial discards, as [the new rule](../moves/retire-trusts-recreated-account.md) requires, and no account may remain. |
| `TestMessagesForADeletedKeyDoNotBlockThePair`, `deleteAndCreate` | A delay avoided the failing case, or either result passed. | The former timing runs too, with one expected result. At 4d25a6b that was `forgotten` instead of delivery, which was [a bug](../deduplication/restart-drops-untransmitted-auto-retries.md). |

| Left as changed | Why |
|---|---|
| `console_acknowledge_test.go`, `record_test.go`, `protocol_test.go`, `sim_test.go`, `rollback_test.go`, `openapi_test.go` | Stricter: whole bodies, and one more field, seed, case or route |
| `console_typing_test.go` | The same assertions, with the storage key by account ID |
| `TestDeadlineThatARebootHasConverted…` | The states are checked 2 s apart instead of 10. |
| `TestImportIsRepeatedAfterCrashBeforeActivation`, `TestRollbackRepeatsNoKeyAndNonce` | The same assertions. The set-up changed so that it still reaches the intended state. |
| `scenario_linux_test.go` | An upgrade script can be an expected failure. Only two new scripts skip the first release. |
| `meshtest/timing.TestRecreatedRecipientNeitherDeniesNorRepeatsAMessage`, `meshtest.TestReturningExportIsNotTakenForACancellation`, `meshtest.TestStalledMoveShowsNoticesAndAFailedOneReturnsItsAccount` | Stricter: a final outcome, no pass by a refusal, and one more delivery |
| `meshtest.TestExportOfAnEarlierLineageIsRefusedAndCanBeCancelled` | `retire` rightly waits for an import now, so it has a timeout. Its result was never asserted. |
| `scenarios/upgrade-on-full-disk-refuses-acks` | All relays are upgraded, as the first release requires. The assertion is the same. |
| `meshtest.TestForcedRedirectSupersedesAHomeThatHasRaisedItsMoveCounter` | One more account, and 60 s to arrive instead of 80. A refused send is repeated; the bug was an arrival at the wrong home. |
| `meshtest/storage.TestFailedImportLeavesTheLogUsable`, `meshtest.TestNoticeInTransitWakesADevice` | Longer timeouts in the set-up only, and a shared function |

Independent tests of later fixes checked the tests that those changed, mostly by reading. They found three weaker, and each was then corrected: `upgrade-auto-retry-outlasts-epoch` never left its first epoch,
`TestOnePeerKeepsTheDeadlineThroughARebootWithAFarWrongClock` was given its measurement at every start, and the overload's expected failure compared with a floor instead of the measured capacity.
That test now needs its dip in one of five runs, as the scenarios do. Three changes remain less strict: `meshtest.TestLateTailRepeatsNoMessageThatWasAcknowledgedAfterARestart` waits until neither replica lags, which avoids an open repetition, [launchers wait for two replicas](../starts/new-relay-depends-on-first-replica.md), and `send_wait_test.go` no longer covers the fallback to `Date`.

A developer who wrote none of them read the remaining changes up to 38b4852, and found no weaker limit, workload, seed or assertion. Four things are looser in the harnesses: the timeouts of `go test` in CI are 30 and 20 minutes instead of 10,
a scenario that needs a loop device or `fsfreeze` is skipped without one, `replica/harness_test.go` allows a third offloaded call, and `disk_test.go` no longer closes its file right after `WriteUnsynced`.

## The changes after 38b4852

The independent tests of the fixes read each changed test. Two that had stopped counting checkpoints, one that had lost a case and a harness that ignored its timeout were restored. So was `slow-clock-starts-in-old-epoch`, which had avoided [a restart before the adoption](../epochs/slow-clock-restart-before-adoption-uses-old-epoch.md). These remain looser:

| Test | Change |
|---|---|
| The scenarios of late tails | A merge may take 48 s instead of 8, since it [waits for the last primary](../../late-settings.md). |
| `upgrade-earlier-sender-repeats-key`, `meshtest/timing.TestRestartDoesNotReviveAnExpiredFailure` | Twice the timeouts of their first versions |
| `meshtest.TestStalledMoveShowsNoticesAndAFailedOneReturnsItsAccount` | A send on a relay that has just resumed from a pause is repeated if it is refused. That step had failed once, within 0.2 s. |
| `old-data-directory-revokes-issued-token` | It repeats a set-up that is refused. The assertion is the same, and it still fails without its fix. |
| Two Go tests of notices, and `TestStreamsKeepEachAccountsOrderAcrossShards` | They accept the [checkpoint after an omitted event](../api/filtered-stream-holds-stranger-quota.md). The third bounds their number. |

A later reading found two more, which were restored. `initial-cursor-expires-follower` had suspended its follower during the restart; both forms now run.
`late-recreation-drops-later-token` again gives its first token 10 s. The former baseline of `record_test.go` is decoded in `moves_test.go`, as nothing writes it any more.

## The changes after 9d2362e

The independent tests of the fixes read each changed test. `slow-clock-starts-in-old-epoch` is as strict again as its first version.

| Test | Change |
|---|---|
| `upgrade-short-retention-gives-false-delivered` | It accepts a failure notice, and still fails on a false `delivered`. Its former version, which requires the arrival, is the expected failure `upgrade-restarted-sender-forgets-expired-key`. |
| `common-reboot-with-clock-step-delays-notice` | The expected failure runs the variant that is still open. `common-reboot-undoes-elapsed-time` has the fixed one. |
| `TestSamplesOfAbsentPeersDoNotOutvoteARenewal`, which is new | It expects an unknown offset instead of the right one, since [that was a guess](../deadlines/renewal-follows-two-wrong-clocks.md). The notice that it can delay is [an expected failure](../deadlines/departed-peers-delay-notice-after-move.md). |
| `late-recreation-drops-messages-between-losses`, and the control of `later-tail-hides-settings-of-earlier-tail` | A first tail's token now waits for the second tail, which may revoke it. |
| `TestConsoleKeepsTheOrderAfterALongOutage` | It presses "Send again", with the same assertions. |
| `upgrade-idle-pair-forgets-key-long-after-upgrade`, which is new | It runs only from 748df51. It mixes versions, and 2d12b00 has another wire version, so its set-up failed. |
