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
