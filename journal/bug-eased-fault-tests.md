# Fault tests and a checker had been eased

- **Found by** an independent reading of [the sixth review](sixth-review.md), [the restored flow tests](restored-flow-tests.md) and [the simulator's corrections](simulator.md).

## Restored

| Check | Had been eased | Now |
|---|---|---|
| `late_notices` of the history checker | Any outage in the last 30 s of the 5 minutes excused any delay. | Only one in the last 5 s, which a client needs to reconnect. The simulator's slow readers, which wait up to 20 s, then failed 2 of 540 seeds by their own delay. They now read a second before a notice is due. |
| `TestEveryRingEntryIsVerifiedWithoutTraffic` | 4 hours instead of one, after the checks were slowed to save CPU | One hour. A pass is paced by the number of ring entries. A relay with 25,000 accounts spends up to 0.7% of a core on it instead of 0.2% (calculated). The former pace, by accounts, made small relays send too much for `TestEpochCostsWhatChanged`. |
| `TestMisbehavingPeerIsRejectedOrRoutedAroundWithDefaultLimits` | Replaced by a test with a small shortcut table | Both run. |
| The backlog of a send stream | Nothing bounded the time once the refusal was gone. | All 100,000 lines are saved within the 100 s that the slow shard needs. The former 30 s were the time to refuse them. |
| The epoch of a repeated send, in the simulator | An exception for sends that arrived unsaved | [Gone with the bug](bug-unsaved-send-arrives.md) |

## Left, because the former case tested a rule that is gone

| Test | Why |
|---|---|
| `TestPartitionIsNotCongestion` | A relay that no peer answers cannot tell a partition from its own stall. It counts as congested on purpose, and a second test bounds its recovery. |
| `TestSendsOfALongPause…` | Messages for an unreachable recipient cause no refusal, so the former fault tested nothing. |
| `TestLostWindow…`, `TestNewMessagePrecedes…` | The former sizes and time limits hold. Only the size of a window and the order of two messages follow the present design. |
| `TestRelayWindowFollowsCongestion…` | It allows half as many requests as before. |
| `TestLogAndIndexesStayBounded…`, and the tests that follow new formulas | Their bounds are the same. |

The simulator's clients still retry only messages that they have seen saved. That narrows the workload, and weakens no check.

## The changes since 748df51

A developer who wrote none of them read every change to an existing test, checker or simulator setting, and reran the former version where it still compiled and its rule still held.

| Test | Had been eased | Now |
|---|---|---|
| `TestSaturatedMachineRecovers` | The mesh of 72 relays lost three of its four cases. | Both meshes run all four. |
| `TestPromisesHoldUnderRandomFaults` | Only one of three relays rebooted, and a clock step before a saved retry excused a late notice. | Each seed also runs with three rebooting relays. A saved send ends the excuse. |
| `TestSlowDisksAddOnlyTheirOwnLatency` | 380 ms instead of 300 | 320 ms. [The sender's commit](bug-unsaved-send-arrives.md) raised the result from 182 to 303 ms, so the former limit needs that bug back. |
| `TestConnectionPastTheLimitIsRefused` | It reached only the new limit for one peer. | A second test reaches the limit for all peers. |
| `TestOneLookupCompletesAPartlyKnownPair` | No ID of its pair was known any more. | It starts with the partial result again. |
| `scenarios/changed-address-stays-advertised` | It sent up to 90 s after the change, instead of 30 s. | It sends at both times. |

| Left as changed | Why |
|---|---|
| `TestLaterMessagesTakeOneHop…`, `TestLossInAPipeline…`, `newOverloadedSender` | They add exactly the sender's commit. The first keeps its margin of 7 ms. |
| The checker, the model and the outcome tests in e50688e | They lost exceptions, or assert the stricter rule. |
| `send_without_commit`, which waits 0.4 s instead of 5 | Both `unsaved-send` scripts still fail at 748df51. |
| `TestOverdueMessagesLeaveRoomForOthers`, `TestOneSenderCannotFillAMailbox` | A message is [charged more](bug-outcome-events-overrun-storage.md). The shares in bytes are the same, and both ranges are as narrow. |
| `--force` in three tests of commands | The commands now refuse without it, which `accounts_test.go` and `move_test.go` assert. |
| `scenarios/discard-trusts-outdated-home`, which no longer restarts the home | The former version passes too, in 3 of 3 runs. |
