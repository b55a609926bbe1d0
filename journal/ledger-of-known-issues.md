# What became of each loss and wrong answer of 6b503134

That release's README listed 8 losses and 18 wrong answers, each with a script. This page was checked against the repository at 168a7c40: every test that it names exists, and each bound has
its row in [the promises](../docs/promises.md). The tests were not mutated again; [their ports](virtual-time-relays.md#the-ports-and-their-mutations) and each rule's entry say how they were.

## Removed

| Former script | Rule | Test now |
|---|---|---|
| `key-before-first-replica-is-on-one-disk`; `recent-original-serves-empty-log` | [No identity before a replica](first-start.md) | `TestNoAccountIsConfirmedFromOneDisk`; `TestNoEarlyImageServesAnEmptyLogUnderTheSameID` |
| `undetected-rollback-revokes-issued-token`, `restored-memory-without-data-revokes-issued-token` | [Only a command revokes](token-issue.md) | The second script, and `TestRepeatedTokenRequestAddsExactlyOneTokenAcrossCrashes` |
| `superseded-account-drops-late-key`, `merged-tail-revives-token-after-unknown-loss`, `lost-accounts-revoked-token-returns` | [Void tokens](void-tokens-and-quarantine.md) | `TestTailsOfTwoLossesReviveNoTokenAndDropNoKey`, `TestLateTailsGiveTheSameSetsInAnyOrder` |
| `retire-force-takes-only-unconfirmed-export` | The same | `TestForcedRetirementRevivesNoTokenOfAnUnconfirmedExport`, `TestForcedRedirectRevivesNoTokenAndLosesNoMessage` |
| `common-reboot-with-clock-step-delays-notice`, `peers-step-back-in-transit-delays-notice`, `restart-after-common-step-back-delays-notice`, `departed-peers-delay-notice-after-move` | [Two timers](two-timers.md) | `TestNoticeIsInTimeAndMessageArrivesWhateverTheClocks` |
| `manifest-from-restarted-peer-resolves-passed-handle` | [Only an ID identifies](recipient-ids.md) | `TestLaggingRelayGivesNoAnswerOfItsOldEpoch` |
| `upgrade-silent-peers-hide-shard` | [An inconclusive search asks](inconclusive-shard-search.md) | The script |
| `chunked-stream-behind-headerless-proxy-confirms-lost-lines` | [No line that may be damaged](send-streams-behind-proxies.md) | The script, and `TestLossyProxyNeverGetsAnotherLineConfirmed` |
| `zoneless-submitted-revives-replaced-key` | [Refuse ambiguous exports](import-ambiguity.md) | `TestDistortedExportGivesThePlainSnapshotOrAnError` |
| `killed-echobot-skips-message-of-reused-key`, with its paused variant | [A reply is matched by its key](idempotency-scope.md) | Both scripts |

## Safe under the new rule, or without a fix

| Former script | Argument | Test of the default |
|---|---|---|
| `restart-before-last-answer-drops-tokens`, `restart-between-tails-drops-token` | [A loss voids tokens, and the device is kept](void-tokens-and-quarantine.md#the-rules) | `TestDataLossVoidsTokensUntilTheyAreReissued` |
| `late-tail-reorders-messages` | [Gone and off look the same](void-tokens-and-quarantine.md#what-remains) | `TestRevokedTokenReadsNothingAfterADataLossAndLateMessagesAreMarked` |
| `slightly-slow-clock-without-manifests-uses-old-epoch`, `common-clock-step-uses-old-epoch` | [The 202 names the epoch](recipient-ids.md) | `TestSlowClockResolvesNoHandleInALeftEpoch` |
| `partitioned-relay-resolves-passed-handle` | [A partition hides the epoch](recipient-ids.md) | An expected failure |
| `disk-image-and-lost-primary-serve-old-log`, `cut-off-restored-memory-serves-old-reads` | [What recovery cannot know](limits-of-recovery.md) | Expected failures |
| `repeated-key-repeats-after-two-recreations` | [A key holds with its token](idempotency-scope.md) | An expected failure |
| `starved-relay-notice-is-late` | [A process without CPU time cannot answer](notice-lead.md) | An expected failure |

## Found at the same time

| Finding | Test |
|---|---|
| A revoked token works after an accepted loss | `TestRevokedTokenReadsNothingAfterADataLossAndLateMessagesAreMarked` |
| The console deletes unseen messages, and five smaller faults | `console/browsertest/console_view_test.go` |
| A new account's token is refused; an added shard fails readiness | `TestTokenOfAnUnlistedAccountIsToldToUseItsID`; `TestRelayStaysReadyWhileItAddsShards` |
| Containers, virtiofs and NFS | `TestContainersWithTheirOwnBootIDsCannotHideOneMachine`, `TestFreeSpaceIsCountedInFragments`, `TestExclusiveLockOfAFileThatIsOnlyRead` |
| The backlog's p99; a failing benchmark | `TestBacklogIsTimedFromTheEndOfItsFault`; `BenchmarkRecoverBusyShard` |
| Two lax expected failures | The saturation test fails on any failed check. `TestOverloadStartsWithHalfOfTheCapacity` requires its limit, and CI does not run it. |
| One absent witness blocks a restore | `TestRestoreNeedsNoOperatorWithoutTwoNamedRelays`, and [its model](restore-with-absent-relays.md) |

## A model or seeded property for each class

| Class | Check |
|---|---|
| Late tails, moves | Package `tokenmodel`; `TestLateTailsGiveTheSameSetsInAnyOrder`; `TestAccountSurvivesNewKeysMovesAndDeletionInAnyOrder` |
| Deadlines | `TestNoticeIsNeverLateAndAttemptsNeverEndEarly` |
| Handles | `TestNoRelayResolvesAHandleThatMostHavePassedOn` |
| Issuing tokens; deduplication | `TestRepeatedTokenRequestAddsExactlyOneTokenAcrossCrashes`; `TestRepetitionWithItsFirstTokenAddsNoCopy` |
| Starts | Package `replica/model`, which begins after the first membership, and `TestEveryConfirmedAccountOutlastsTheDiskOfAnInterruptedFirstStart` |
| The search for shards | `TestSearchForShardsEndsOnlyOnceEveryRelayHasAnswered` |
| Ambiguous input | `TestLossyProxyNeverGetsAnotherLineConfirmed`. The importer has a table of distortions, and no seeds. |

First starts and the search had only tables, and got their seeded tests in this check. Those seed the faults, but not the keys. With a search that ignores absent relays, 6 of 12 seeds fail.
The test of first starts was not run against a mutant.

## The main job

One run each at 91d7bc2f, on real processes of a machine with a load of 60 to 90.

| Run | Result |
|---|---|
| `meshlab bench`: 24 Zipf relays at 80 ms, 500 messages a second for 120 s, with kills, pauses, a wipe, restarts, a partition and two epochs | All 55,108 saved messages were delivered. None was lost, repeated or reordered. Sends were refused in the partition, so the worst window's p99 is infinite. |
| `scenarios/record`, seed 301: 12 relays, 82 faults, no group | 23,142 saved messages, and no violation outside the stated bounds |

At 57ed0c7f, a like benchmark of 100 s, in which three of the 24 relays were groups, delivered all 48,388 saved messages without a violation. [The recorded runs](review-of-relaxed-checks.md#recorded-runs) had none either.

## An outage that stays

An export only to a destination that has answered was weighed again, and [the earlier argument](inconclusive-shard-search.md#two-bounds-of-moves) holds. Two relays with 100 random peers each, among 40,000, share one
with a probability of 22%. Large relays raise that, but many right IDs would be refused, and the documented request would break.
