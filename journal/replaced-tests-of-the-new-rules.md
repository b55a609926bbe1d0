# The tests that the new rules replaced

The rules for [deadlines](two-timers.md), [recipients](recipient-ids.md), [tokens](token-issue.md), [first starts](first-start.md),
[send streams](send-streams-behind-proxies.md) and [the wire](extensible-wire.md) deleted or changed tests that asserted the earlier behaviour. Someone who wrote none
of them compared the authors' lists with the difference from 6b503134. The question for each was whether it is as strict under its new rule, with no limit, timing, workload or seed eased.
The tests of late tails and restores, and the scripts that were only ported to virtual time, were not part of this check.

## What was lost, and is restored

| Test | Loss | Now |
|---|---|---|
| `TestNoticeIsInTimeAndMessageArrivesWhateverTheClocks`, which replaces 31 scripts | It skipped all its checks of arrival if one status request failed for any reason. Only one of its ten interruptions should. | That interruption says so. All 60 cases pass. |
| `TestMoveToANewShardKeepsADeadlineAmongSeveralWrongClocks` | The table that replaced it has no rebalance, which is the one import that keeps an exact expiry. Only the engine's test had it. | `TestRebalanceKeepsADeadlineAmongWrongClocks` |
| `upgrade-earlier-release-imports-later-export` | It was deleted as checking no stored data, but an export is stored data, and its refusal needs no link. The file's version is still that of 6b503134, so only the records' version stops that release. | `upgrade-earlier-release-refuses-later-export`, from 748df51 and 6b503134. It also imports the refused file after the upgrade. |
| `upgrade-restart-returns-to-left-epoch`; `meshtest/timing.TestLaggingRelayGivesNoAnswerOfItsOldEpoch` | The first had a slow relay return to an epoch with a passed handle. The others now accept the earlier epoch because its changed handles are refused, but change none. | `TestSlowClockResolvesNoHandleInALeftEpoch` |
| `TestConsoleShowsANoticeInTransit` | Two authors repaired one failure, one in the relay and one in the expectation, so the test failed again. | It has its original assertion again. |

## As strict, or stricter

| Tests | Verdict |
|---|---|
| The other scripts and 11 engine tests of deadlines | The table has the default timeout, and requires the notice by 270 s and the arrival. It allows a provisional notice after a plain restart, which `TestTimersAfterEachKindOfInterruption` and the simulator forbid. The set-ups of peers' samples tested deleted code, as did the tests of `peerclock` and `clock` that are gone. `TestClockFieldsOfVersion2AreSkipped` keeps the stored form. |
| The delivery model | Stricter: half of the timeout after a move or a stepped reboot, instead of all. Its seeds are unchanged. It runs half as often, because the mode without clock samples is gone. |
| Four engine tests that got a boot ID | They mean a restart, and keep their assertions. The property test covers reboots. |
| `internal/sim/checker.go` | It only adds a violation. The arrival is still required, and only `auto_retry` excuses a later epoch. |
| `meshtest/timing.TestOneFastPeerMakesNoRestartedRelayActivateEarly`, and the replies with a recipient's ID | Each adds an assertion. |
| Five scripts of unissued tokens | The replacement has their kills, lost data and 503, and requires the exact set of tokens. It no longer requires that a `POST` leaves none, which is the rule's stated cost. Two triggers concerned only the markers. |
| `restored-memory-without-data-revokes-issued-token` | It still requires a snapshot from within the request, and is no longer an expected failure. |
| Four scripts of first starts, and the set-ups that gained `--force` or a confirmation | The original is no longer aged, and images of three stages must each occur. The set-ups follow the documented upgrade step. |
| The waits for shards | They also require each shard to be ready. |
| Metrics, times without a zone, two streams, the echo bot's key | The expectation or the set-up follows the rule, and no other assertion changed. |
| The console's tests | One accepts any unread count instead of 50, but still counts the retained messages exactly, and gains an alert. The tests of the view check exact counts. |
| The saturation test | Stricter: a failed check is no longer the expected failure. |
| The certificates, the mock router, the benchmark's last batch | The same steps and assertions, or more. |
| The converted `upgrade-*` scripts | Their assertions are unchanged. `upgrade-expired-key-is-forgotten` passes because its history can no longer occur, and not through a fix. The four other deleted ones needed a link between two releases. |

Not on any list: the protocol's two tests of flags became a table with more cases, and `FuzzRequest` skips the round trip of requests that this release cannot encode. Both follow the new format.
`history.findReconnection` now times an arrival during a fault as immediate. That can lower the reported backlog latency of a message that arrives just after a second fault has begun.
It excuses no violation, and no fault test has a limit on that figure. No script became an expected failure, and the runner repeats nothing.

## Twenty attempts at the start of an overload

`TestOverloadStartsBelowHalfOfTheCapacity` is an expected failure that ends at the first start below 50%, and fails if there is none. Raising its attempts from 5 to 20 eases nothing: the load,
the window and the limit are those of `TestThreeTimesTheSustainableLoad`, every attempt checks the promises, and a real fix still makes it fail. It only asks for more evidence before it reports one.

**It can fail by chance,** because the share lies near the limit. Fifteen more starts, at load averages of 40 to 145 on 32 cores, had 40, 42, 44, 48, 48, 49, 52, 52, 52, 55, 55, 57, 63, 65 and 101%.

| Starts below 50% | False report with 5 attempts | With 20 |
|---|---|---|
| 11 of all 39 so far | 19% | 0.1% |
| 2 of 15, the best series | 49% | 6% |

These figures treat starts as independent, but the starts of one run share their machine. None was measured on an idle one, where the limit may always hold. The test would then
fail every time, after 27 minutes, and the known issue would be one of loaded machines only.

## The package splits, the account coordinator and the ports

A second reviewer, who wrote none of them, compared the tests that changed with [one Apply](one-apply.md), [the coordinator](account-coordinator.md) and
[the split of replica](replica-packages.md), and 15 of the 152 [ported scripts](virtual-time-relays.md#the-ports-and-their-mutations), drawn at random.
No limit, workload or seed of a random fault test was eased. Four of the 15 ports had lost a check or a time limit, so others of the remaining 137 probably have too.

| Test | Loss | Now |
|---|---|---|
| `TestOldHomeDoesNotDenyWhatItsSuccessorSent` | Its row "expired" could pass on the provisional notice alone. | It requires the second outcome. |
| `TestStoredCursorGetsDataLossAndThenOnlyUnreadLateMessages` | It stopped reading at the expected count. | It reads again after the script's 5 s. |
| `TestSettingsAndDenialsLeaveSpaceForAcknowledgementsAndAStart`, `TestRollbackWithoutARebootWaitsForTheReplicas` | The default timeout of 2 minutes had replaced 60 s and 90 s. | They have the scripts' limits. |
| `TestIdleLogMovesWhenItsReplicaNeedsTheSpace` | It required a retired copy instead of an empty one. | It requires both. |
| `TestMailboxWithoutItsKeyIsAResidualAccount` | No test requires `residual_accounts` to count an account without keys; only the engine's list is tested. `upgrade-retire-omits-keyless-account` does not replace it: from all three releases the count is 0 there, and `retire` refuses because the account is hosted. | `meshtest.TestMailboxWithoutItsKeyIsAResidualAccount` |
| `TestFilesOfTheLastReleaseOpenWhole` | It no longer checks the term in a held log's metadata, which package `holder` does not expose. | It checks the term through `holder.OwnerState`. |
| The model of a start | One new scope with a tolerance has one fence instead of two. The larger form needs `-large`, which CI does not pass. | The scope with two fences is in the default run, and takes 16 s of processor time. |

| Tests | Verdict |
|---|---|
| The other 11 ports | The same trigger and assertion, or a stricter one, with two exceptions. Waits of a set-up have the default timeout, and `retry-repeats-in-recreated-account` now has a short `message_timeout`. `slightly-slow-clock-without-manifests-uses-old-epoch`, an expected failure, [accepts the earlier epoch](recipient-ids.md) on purpose. |
| `TestRefusedEndOfStallIsSentAgain` | It observes the frame instead of the owner's state. An owner that ignores the frame still fails `TestStalledWitnessIsReplacedAndLaterEligibleAgain`, as a mutation showed. |
| The other tests of `replica` that used private fields | The same faults and assertions. `TestWitnessTableIsBounded` is stricter. |
| The engine's worlds, model and mailbox; the two tests of keys in the log | The same seeds and limits, with a replay check added. The benchmarks raise only the quota of strangers. |
| The simulator | It adds checks and a quarter as many seeds. Existing plans are unchanged, but their timing is not, so a regression seed may no longer reach its bug. A command is now repeated after a temporary refusal, which was a violation, and must succeed by the end. |
| The two scripts of an unspread epoch, and `forwardtest.ParseRequest` | A read-only cache replaces the firewall. Both still require that no relay has activated the epoch before the restart. |
| `late-registry-entry-ignored` | Its set-up is stricter: two ready shards within 60 s are required, where it only waited 90 s. The final assertion and its 120 s are unchanged. |
| `.ci/run` | It keeps every stage and adds the alert rules. It goes on after a failure, and then exits with 1; its trap also catches a failed subshell. The longer timeout is for the twenty attempts. |
| `TestOverloadStartsBelowHalfOfTheCapacity` | Stricter as an expected failure: a low share in the first 2 s no longer satisfies it. |

## All ports of the first round

A third reviewer, who wrote none of them, then compared all 152 ports with their scripts. The losses below are restored, and every restored check passed, so none had hidden a bug.
The usual cause was a helper's default timeout of 2 minutes in place of the script's limit, or a poll in place of a single request. `Deliver` now allows one minute, as the scripts did, and `expectMovedTo` no longer polls.

| Loss | Where |
|---|---|
| A trigger | `TestSendDoesNotArriveBeforeItsCommit` stalled the local disk too, so it passed for a relay that transmits before its replica has acknowledged. It has a row for that. Blocks on a full disk and a lost cancellation were not exercised. |
| A time limit | Automatic retries (60 s); deliveries after a data loss (15 s without a refusal, and 60 s); the epoch cache (at once, 15 s and 90 s); a restart on a full disk (25 and 30 s); a lagging relay (5, 15 and 90 s); lost disks (90 s, and a second check 8 s later); opening a stream (12 s); a suffix (45 s); a stalled replica (90 s) |
| An assertion about moves | `retire` exports every account, and a forced run finishes by itself. A former home answers 401 or 403 before its restart, and names the new home at once after it. The old token reads before the export. A cancellation succeeds at its first attempt. |
| An assertion about clients | `inbox --follow` prints a notice in transit, and a follower reconnects after a rebalance. A repeated key gets the whole earlier 202. A late relay's refusal names the later epoch. |
| An assertion about storage | `data_loss` events have IDs, a new token reads the late messages, bodies keep their order after a suffix, and a relay with a full disk refuses sends. A bystander's message is delivered before the failures. |

### The three scripts with blocked downloads

Since a snapshot also travels inside a link, a read-only cache replaces their firewall (1df33020 and e379b46e; 48346e48 changed no script). Their assertions, limits and timing are unchanged, and
`unspread-epochs-block-restart` also gained a check that every relay is still in epoch 1. `lost-epoch-and-fast-peer-refuse-all-handles` and `right-clock-restart-returns-to-left-epoch` had never checked that
the download failed, so they would have passed without their trigger. Both now require it.
