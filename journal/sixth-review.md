# Review of the changes since 2d12b00

One reader, who had written none of it, read the changed Go files of the relay, the client and `hypermesh`. Not read: `internal/lab`, `internal/sim`, `meshlab` and the console.

## Bugs

Each has a test that failed first.

| Bug | Effect | Test |
|---|---|---|
| A cancel request to a recreated recipient on the sender's own relay had no epoch number | A delivered message was settled as "no" | `TestNewHomeDoesNotDenyWhatTheFormerOneReceived` |
| Operator commands and the shard lookup preferred a handle to an ID | An account whose handle spelled another's ID took its export or deletion | `TestHandleDoesNotCaptureTheIDOfAnotherAccount` |
| The size limit of `accounts.json` followed a constant that was renamed | A relay with over 4 MiB of accounts could not upgrade | `TestLargeJSONFileIsMigrated` |
| Compaction never counted settings as live | An idle log was rewritten without end, at 5.8 MB a simulated second | `TestIdleLogOfSettingsIsNotCompactedForever` |
| A link's loss threshold was its timeout, which pauses raise to 4 s | One lost packet stalled the link for 7.5 s | `TestOvertakenPacketDoesNotWaitForAnInflatedTimeout` |
| A `PUT` of preferences or of a restriction read and wrote in separate steps, as did their commands | A concurrent `PUT` of `messages_per_hour` ended a suspension | `TestConcurrentUpdatesOfSettingsKeepBothFields` |
| A replica reserved any size that an owner announced | One owner made it refuse all new logs | `TestAnnouncedSizeReservesAtMostAnEqualShare` |
| `Monitor.GetLevel` applied the decay | Timeouts depended on who had last read the level | `TestGetLevelDecaysWithoutMutatingTheMonitor` |

An announcement now reserves at most an equal share of the available space. So large copies that start together can pass the limit for new logs, and the larger
then move. `Transport.IsResuming`, which records a pause, is now `DetectResume`.

## Tests that changed from e434dfb to 09dde72

### Restored

| Test | Had been changed | Now |
|---|---|---|
| `TestRolledBackImageIsDetectedWithoutThePrimary`, `TestOverrideReportsDataLossAndHandsOverALateTail`, `TestRestoreUsesTheOtherReplicaIfOneIsDamaged` | They waited 5 s instead of 2 s before the fault, because the second replica got records only every 5 s. With 2 s all three failed, one by losing 23 records instead of 3. | 2 s. The second replica gets records every second again, and syncs every 5 s. |
| `TestEpochCostsWhatChanged`, `TestConvergedTablesMatchTheLimits` | 20 minutes to converge, instead of 3 and 1 | The former times, with which they pass |

The first row costs an owner and its second replica 11 datagrams in 5 s instead of 2, and the test of that cost now expects it. It also showed that the copy
which replaces a slow member must not be paced, and led to the bug of the loss threshold above.
A second reader derived the same limit: five appends, their five link acknowledgements, and one answer to the sync. The simulation sends 217 of the 220 allowed.

### A different rule, on purpose

| Test | Change |
|---|---|
| `TestLastingBacklogIsRefusedAtOnceAndInOrderUnlessTheClientWaits` | The refusal is [gone](send-backlog.md). The replacement keeps the load and the check of order, and expects every line to be saved. Nothing replaces its bound of 30 s. |
| `TestPartitionIsNotCongestion` | A relay that no peer answers now counts as congested. One test keeps the old assertion for a partition with one peer left, and another bounds probes and recovery. |
| `TestLogAndIndexesStayBoundedUnderSteadyTraffic` | Sets a retention of 270 s, which was its effective one before keys were kept for an hour. Its bounds are unchanged. |
| The tests of batching, of the collector, of connection capacity, and `TestSignatureChecksOfALargeRelayAreBounded` | They follow new formulas. The last one's bound is about the same. |
| `TestMisbehavingPeerIsRejectedOrRoutedAroundWithDefaultLimits` | Now every misbehaviour instead of five, but with a shortcut table of 128 entries |
| `TestEveryRingEntryIsVerifiedWithoutTraffic`, which is newer than e434dfb | Waits 4 hours instead of one, as the [documents](../docs/design/overlay.md#trust) now say. It fails with one. |
| `TestKeysThatShareACacheSlotKeepTheirOwnConversions` | Deleted with its cache |

### As strict or stricter

`TestBusySenderKeepsItsIdempotencyKeysForAnHour` and the history's model test replace two tests that protected only quiet senders. `TestSchedulingDelaysCauseFewFailovers` allows 0.8 s instead of 1.5 s.
The dropping relay of the simulator is on more paths and needs no forced drop. False claims must also end in a ban. `TestAccountMovesAndReturnsUnderTraffic` discards without a retry.
All other changes follow a signature, move a helper or add cases.

### Changed by the reviewer

`TestOldRecordsAreLoadedBeforeTheyAreRead` fills a log during an outage, and has rounds of 1 s instead of 2 s. Without the endless compaction the outage took 2 s longer, and ended a second before
the messages' deadline. Its assertions are unchanged, and a second reader found it as strict.

## Left as it is

- `replica.owner` and `transport.Transport` have too many jobs.
- A second replica that falls behind is replaced only once it is 5 s behind, which took 24 s at 1 MB a second.
