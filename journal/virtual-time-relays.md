# Whole relays in virtual time

## Problem

Accounts, tokens, moves, shards and restores were tested only by 529 Python scripts with real processes. They took 21,700 s of process
time, most of it waiting for timeouts, and CI took 28 minutes. `go test ./...` skipped them. The simulator has virtual time, but neither
the API nor the account store, and it does not run package `relay`, where most of those bugs had been.

## Decision

`relay.Platform` supplies what a relay takes from its machine: clocks, sockets, directories, the boot ID and volatile marks, and the epoch
loader. `relaytest` implements it inside a `testing/synctest` bubble, and drives unmodified relays through the HTTP API, the Go client and the
command line. Production code has no branch for tests. The command line moved to `internal/command`, so that a test can call it.

| Question | Choice | Rejected |
|---|---|---|
| Files | Real files in a tmpfs, behind a `disk.Directory` whose writes complete on a virtual timer | `disk.Memory` covers only logs and registers, while the account store, the epoch cache and backups use paths. `disk.OS` waits for the kernel's asynchronous I/O outside the bubble. |
| TCP | A dialer in the context, and `client.Options.Dial` | The context alone: a `Follower` and a `Sender` dial from their own contexts. |
| A kill | Cut the relay off from its platform, let it unwind, and undo the writes of the unwinding | A goroutine cannot be killed, and a plain cancellation records a clean shutdown. |
| A pause | Freeze the relay's clock, and hold its I/O | Blocking its goroutines needs hooks in production code. So the timeouts of its HTTP servers still run. |
| Mutexes across a commit | `commitMutex`, a channel | A wait for a `sync.Mutex` is not durable blocking, so the commit's timer never fires. |
| The calendar | The bubble first sleeps until the real date | It starts in 2000, while files get real modification times. |

Tests use one embedding worker, because the pool's workers spin. A watchdog prints all stacks if virtual time stands still for a minute.
The race detector of Go 1.26 crashed on channels of expired timers in a bubble, so the in-memory connections use `time.AfterFunc`.

## Porting a script

A script was deleted only after its port had failed without the fix. The first plan was to revert each fix's commit, but most no longer
revert cleanly. So a mutation disables the fix's mechanism in the current code, which is not always the historical bug. All mutations were compiled into one
binary and selected at run time, and each ran three times.

The check found a fault in the harness: its dial errors lacked `Op: "dial"`, so the client took a refused connection for a request that may
have been sent, and a mutant survived. It also rejected eight ports, mostly of slow clocks at a start and of restored shards, that no mutation of
their own fix broke reliably. Their scripts stay. They were not run under those mutations, and may be as insensitive.

## Results

A test of four relays with a minute of faults takes about 0.25 s. The ports replaced 151 scripts and 6,800 s of process time. With about nine tenths of them, their package
took 75 s on two cores of a loaded machine.

Running thousands of relays in one process exposed three leaks, which a process exit had hidden:

- The bulk server stayed open after its listener had failed.
- An API request with an unread body outlived the server.
- A closed epoch service never unmapped its epochs, so 15 runs of the suite reached `vm.max_map_count`.

## Cost and limits

A clock read through the platform took 106 to 120 ns, and 97 to 123 ns before (five runs each, on a loaded machine). Throughput was not measured.

Keys and goroutine scheduling are not seeded, so a failure does not replay; it prints every relay's log instead. Restored memory, NAT, IPv6,
DNS, proxies and blocking reads are not emulated, and a full disk does not affect the account store or the epoch cache. Scripts still cover those.

## The ports and their mutations

The ports are in `internal/relay/meshtest`. `M` is true in a mutant, and `IF(M, a, b)` selects `a`. Paths and names are those at the time of the mutation, and some have changed since.
A sample was [compared with the scripts](replaced-tests-of-the-new-rules.md#the-package-splits-the-account-coordinator-and-the-ports). The ports differ from them in these ways:

- `CONTROL=1` runs, which CI never ran, are not ported. Each relay has its own machine, partitions are symmetric, and most operator steps use the Go client.
- `full-mailbox-keeps-auto-retries-bound` has a quota of 500 instead of 5,000, `outcome-events-overrun-storage` a log of 50 MB instead of 200, `rebalance-takes-large-account-offline` accounts of 3.2 MB instead of 10,
  and `export-to-silent-relay-is-recoverable` 600 messages instead of 1,000. `requests-exhaust-full-disk-reserve` changes preferences instead of blocks, and has 2,000 denials instead of 10 s.
- `unsaved-send-repeated-after-pair-drop` omits the idle night, `whoami-answers-503-after-rebalance` has a new `Follower` instead of one that reconnects, and `unknown-never-settled-behind-auto-retry` expects the denial before the acknowledgement.
- `rerun-says-delivered-message-was-not-sent` stalls the disk instead of dropping the response, and `resumed-relay-resolves-passed-handle` pauses for 3 minutes with default limits. The sends after a lost log restore both directories.

The eight rejected ports were of `slow-clock-starts-in-old-epoch`, `first-answer-keeps-slow-clock-in-old-epoch`, `late-peer-confirms-old-epoch`, `restore-on-new-address-loses-shard`,
`restore-recreates-shard-empty`, `create-after-restore-splits-account`, `revocation-during-restore-gets-404` and `restart-during-late-wait-repeats-message`.
With its fix reverted, the port of `former-home-key-gives-false-no` fails already at the import, which a later guard refuses.

| Script | Port | Mutation | Failed runs |
|---|---|---|---|
| abandoned-move-expires-cursor | TestCursorOfAnAbandonedMoveSurvivesTheLossOfTheDataDirectory | delivery/import.go: `m.resumeAccount(now, owner, func(error) {})` becomes `if M { owner.home.MoveCounter += 2 }; m.resumeAccount(now, owner, func(error) {})` | 3/3 |
| abandoned-rebalance-hides-destination | TestAccountThatLeavesAfterAnAbandonedRebalanceIsRedirected | relay/account_copies.go: `if c.IsImporting { return -1` becomes `if !M && c.IsImporting { return -1` | 3/3 |
| acks-exhaust-full-primary | TestEachEventCanBeAcknowledgedSinglyOnAFullDisk | delivery/reserve.go: getDueAckBytes begins with `return 0` | 3/3 |
| auto-retry-repeats-in-recreated-account | TestRecreatedRecipientNeitherDeniesNorRepeatsAMessage | delivery/accept.go: `return subject.RecipientKey != 0 && !slices` becomes `return !(M && subject.HasAutoRetry) && subject.RecipientKey != 0 && !slices` | 3/3 |
| backlog-waits-after-lost-hint | TestBacklogResumesSoonAlthoughTheWatchesOfItsRecipientAreLost | delivery/flow/presence.go: schedulePresenceCheck begins with `return` | 3/3 |
| cancelled-message-shows-retry-until | TestMessageCancelledBeforeItsReceiptHasNoRetryUntil | delivery/outbox.go: `if receipt.failureReason != record.ReasonNone {` becomes `if !M && receipt.failureReason != record.ReasonNone {` | 3/3 |
| cancelled-move-forgets-retry | TestOldHomeWithdrawsADenialThatItsSuccessorMayHaveRetried | delivery/unknown_home.go: `if failed.outcome == record.OutcomeNo {` becomes `if !M && failed.outcome == record.OutcomeNo {` | 3/3 |
| cancelled-move-gives-false-no | TestOldHomeDoesNotDenyWhatItsSuccessorSent | reverted 6b1fefbd | 3/3 |
| cancelled-move-of-recipient-gives-false-no | TestForcedRedirectOfRecipientDeniesNothingThatTheFirstDestinationReceived | delivery/unknown_home.go: recordUnknownHome begins with `m.outbox.recordLostKeys(now, owner); return` | 3/3 |
| cancelled-move-settles-retried-message-as-no | TestOldHomeDoesNotSettleAsNoWhatItsSuccessorRetried | delivery/dedup/pair.go: HasAcceptedAnySend begins with `if !descriptor.IsRetry() { return false }` | 3/3 |
| common-clock-step-resolves-passed-handle | TestLaggingRelayGivesNoAnswerOfItsOldEpoch | epoch/catch_up.go: hasLeftLaterEpoch begins with `return false` | 3/3 |
| common-clock-step-uses-old-epoch | TestLaggingRelayGivesNoAnswerOfItsOldEpoch | epoch/catch_up.go: hasLeftLaterEpoch begins with `return false` | 3/3 |
| compaction-exhausts-full-disk-reserve | TestCompactionLeavesSpaceForAnAcknowledgementAndAStart | replica/room.go: GetCopyRoom begins with `return 1 << 40` | 3/3 |
| concurrent-repeated-exports-are-refused | TestOwnersRepeatAndRedirectTheirExportsConcurrently | relay/renunciation/queue.go: `requesterCount < maxQueuedPerRequester` becomes `requesterCount < IF(M, 1, maxQueuedPerRequester)` | 3/3 |
| conflicting-manifest-looks-ready | TestRelayWithAnotherManifestThanItsPeersIsNotReadyUntilTheNextEpoch | epoch/manager.go: isForeignEpoch begins with `return false` | 3/3 |
| created-account-lost-with-disk | TestCreationWithoutAReplicaIsRefusedOrSurvivesTheDisk | relay/account_guard.go: checkCommits begins with `return nil`; relay/account_guard.go: commitEnrolment begins with `return command()` | 3/3 |
| cut-off-rebalance-hides-notice | TestRebalanceWithoutReplicasShowsNoticesOnPollsAndStreams | relay/rebalance.go: checkMoveShards begins with `return nil`; relay/rebalance.go: abandonMove begins with `return`; delivery/transit.go: trackExport begins with `return` | 3/3 |
| damaged-primary-serves-old-log | TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed | replica/lost_disks.go: sendLostVersion begins with `return` | 3/3 |
| data-loss-after-move-repeats-key | TestRepeatedKeysAddNoCopyAfterTheSendersDataLoss | delivery/lost_keys.go: recordLostKeys begins with `return` | 3/3 |
| data-loss-events-share-one-id | TestEachDataLossHasItsOwnStableEventID | api/encode.go: `if event.Type != message.EventDataLoss \|\|` becomes `if M \|\| event.Type != message.EventDataLoss \|\|` | 3/3 |
| data-loss-in-old-epoch-gives-false-no | TestDataLossInAnOutdatedEpochDeniesNothingOfTheNetworksEpoch | delivery/dataloss.go: `l.epochs.active != nil && !l.epochs.mayBeOutdated()` becomes `l.epochs.active != nil && (M \|\| !l.epochs.mayBeOutdated())`; delivery/dataloss.go: `max(l.epochs.active.Number, l.epochs.getNewestNumber()) + 1` becomes `IF(M, l.epochs.active.Number + 1, max(l.epochs.active.Number, l.epochs.getNewestNumber()) + 1)` | 3/3 |
| data-loss-resets-move-counter | TestAccountWhoseMovesWereLostKeepsItsCursorAndCorrespondents | delivery/formerkey.go: `\|\| !sender.state.moveState.Loss.Stamp.IsZero())` becomes `\|\| !M && !sender.state.moveState.Loss.Stamp.IsZero())` | 3/3 |
| data-loss-revives-moved-account | TestRestoredFormerHomeTakesNoMessageForAMovedAccount | delivery/supersession.go: HandleLaterHome begins with `return true` | 3/3 |
| dead-recipient-fills-second-share | TestDeadRecipientLeavesItsSendersTheirOtherConversations | delivery/secondshare.go: `min(total.byteCount, int64(total.fraction/fullSecondShareFraction*float64(allowance)))` becomes `IF(M, total.byteCount, min(total.byteCount, int64(total.fraction/fullSecondShareFraction*float64(allowance))))` | 3/3 |
| dead-recipient-refuses-other-conversations | TestDeadRecipientLeavesItsSendersTheirOtherConversations | delivery/secondshare.go: measureSecondShare begins with `return 1 << 50` | 3/3 |
| discard-races-export | TestDiscardThatWaitsBehindAnExportIsRefused | relay/account_move.go: `if !force && (isRetired != wasRetired` becomes `if !M && !force && (isRetired != wasRetired` | 3/3 |
| discard-trusts-outdated-home | TestRetirementDoesNotTrustAnOutdatedHome | relay/account_move.go: confirmNewHome begins with `tracing, cancel := context.WithTimeout(ctx, newHomeProbeTimeout); defer cancel(); if trace, err := a.relay.TraceRoute(tracing, record.ID.String()); err == nil && trace.Reached { return nil }` | 3/3 |
| disk-image-and-lost-data-serve-old-log | TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed | replica/lost_disks.go: sendLostVersion begins with `return` | 3/3 |
| disk-image-and-two-restored-peers-serve-old-log | TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed | replica/lost_disks.go: mayHideMembership begins with `return false` | 3/3 |
| dropped-epoch-blocks-after-key-rotation | TestMessageOfADroppedEpochDoesNotBlockItsPair | delivery/formerkey.go: `if mayBeDropped {` becomes `if mayBeDropped && !(M && isKeyReplaced) {` | 3/3 |
| dropped-epoch-blocks-later-messages | TestMessageOfADroppedEpochDoesNotBlockItsPair | delivery/formerkey.go: `mayBeDropped := d.epochs` becomes `mayBeDropped := !M && d.epochs` | 3/3 |
| earlier-fast-clock-lowers-generation | TestDataLossWithoutAWitnessLowersNoGeneration | replica/owner.go: classifyLaterTerm begins with `return ErrSuperseded` | 3/3 |
| erased-cache-stops-publishing | TestPublisherRecoversFromALossOfTheBootstrapRelaysCache | epoch/publisher/publish.go: `if err != nil && len(held) > 0` becomes `if !M && err != nil && len(held) > 0` | 3/3 |
| erased-cache-strands-relay | TestRelayWithAnErasedCacheLoadsAnEpochWithTheSameSnapshot | relay/epochs.go: `if e.loads[fetch.request.Manifest.Hash()] != nil {` becomes `if M && len(e.loads) > 0 \|\| e.loads[fetch.request.Manifest.Hash()] != nil {` | 3/3 |
| event-stream-refused-without-lease | TestStreamThatOpensWithoutALeaseShowsTheNoticeWithinFiveMinutes | api/lease.go: `case r.Pattern == "POST /v1/streams/events":` becomes `case !M && r.Pattern == "POST /v1/streams/events":` | 3/3 |
| every-read-shows-notice-without-lease | TestEveryKindOfReadShowsTheNoticeAndNothingElseWithoutALease | api/lease.go: `case r.Pattern == "POST /v1/accounts/{account}/events/tickets":` becomes `case !M && r.Pattern == "POST /v1/accounts/{account}/events/tickets":` | 3/3 |
| evicted-failure-forgets-key | TestEvictedDenialKeepsItsIdempotencyKey | delivery/outbox.go: `if expired.expiresAt > now {` becomes `if !M && expired.expiresAt > now {` | 3/3 |
| export-to-silent-relay-is-recoverable | TestOwnersExportToASilentRelayCanBeRepeatedAndTakenBack | relay/export_repetition.go: isExportUnfinished begins with `return false` | 3/3 |
| failed-import-fills-log | TestFailedImportLeavesTheLogUsable | delivery/storage.go: fitsImport begins with `return true`; delivery/import.go: AbortImport begins with `return`; delivery/import.go: holdsPartialImport begins with `return false` | 3/3 |
| false-no-after-recreation | TestRecreatedRecipientNeitherDeniesNorRepeatsAMessage | delivery/accept.go: `return mayPrecede \|\| from.recipient.isCreatedAfter(subject) \|\|` becomes `return mayPrecede \|\| !M && from.recipient.isCreatedAfter(subject) \|\|`; delivery/accept.go: `if verdict != protocol.VerdictDelivered && (recipient.isCreatedAfter(descriptor)` becomes `if verdict != protocol.VerdictDelivered && (!M && recipient.isCreatedAfter(descriptor)` | 3/3 |
| follower-ends-during-old-home-restart | TestFollowerGetsTheNoticeOfAnAccountInTransit | client/follower_transit.go: `time.Since(answeredAt) > oldHomeTimeout` becomes `time.Since(answeredAt) > IF(M, 20*time.Second, oldHomeTimeout)` | 3/3 |
| follower-misses-notice-in-transit | TestFollowerGetsTheNoticeOfAnAccountInTransit | client/follower.go: `refusal.NoticesFor != "" && f.deadlines != nil` becomes `!M && refusal.NoticesFor != "" && f.deadlines != nil` | 3/3 |
| former-home-key-gives-false-no | TestFormerHomeDoesNotAnswerWithAKeyOfAnEarlierLineage | reverted 2fab6b01 | 3/3 |
| full-mailbox-keeps-auto-retries-bound | TestMessagesBehindAFullMailboxReachARecreatedRecipient | delivery/fence.go: requestFence begins with `return` | 3/3 |
| full-replica-blocks-its-own-backlog | TestSmallRelayKeepsWorkingWithItsOnlyRemainingPeer | replica/space.go: getLoanBytes begins with `return 0` | 3/3 |
| hidden-home-of-later-epoch-gives-false-no | TestHomeDeniesNothingThatAHiddenHomeMayHaveReceived | delivery/unknown_home.go: mayReachUnknownHome begins with `return false` | 3/3 |
| idle-stalled-replica-blocks-start | TestStalledSecondReplicaIsReplacedAndDelaysNoStart | replica/disk_stall.go: `if s.GetOwnStallTime != nil {` becomes `if !M && s.GetOwnStallTime != nil {` | 3/3 |
| import-replaces-recreated-account | TestExportOfAnEarlierLineageIsRefusedAndCanBeCancelled | relay/account_move.go: checkReplacedKeys begins with `return nil` | 3/3 |
| inbox-hides-automatic-retry | TestInboxTellsAnAutomaticRetryFromAFinalFailure | command/inbox.go: `if !event.RetryUntil.IsZero() {` becomes `if !M && !event.RetryUntil.IsZero() {` | 3/3 |
| lagging-deletion-destroys-imported-account | TestLaggingDeletionKeepsAnImportedSuccessor | delivery/late_tail.go: `l.quarantine.addSummary(now, owner, late)` becomes `l.quarantine.addSummary(now, owner, late); if M && l.quarantine.HasQuarantine(owner.id) { l.quarantine.ApplyQuarantine(now, owner.id, func(error) {}) }`; delivery/quarantine.go: isEndedBy begins with `return a.isServed() && late.Phase == record.PhaseDiscarded` | 3/3 |
| lagging-tail-revives-revoked-token-after-move | TestLaggingTailRevivesNoRevokedTokenOfAnImportedAccount | delivery/late_tail.go: `record.Token{Hash: hash, Status: record.TokenVoid}` becomes `IF(M, record.Token{Hash: hash, Status: record.TokenAdded, VoidGeneration: owner.voidGeneration}, record.Token{Hash: hash, Status: record.TokenVoid})` | 3/3 |
| former-primary-tail-revives-revoked-token | TestLaggingTailRevivesNoRevokedTokenOfAnImportedAccount | delivery/late_tail.go: `record.Token{Hash: hash, Status: record.TokenVoid}` becomes `IF(M, record.Token{Hash: hash, Status: record.TokenAdded, VoidGeneration: owner.voidGeneration}, record.Token{Hash: hash, Status: record.TokenVoid})` | 3/3 |
| large-import-always-times-out | TestSlowImportFinishesAndBlocksNoOtherAccount, TestTransferWithAPausedRelayTimesOut | client/admin_upload.go: callWithUpload begins with `r.body, r.contentType = body, "application/octet-stream"; limited, cancel := context.WithTimeout(ctx, requestTimeout); defer cancel(); return callJSON[Output](limited, c, r, nil)` | 1/3 |
| late-account-gets-no-data-loss | TestStoredCursorGetsDataLossAndThenOnlyUnreadLateMessages | delivery/quarantine.go: `q.notifyAccount(now, owner)` becomes `if !M { q.notifyAccount(now, owner) }`; delivery/dataloss.go: `notified := owner.getState().moveState` becomes `if M && len(owner.keys) == 0 { return }; notified := owner.getState().moveState` | 3/3 |
| late-acknowledgement-covers-later-messages | TestLateAcknowledgementCoversNoMessageSinceTheLoss | delivery/late_summary.go: `func (s *lateSummary) addToken(token record.Token) {` becomes `func (s *lateSummary) addToken(token record.Token) { if M && s.lost.Events.Less(token.Acknowledged.Events) { s.lost = token.Acknowledged }`; delivery/late_summary.go: `type lateSummary struct {` becomes `type lateSummary struct { lost mailbox.Cursor`; delivery/late_summary.go: `import (` becomes `import ( "mosaiccommons.example/hypermesh/delivery/mailbox"`; delivery/late_tail.go: `for _, hash := range hashes { // before the revocations, which free events` becomes `for _, hash := range hashes { // before the revocations, which free events if M && late.tokens[hash] == record.TokenVoid && !owner.holdsToken(hash) { l.hosting.settings.appendToken(now, owner, record.Token{Status: record.TokenVoid, Hash: hash, Acknowledged: late.lost}, true) }` | 3/3 |
| late-fast-clock-resolves-passed-handle | TestLaggingRelayGivesNoAnswerOfItsOldEpoch | epoch/renames.go: IsHandleCurrent begins with `return true` | 3/3 |
| late-relay-answers-new-id-with-404 | TestLaggingRelayGivesNoAnswerOfItsOldEpoch | epoch/manager.go: `\|\| m.active.manifest.Number < m.survey.activeNumber \|\|` becomes `\|\| !M && m.active.manifest.Number < m.survey.activeNumber \|\|` | 3/3 |
| late-relay-resolves-passed-handle | TestLateRelayRefusesOnlyRequestsThatDependOnAPassedHandle | epoch/renames.go: IsHandleCurrent begins with `return true` | 3/3 |
| late-tail-deletes-messages-of-imported-account | TestLateAcknowledgementCoversNoMessageSinceTheLoss | delivery/late_summary.go: `func (s *lateSummary) addToken(token record.Token) {` becomes `func (s *lateSummary) addToken(token record.Token) { if M && s.lost.Events.Less(token.Acknowledged.Events) { s.lost = token.Acknowledged }`; delivery/late_tail.go: `l.quarantine.addSummary(now, owner, late)` becomes `if M { for _, hash := range hashes { if token := owner.getToken(hash); owner.holdsToken(hash) { token.Acknowledged = late.lost; l.hosting.settings.appendToken(now, owner, token, true) } } }; l.quarantine.addSummary(now, owner, late)` | 3/3 |
| late-tail-dropped-after-move | TestLateTailFollowsAnAccountThatHasMovedSinceTheLoss | delivery/stranded.go: strandRecord begins with `return` | 3/3 |
| late-tail-precedes-data-loss | TestStoredCursorGetsDataLossAndThenOnlyUnreadLateMessages | delivery/late_tail.go: `l.notifyAccount(now, owner)` becomes `if !M { l.notifyAccount(now, owner) }`; delivery/late_tail.go: `l.notifyAccount(now, owner)` becomes `if !M { l.notifyAccount(now, owner) }` | 3/3 |
| late-tail-repeats-acknowledged-message | TestLateTailRepeatsNoMessageThatWasAcknowledgedAfterARestart | delivery/late_summary.go: isAcknowledged begins with `for incarnation := range s.freed { if incarnation > event.Stamp.Incarnation { return false } }` | 3/3 |
| late-tail-takes-back-moved-account | TestLateTailFollowsAnAccountThatHasMovedSinceTheLoss | delivery/late_tail.go: `l.quarantine.addSummary(now, owner, late)` becomes `l.quarantine.addSummary(now, owner, late); if M && l.quarantine.HasQuarantine(owner.id) { l.quarantine.ApplyQuarantine(now, owner.id, func(error) {}) }`; delivery/export.go: skipLostMoveCounters begins with `return` | 3/3 |
| late-tail-undoes-lifted-suspension-after-move | TestLateTailRestoresNoLiftedSuspensionOfAnImportedAccount | delivery/late_tail.go: `l.quarantine.addSummary(now, owner, late)` becomes `l.quarantine.addSummary(now, owner, late); if M && l.quarantine.HasQuarantine(owner.id) { l.quarantine.ApplyQuarantine(now, owner.id, func(error) {}) }` | 3/3 |
| leave-never-ends-on-silent-relay | TestTransferWithAPausedRelayTimesOut | client/admin.go: `watched, resetWatchdog, stop := c.watchHealth(ctx)` becomes `watched, resetWatchdog, stop := c.watchHealth(ctx); if M { watched = ctx }` | 3/3 |
| listed-revocation-is-undone | TestReadsShowNoUncommittedRevocationBlockOrRetry | delivery/uncommitted_change.go: HasUncommittedChange begins with `return false` | 3/3 |
| long-poll-hides-export | TestLongPollEndsWithTheRefusalOfAnExportOrARevocation | client/account.go: `min(remainingWait, maxRequestWait)` becomes `IF(M, remainingWait, min(remainingWait, maxRequestWait))`; api/page.go: `wait, waitError := parseWait(query.Get("wait"))` becomes `wait, waitError := parseWait(query.Get("wait")) if M && wait > 45*time.Second { _ = http.NewResponseController(w).SetWriteDeadline(time.Time{}); _ = http.NewResponseController(w).SetReadDeadline(time.Time{}); time.Sleep(45*time.Second); _, _ = w.Write([]byte("\n")); _ = http.NewResponseController(w).Flush(); time.Sleep(5*time.Second); _, _ = w.Write([]byte(`{"events":[],"cursor":""}`)); return nil }` | 3/3 |
| manifest-from-restarted-peer-resolves-passed-handle | TestLaggingRelayGivesNoAnswerOfItsOldEpoch | epoch/renames.go: IsHandleCurrent begins with `return true` | 3/3 |
| new-account-outcome-is-forgotten | TestUnknownOutcomeIsSettledAfterAnEpochChange | delivery/accept.go: `\|\| subject.SavedAt.Epoch < gaps.CompleteFrom` becomes `\|\| subject.SavedAt.Epoch < IF(M, from.epochNumber, gaps.CompleteFrom)` | 3/3 |
| no-notice-between-export-and-import | TestFormerHomeGivesTheNoticeOnlyOfAnAccountInTransit | delivery/transit.go: trackExport begins with `return` | 3/3 |
| notices-exhaust-full-disk-reserve | TestNoticesOfAdmittedMessagesFitOnAFullDisk | delivery/reserve.go: reserveDueRoom begins with `return` | 3/3 |
| notices-exhaust-full-primary | TestNoticesOfAdmittedMessagesFitOnAFullDisk | delivery/reserve.go: reserveDueRoom begins with `return` | 3/3 |
| old-home-restart-reopens-mailbox | TestRestartOfAFormerHomeDoesNotReopenTheMailbox | delivery/transit.go: `if owner.state.transit != nil \|\| owner.isImportConfirmed() {` becomes `if owner.state.transit != nil \|\| !M && owner.isImportConfirmed() {`; delivery/transit.go: `if now == n.recoveredAt {` becomes `if !M && now == n.recoveredAt {`; delivery/transit.go: `id); hasAnswered { owner.state.transit = nil` becomes `id); hasAnswered && !(M && (now < n.recoveredAt.Add(time.Minute))) { owner.state.transit = nil` | 3/3 |
| one-stepped-peer-drops-retained-epoch | TestOnePeersClockMakesNoRelayDropTheEpochOfAWaitingMessage | epoch/record.go: `return max(removesAt, m.startedAt.Add(m.config.Limits.MessageLifetime.Duration))` becomes `if M { return removesAt }; return max(removesAt, m.startedAt.Add(m.config.Limits.MessageLifetime.Duration))` | 3/3 |
| outcome-events-overrun-storage | TestOutcomeEventsOfFullSharesLeaveOtherAccountsTheirStorage | delivery/charge.go: `int64(retained.dueEventCount)*outcomeEventCharge))` becomes `int64(retained.dueEventCount)*mutant.If[int64](M, 0, outcomeEventCharge)))`; delivery/charge.go: `int64(changed.dueEventCount))*outcomeEventCharge` becomes `int64(changed.dueEventCount))*mutant.If[int64](M, 0, outcomeEventCharge)`; delivery/quota/quota.go: `reserve/2/int64(max(1, limit.AccountCount))` becomes `IF(M, 0, reserve/2/int64(max(1, limit.AccountCount)))`; delivery/quota/quota.go: `min(1, limit.Bytes)` becomes `IF(M, 0, min(1, limit.Bytes))`; delivery/charge.go: estimateQueuedCharge begins with `return 0` | 3/3 |
| outcome-names-other-deadline | TestDeadlineNamesItsSendThroughMovesRestartsAndClockSteps | delivery/outcome.go: `event.SetDeadlines(resolved.deadline, resolved.announcedDeadline)` becomes `event.SetDeadlines(resolved.deadline, IF(M, resolved.deadline, resolved.announcedDeadline))` | 3/3 |
| outdated-home-bars-cancellation | TestOutdatedHomeDoesNotPreventACancellation | relay/account_move.go: `hasAnswered, canProbe := home.probeNewHome(ctx, replaced.Account)` becomes `if M { return true }; hasAnswered, canProbe := home.probeNewHome(ctx, replaced.Account)` | 3/3 |
| periodic-key-is-dropped-indefinitely | TestPeriodicKeyArrivesEachTimeAfterARestart | delivery/dedup/repetition.go: `now < accepted.KeyValidUntil` becomes `(M \|\| now < accepted.KeyValidUntil)` | 3/3 |
| rebalance-answers-401 | TestQueuedSendsGetNoPermanentRefusalDuringARebalance | delivery/submitqueue.go: flushSubmissions begins with `return` | 3/3 |
| rebalance-on-low-disk-locks-accounts | TestRebalanceWithoutFreeSpaceKeepsServingItsAccounts | relay/rebalance.go: abandonMove begins with `return`; relay/rebalance.go: `if batchBytes+storedBytes > roomBytes {` becomes `if !M && batchBytes+storedBytes > roomBytes {` | 3/3 |
| rebalance-takes-large-account-offline | TestRebalanceLeavesLargeAccountsUntilTheLimitIsRaised | relay/rebalance.go: `isLarge := n.` becomes `isLarge := !M && n.` | 3/3 |
| reclaimed-account-gives-false-no | TestReclaimingHomeDeniesNothingThatTheOtherHomeReceived | delivery/unknown_home.go: mayReachUnknownHome begins with `return false` | 3/3 |
| recovered-witnesses-block-start | TestStartDoesNotWaitForTheFormerDisksOfWitnesses | replica/lost_disks.go: mayHideMembership begins with `return true`; replica/lost_disks.go: countToleratedLosses begins with `if o.recovery.areKeysCurrent { return 1 }; return 0`; replica/absence.go: toleratesAbsentRelays begins with `return false` | 3/3 |
| recreated-account-bars-cancellation | TestExportOfAnEarlierLineageIsRefusedAndCanBeCancelled | relay/account_move.go: `hasAnswered, canProbe := home.probeNewHome(ctx, replaced.Account)` becomes `if M { return true }; hasAnswered, canProbe := home.probeNewHome(ctx, replaced.Account)` | 3/3 |
| recreated-account-shows-uncommitted-events | TestAccountRecreatedOnAFormerHomeShowsNoUncommittedEvent | delivery/hosting.go: `state.mailbox.Visible = mailbox.Cursor{}` becomes `if !M { state.mailbox.Visible = mailbox.Cursor{} }`; delivery/commit.go: isPurged begins with `return false` | 3/3 |
| recreated-sender-gets-false-no | TestRecreatedSenderIsNotDeniedARepeatedKey | reverted 402e41b2 (1 hunks no longer apply) | 3/3 |
| redirect-during-import-calls-relay-down | TestStalledImportRefusesOnlyTheRedirectOfItsOwnAccount | relay/account_redirect.go: `case a.transfers[subject.Account] != nil: //` becomes `case M && len(a.transfers) > 0: return renunciation.AnswerNone case a.transfers[subject.Account] != nil: //` | 3/3 |
| redirect-needs-existing-link | TestRedirectReachesADestinationWithoutALink | relay/renunciation/renunciation.go: `&& attemptCount%locateInterval == 0` becomes `&& !M && attemptCount%locateInterval == 0` | 3/3 |
| redirect-strands-delivered-messages | TestRedirectIsRefusedWhileTheDestinationThatImportedIsDown | relay/account_redirect.go: obtainRenunciation begins with `return nil` | 3/3 |
| refused-redirect-bars-import | TestRefusedRedirectDoesNotBarTheLatestExport | relay/account_redirect.go: `header.GetExport(), header.RenunciationCount)` becomes `header.GetExport(), IF(M, 0, header.RenunciationCount))` | 3/3 |
| removed-recipient-is-never-settled | TestUnknownOutcomeIsSettledAfterAnEpochChange | delivery/transmit.go: chooseCancelEpoch begins with `return t.epochs.active` | 3/3 |
| requests-exhaust-full-disk-reserve | TestSettingsAndDenialsLeaveSpaceForAcknowledgementsAndAStart | delivery/reserve.go: `s.log.GetSpareRoom() <= s.getDueAckBytes()` becomes `!M && s.log.GetSpareRoom() <= s.getDueAckBytes()` | 3/3 |
| rerun-says-delivered-message-was-not-sent | TestRepeatedSendCommandDoesNotDenyTheFirstRun | client/retry.go: `if strings.HasPrefix(message.IdempotencyKey, generatedKeyPrefix) {` becomes `if !M && strings.HasPrefix(message.IdempotencyKey, generatedKeyPrefix) {`; command/send.go: `case o.message.IdempotencyKey != "":` becomes `case !M && o.message.IdempotencyKey != "":` | 3/3 |
| restart-drops-message-of-expired-key | TestExpiredKeyIsANewMessageAfterARestart | delivery/dedup/released.go: expireReleased begins with `return`; delivery/dedup/released.go: `for _, accepted := range released {` becomes `for _, accepted := range released { if M { accepted.MayBeLost = true }`; delivery/dedup/repetition.go: `isRecent := now <` becomes `isRecent := M \|\| now <`; delivery/dedup/repetition.go: `case fingerprint.SavedAt.isWithin(savedAt, keyRetention):` becomes `case M \|\| fingerprint.SavedAt.isWithin(savedAt, keyRetention):`; delivery/dedup/repetition.go: `if !descriptor.MayRepeatLostSend { end` becomes `if !M && !descriptor.MayRepeatLostSend { end` | 3/3 |
| restart-drops-untransmitted-auto-retries | TestUntransmittedMessagesReachARecreatedRecipientAfterRestartsAndAMove | delivery/outbox.go: `event.NeedsKeyBinding` becomes `(!M && event.NeedsKeyBinding)` | 3/3 |
| restart-follows-one-fast-clock | TestOneFastPeerMakesNoRestartedRelayActivateEarly | epoch/catch_up.go: `if r == nil \|\| !r.isCalendarSuspect() \|\| m.awaitsSurvey(now, r) {` becomes `if r == nil \|\| !M && (!r.isCalendarSuspect() \|\| m.awaitsSurvey(now, r)) {` | 3/3 |
| restart-forgets-rebound-key | TestAutomaticRetryUnderAnInterimKeyIsNotRepeatedAtTheFirstHome | delivery/keybinding.go: `stored.RecipientKey = cmp.Or(binding.Key, stored.RecipientKey)` becomes `if !M { stored.RecipientKey = cmp.Or(binding.Key, stored.RecipientKey) }` | 3/3 |
| restart-in-lead-time-resolves-passed-handle | TestLaggingRelayGivesNoAnswerOfItsOldEpoch | epoch/renames.go: IsHandleCurrent begins with `return true` | 3/3 |
| restart-keeps-unsent-messages-bound | TestShutdownUnbindsTheBacklogFromTheRecipientsKey | delivery/keybinding_shutdown.go: UnbindForShutdown begins with `return true` | 3/3 |
| restart-pins-expired-epochs | TestExpiredEpochsDoNotBlockTheNextAfterARestart | epoch/record.go: `if newest.manifest.Number-r.manifest.Number >=` becomes `if !M && newest.manifest.Number-r.manifest.Number >=` | 3/3 |
| restart-revives-expired-failure | TestRestartDoesNotReviveAnExpiredFailure | delivery/outbox.go: expireFailure begins with `o.forgetMessage(expired); return` | 3/3 |
| restarted-sender-gets-false-blocked | TestRestartedSenderIsNotToldBlockedOfWhatAnotherHomeReceived | delivery/late_repetition.go: getAttemptOffset begins with `return 0` | 3/3 |
| restarts-exhaust-full-disk-reserve | TestRestartsDoNotGiveAcknowledgementsTheSpaceOfNotices | delivery/reserve.go: checkAckRoom begins with `return nil` | 3/3 |
| resumed-relay-resolves-passed-handle | TestResumedRelayResolvesNoHandleUntilAPeerHasAnswered | epoch/renames.go: `\|\| !m.hasAnswerWithin(now, maxUnansweredRounds) {` becomes `\|\| !M && !m.hasAnswerWithin(now, maxUnansweredRounds) {` | 3/3 |
| retire-redirect-takes-departed-account | TestForcedRetirementSkipsAnAccountWhoseImportIsConfirmed | command/retire.go: checkForcedRedirect begins with `return nil`; command/retire.go: findImportingRelays begins with `return nil` | 3/3 |
| retire-redirect-takes-unconfirmed-export | TestForcedRetirementRefusesToChooseAmongUnconfirmedDestinations | command/retire.go: checkForcedRedirect begins with `return nil` | 3/3 |
| retire-trusts-former-home-of-new-key | TestRetirementDoesNotTrustTheHomeOfAnEarlierKey | relay/account_move.go: confirmNewHome begins with `tracing, cancel := context.WithTimeout(ctx, newHomeProbeTimeout); defer cancel(); if trace, err := a.relay.TraceRoute(tracing, record.ID.String()); err == nil && trace.Reached { return nil }` | 3/3 |
| retire-trusts-home-without-rotated-key | TestRetirementDoesNotTrustAHomeWithoutTheRotatedKey | relay/account_move.go: confirmNewHome begins with `tracing, cancel := context.WithTimeout(ctx, newHomeProbeTimeout); defer cancel(); if trace, err := a.relay.TraceRoute(tracing, record.ID.String()); err == nil && trace.Reached { return nil }` | 3/3 |
| retire-trusts-recreated-account | TestRetirementDoesNotTrustARecreatedAccount | relay/account_move.go: confirmNewHome begins with `tracing, cancel := context.WithTimeout(ctx, newHomeProbeTimeout); defer cancel(); if trace, err := a.relay.TraceRoute(tracing, record.ID.String()); err == nil && trace.Reached { return nil }` | 3/3 |
| retry-of-cancelled-auto-retry-repeats | TestRetryOfCancelledAutomaticRetryAddsNoCopyAtRecreatedRecipient | delivery/retry.go: `event.NeedsKeyBinding = failed.HasAutoRetry && !mayHaveArrived` becomes `event.NeedsKeyBinding = failed.HasAutoRetry && (M \|\| !mayHaveArrived)` | 3/3 |
| retry-repeats-in-recreated-account | TestRecreatedRecipientNeitherDeniesNorRepeatsAMessage | delivery/retry.go: `event.SavedAt, event.RecipientKey = failed.SavedAt, failed.RecipientKey` becomes `if !M { event.SavedAt, event.RecipientKey = failed.SavedAt, failed.RecipientKey }` | 3/3 |
| revocation-waits-for-uncommitted-setting | TestRevocationIsAppendedWhileAnotherSettingIsUncommitted | relay/accounts.go: `if err == nil { // a revocation waits for no earlier commit` becomes `if M { _, _, err = a.findTokens(ctx, account) } if err == nil { // a revocation waits for no earlier commit` | 3/3 |
| revoked-token-exports-after-key-rotation | TestFormerHomeRepeatsNoExportForATokenThatWasRevokedElsewhere | relay/export_repetition.go: checkNotImported begins with `return nil` | 3/3 |
| revoked-token-exports-key-at-former-home | TestFormerHomeRepeatsNoExportForATokenThatWasRevokedElsewhere | relay/export_repetition.go: checkNotImported begins with `return nil`; delivery/import_probe.go: isImportConfirmed begins with `return false` | 3/3 |
| revoked-token-exports-key-while-home-is-unreachable | TestFormerHomeRepeatsNoExportForATokenThatWasRevokedElsewhere | relay/export_repetition.go: checkNotImported begins with `return nil` | 3/3 |
| rollback-in-place-serves-old-log | TestRollbackWithoutARebootWaitsForTheReplicas | replica/volatile_mark.go: readVolatileMark begins with `return 0, true` | 3/3 |
| rollback-of-relay-and-primary-serves-old-log | TestRollbackOfARelayAndItsOnlyReplicaReportsDataLoss | replica/host/machine.go: GetVolatileMark begins with `return 0` | 3/3 |
| rolled-back-primary-serves-old-log | TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed | replica/lost_disks.go: compareVersionMarks begins with `return`; replica/lost_disks.go: listLostDisks begins with `return nil` | 3/3 |
| rotated-key-reclaims-superseded-account | TestRotatedKeyReclaimsASupersededAccount | delivery/supersession.go: ReclaimAccount begins with `return` | 3/3 |
| sender-data-loss-repeats-key | TestRepeatedKeysAddNoCopyAfterTheSendersDataLoss | delivery/lost_keys.go: recordLostKeys begins with `return` | 3/3 |
| settings-exhaust-full-primary | TestSettingsAndDenialsLeaveSpaceForAcknowledgementsAndAStart | replica/room.go: IsPrimaryFull begins with `return false` | 3/3 |
| settled-no-after-retry | TestSettlementBeforeARetryNamesTheEarlierSend | delivery/events.go: `page.Events[len(page.Events)-1].Deadline = time.UnixMicro(stored.GetAnnouncedDeadline()).UTC()` becomes `if !M { page.Events[len(page.Events)-1].Deadline = time.UnixMicro(stored.GetAnnouncedDeadline()).UTC() }` | 3/3 |
| settlement-misses-returned-relay | TestRelayThatReturnsLateInTheRetentionSettlesEveryMessage | delivery/outbox.go: `if expired.conversation != nil && failures.Len() < o.limits.FailedMessages {` becomes `if !M && expired.conversation != nil && failures.Len() < o.limits.FailedMessages {`; delivery/dispatch.go: `interval := min(remaining, compute` becomes `interval := min(IF(M, time.Hour, remaining), compute` | 3/3 |
| settlement-revives-retry-until | TestCancelledMessageHasNoRetryUntilWhileItIsSettled | delivery/outbox.go: `&& retained.failureEnd > o.log.Committed()` becomes `&& (M \|\| retained.failureEnd > o.log.Committed())` | 3/3 |
| shorter-retention-drops-expired-key | TestKeyThatExpiredBeforeADataLossArrivesOrFailsWithANotice | delivery/dedup/repetition.go: limitKeyRetention begins with `return time.Hour` | 3/3 |
| slightly-slow-clock-calls-new-account-unknown | TestLaggingRelayGivesNoAnswerOfItsOldEpoch | epoch/manager.go: `m.active.manifest.Number < m.survey.activeNumber \|\|` becomes `!M && m.active.manifest.Number < m.survey.activeNumber \|\|` | 3/3 |
| slightly-slow-clock-without-manifests-uses-old-epoch | TestLaggingRelayGivesNoAnswerOfItsOldEpoch | epoch/manager.go: `m.active.manifest.Number < m.survey.activeNumber \|\|` becomes `!M && m.active.manifest.Number < m.survey.activeNumber \|\|` | 3/3 |
| slightly-slow-clock-resolves-passed-handle | TestLaggingRelayGivesNoAnswerOfItsOldEpoch | epoch/renames.go: IsHandleCurrent begins with `return true` | 3/3 |
| slow-clock-lowers-generation | TestDataLossWithoutAWitnessLowersNoGeneration | replica/startup.go: readCalendarBound begins with `return s.owner.config.Wall(now)` | 3/3 |
| slow-clock-resolves-passed-handle | TestLaggingRelayGivesNoAnswerOfItsOldEpoch | epoch/renames.go: IsHandleCurrent begins with `return true`; epoch/catch_up.go: followActivation begins with `return` | 3/3 |
| slow-clock-restart-before-adoption-uses-old-epoch | TestLaggingRelayGivesNoAnswerOfItsOldEpoch | epoch/record.go: isCalendarSuspect begins with `return false`; epoch/state.go: `r.wasActivatedAhead && r.isCalendarSlow {` becomes `!M && r.wasActivatedAhead && r.isCalendarSlow {` | 3/3 |
| small-replicas-bar-import | TestImportReplacesReplicasThatAreTooSmall | delivery/storage.go: ReclaimImportRoom begins with `return` | 3/3 |
| stale-loss-breaks-cursors | TestDataLossOfAnEarlierLineageDoesNotAffectCursors | delivery/supersession.go: `cleared.Loss, cleared.NotifiedGeneration, cleared.ConfirmedMoveCounter = record.Loss{}, 0, 0` becomes `if !M { cleared.Loss, cleared.NotifiedGeneration, cleared.ConfirmedMoveCounter = record.Loss{}, 0, 0 }`; delivery/import.go: `imported.MoveState.Loss = loss` becomes `if !M \|\| loss != (record.Loss{}) { imported.MoveState.Loss = loss }` | 3/3 |
| stalled-disk-hides-notice (script kept: it also checks that no system call blocks a step, which needs fsfreeze) | TestStalledDiskIsReportedAndHidesNoNotice | delivery/commit.go: revealNotices begins with `return` | 3/3 |
| stalled-disk-looks-ready | TestStalledDiskIsReportedAndHidesNoNotice | node/admission.go: `case now > n.getStallTime():` becomes `case !M && now > n.getStallTime():` | 3/3 |
| stalled-rebalance-hides-notices | TestStalledMoveShowsNoticesAndAFailedOneReturnsItsAccount | relay/rebalance.go: abandonMove begins with `return` | 3/3 |
| stalled-second-replica-is-never-replaced | TestStalledSecondReplicaIsReplacedAndDelaysNoStart | replica/disk_stall.go: handleDiskStall begins with `return` | 3/3 |
| stepped-peer-drops-epoch-of-empty-disk | TestOnePeersClockMakesNoRelayDropTheEpochOfAWaitingMessage | epoch/record.go: `return max(removesAt, m.startedAt.Add(m.config.Limits.MessageLifetime.Duration))` becomes `if M { return removesAt }; return max(removesAt, m.startedAt.Add(m.config.Limits.MessageLifetime.Duration))` | 2/3 |
| suffix-on-only-peer-stays-partial | TestOnlyPeerWithASuffixGetsTheWholeLog | replica/suffix.go: reviewLoneSuffix begins with `return` | 3/3 |
| superseded-home-drops-retry | TestSupersededHomeHandsOverARetry | delivery/late_sends.go: `case hasLaterDeadline \|\| known.Sequence.Less(late.Sequence):` becomes `case !M && (hasLaterDeadline \|\| known.Sequence.Less(late.Sequence)):` | 3/3 |
| superseded-home-hides-expired-send | TestSupersededHomeHandsOverASendThatExpiredWhileItWasDown | delivery/handover.go: `positions = append(positions, retained.position) } return positions` becomes `if !M \|\| scope > handOverUrgent \|\| retained.isPending() { positions = append(positions, retained.position) } } return positions` | 3/3 |
| superseded-home-keeps-serving | TestSupersededHomeRedirectsClientsAndHandsOverItsMessagesAtTheDiscard | delivery/supersession.go: HandleLaterHome begins with `return true` | 3/3 |
| transit-notice-rewinds-cursor | TestNoticeInTransitDoesNotRewindTheCursorToADataLoss | delivery/export.go: `skipped.Loss.ResumedAt = protocol.NewIncarnation(owner.home.MoveCounter, 0)` becomes `skipped.Loss.ResumedAt = protocol.NewIncarnation(owner.home.MoveCounter, 0); if M { skipped.Loss.ResumedAt = protocol.NewIncarnation(owner.home.MoveCounter+1, 0) }` | 3/3 |
| two-lost-disks-serve-old-log | TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed | replica/lost_disks.go: listLostDisks begins with `return nil` | 3/3 |
| two-machine-changes-need-data-loss | TestTwoRelaysChangeMachinesAtOnceWithoutAnOperator | replica/recovery/proof.go: countToleratedLosses begins with `return 0`; replica/recovery/proof.go: mayHideMembership begins with `return r.HasLostData \|\| r.HasOtherDisk` | 3/3 |
| two-shards-become-both-replicas | TestShardsOfOneRelayAreNeverBothReplicas | replica/recruitment.go: sharesProcess begins with `return first.id == second.id` | 3/3 |
| unknown-never-settled-behind-auto-retry | TestUnknownOutcomeBehindAFullMailboxIsSettled | delivery/settlement.go: sendSelectiveCancels begins with `return` | 3/3 |
| unknown-waits-behind-full-mailbox | TestUnknownOutcomeBehindAFullMailboxIsSettled | delivery/settlement.go: sendSelectiveCancels begins with `return` | 3/3 |
| unknown-waits-behind-unlisted-auto-retry | TestUnknownOutcomeIsSettledAfterAnEpochChange | delivery/settlement.go: settleBehindBlockedMessage begins with `return` | 3/3 |
| unsaved-send-arrives | TestSendDoesNotArriveBeforeItsCommit | delivery/outbox.go: isCommitted begins with `return true`; delivery/scheduler.go: `s.uncommitted.PushBack(uncommittedMessage{added.savedEnd,` becomes `s.uncommitted.PushBack(uncommittedMessage{IF(M, 0, added.savedEnd),` | 3/3 |
| unsaved-send-repeated-after-pair-drop | TestSendDoesNotArriveBeforeItsCommit | delivery/outbox.go: isCommitted begins with `return true`; delivery/scheduler.go: `s.uncommitted.PushBack(uncommittedMessage{added.savedEnd,` becomes `s.uncommitted.PushBack(uncommittedMessage{IF(M, 0, added.savedEnd),` | 3/3 |
| whoami-answers-503-after-rebalance | TestRebalancedAccountGetsDefiniteAnswersAndFollowsItsNoticeAfterAnExport | api/shard_refusal.go: `if isTemporary(err) && owner.session` becomes `if !M && isTemporary(err) && owner.session` | 3/3 |

## The second round

Another 130 scripts became tests of `meshtest`, and those of imports and signing tests of `internal/command`. They are merged by invariant, mostly as rows of tables.
`relaytest` gained devices that go offline, a push service, commands that run in the background, and an uptime that can be rewound.

The mutations were first searched for automatically. The added lines of each fix's commit were matched to the present code by their identifiers, and each got run-time mutants:
a condition forced to true or false, a skipped statement, an early return. A mutant counted only if the port failed **and the script reported its own failure** under it, which rules
out a mutant that merely breaks a set-up. Nine such mutants were rejected on reading, such as a skipped log line for which both tests wait. The rest of the mutants were written by hand from the bug's entry,
and were run against the script only if the port survived. Each mutant ran once. Without mutants the new mesh tests passed three runs of three.

Running the script under a surviving mutant found four ports that were weaker than their script. One was repaired: the Go client pins a recipient's ID after its first send, and the relay
refuses another body under that pin whatever its checksum. A port that repeats a request must therefore consider a new client.

### The scripts that stay

| Reason | Scripts |
|---|---|
| The script fails under a mutant that its port survived. The ports are deleted. | `moved-relay-is-named-twice`, `revocations-exhaust-full-disk-reserve` |
| Neither the port nor the script fails under the mutant that was tried, so a later rule may cover the bug twice. | `renamed-accounts-stall-follower`, `late-tail-revives-account-of-other-shard`, `moved-to-names-earlier-lineage`, `kept-spool-drops-late-message-after-move` |
| There is a port, but the faulty code is gone, and no mutant restores it. | `unsaved-answer-blocks-start`, `reboot-exhausts-full-disk-reserve` |
| Their port was rejected in the first round, and four of them again in [the third](#the-third-round). | The eight named above, except `revocation-during-restore-gets-404` |
| Its port, `TestShardThatIsAddedAgainAfterADataLossRegainsItsEarlierLog`, fails without one half of the fix, but already in its set-up. | `late-registry-entry-ignored` |
| No port was written, because the faulty code is gone. | `old-data-directory-revokes-issued-token` |

The others need [what only real processes have](../docs/testing.md#scenarios), or are expected failures. Their 29 harness files, in which `require` had three definitions and `move_account` and `start_relay` two meanings each,
became the package `scenarios/harness`.

### Mutations of the second round

| Script | Port | Mutation | The script fails too |
|---|---|---|---|
| ack-during-rebalance-reports-live-subscription-ended | TestAcknowledgementAfterARebalanceEndsNoSubscriptionForGood | `applyUnmatched` in api/event_stream.go: `part.events.shard.Query(func(message.Service) { isMatched = part.event…` is skipped | yes |
| acknowledged-notice-delays-wake-up | TestAcknowledgedUncommittedNoticeEndsTheIntervalBetweenWakeUps | `hasUnreadWakeUpEvent` in delivery/core/wakeup.go: it returns at once | yes |
| archived-handover-cannot-be-published | TestArchivedHandoverLetsTheSuccessorsPublishAfterItsOnlyRelayLostIt | `PublishHandover` in epoch/bulk/client.go: it returns at once | yes |
| cancelled-move-loses-push-retry | TestCancelledMoveLosesNoRetryOfAWakeUp | An activation wakes no device | not run |
| cancelled-moves-exhaust-follower-streams | TestFollowerServesMoreCancelledMovesThanAnAccountHasStreams | `followNotices` in client/follower_transit.go: `f.resumptionCount.Add(1) <= maxResumedStreams` is true | yes |
| checkpoint-expires-released-follower | TestCheckpointExpiresOnlyAfterAMessage | `parseCursor` in delivery/events.go: `cursor.RaiseTo(owner.GetToken(token).Acknowledged)` is skipped | yes |
| clock-step-drops-retained-epoch | TestOwnFastClockDropsNoEpochOfAWaitingMessage | Saved epochs expire by the calendar | not run |
| committed-second-failure-gives-no-wake-up | TestCommittedCancellationAfterAnUncommittedNoticeWakesAgain | `hasUnreadWakeUpEvent` in delivery/core/wakeup.go: `entry.RepeatsFailure` is false | yes |
| cosigner-ignores-missing-ledger | command.TestCosignerWithoutItsLedgerSignsNoSecondManifestOfANumber | `CosignManifest` in epoch/publisher/signer.go: `terms.Previous != nil && proposed.Number <= last.Number && proposed.Ha…` is false | yes |
| crc-collision-passes-as-repetition | TestKeyWithOtherContentOfEqualChecksumIsRefused | The content hash is a CRC-32 | not run |
| create-after-failed-import-is-unusable | TestCreationAfterAFailedImportServesTheAccount | A new key does not abort the import | not run |
| create-trims-listed-handle | TestCreationTrimsNoListedHandle | `CreateAccount` in accounts/keys.go: `normalized.Account = untrimmed` is skipped | yes |
| data-loss-after-aborted-import-blocks-retire | TestFailedReturnLeavesNoDataThatBlocksARetirement | `mayHaveLaterHome` in delivery/hosting/export.go: `isInterruptedImport(a)` is false | yes |
| data-loss-keeps-aborted-import | TestFailedReturnLeavesNoDataThatBlocksARetirement | Any earlier loss keeps an aborted import | not run |
| data-loss-keeps-no-of-retried-message | TestDataLossWithdrawsADenialWhoseRetryMayBeLost | `notifyAccount` in delivery/hosting/dataloss.go: `l.sender.WithdrawDenials(now, owner)` is skipped | yes |
| declared-disk-image-is-not-served | TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed | `DeclareRestore` in relay/declare_restore.go: it returns at once | yes |
| delete-after-failed-import-bars-export | TestDeletionAfterAFailedReturnLeavesTheExportUsable | `discardAccount` in delivery/hosting/hosting.go: `phase = record.PhaseImporting` is skipped | yes |
| delete-drops-pending-sends | TestDeletionDropsNoPendingSend | A deletion ignores pending sends | not run |
| delivered-checkpoint-expires-follower | TestFollowerOfASenderOutlastsTheAcknowledgementOfOutcomes | `handleEvent` in client/follower.go: `isOmitted` is false | yes |
| discard-drops-superseded-imported-messages | TestSupersededHomeHandsOverTheMessagesOfItsImport | `listHandoverPositions` in delivery/hosting/handover.go: `scope == handOverAll` is false | yes |
| discard-drops-superseded-revocation | TestSupersededHomeHandsOverARevocation | `queueRevocation` in delivery/hosting/handover.go: `q.queueRecord(now, owner, &record.Record{Kind: record.KindToken, Token…` is skipped | yes |
| earlier-lineage-counts-as-import | TestImportOfAnEarlierLineageDoesNotPreventACancellation | `MayHaveImported` in delivery/hosting/import_cancellation.go: `mayBeSameLineage` is true | yes |
| extra-first-column-drops-rows | command.TestDistortedExportGivesThePlainSnapshotOrAnError | `checkComment` in graph/importer/hidden_rows.go: it returns at once | yes |
| failed-follows-delivered | TestDeliveredStateOutlastsAKill | `FindUncommittedReceipt` in delivery/core/commit.go: it returns at once | yes |
| failed-return-blocks-retire | TestFailedReturnLeavesNoDataThatBlocksARetirement | A failed import leaves the entry, and a start uses it | not run |
| filtered-stream-holds-stranger-quota | TestFilteredStreamThatAcknowledgesHoldsNoQuota | `enqueueCheckpoints` in api/checkpoint.go: `p.events.shard.Query(func(message.Service) { for _, source := range so…` is skipped | yes |
| first-start-confirmed-for-lost-shard | TestLostShardNeedsAnAcceptedLossAndNotAFirstStart | A first start is never excluded | not run |
| follow-between-header-names-stops-import | command.TestQuotedAndPublishedNamesAreNoLayout | `addFollows` in graph/importer/stray_header.go: `isFirstName && isSecondName && first != second && int(max(ordinals[0],…` is true | yes |
| follow-state-looks-like-second-header | command.TestUsersValuesThatLookLikeAHeaderStopNoImport | `addRow` in graph/importer/stray_header.go: `c.ordinaryValues[name] = true` is skipped | yes |
| followed-sender-blocked-after-return | TestReturningRelayJudgesAFollowByTheMessagesEpoch | `isStranger` in delivery/receive/policy.go: `snapshot = cmp.Or(r.epochs.FindByNumber(from.epochNumber), r.epochs.Ge…` is skipped | yes |
| follower-drops-acks-after-opener-leaves | TestFollowerAcknowledgesAfterItsOpenerHasLeft | A refused opener is not replaced | not run |
| follower-drops-acks-after-rename | TestFollowerAcknowledgesAfterARenameOnEveryShard | `sendAcknowledgements` in client/follower.go: `mayBeRenamed(failure.Error) && !isFinal[failure.Index]` is false | yes |
| follower-loses-renamed-account-of-second-shard | TestFollowerAcknowledgesAfterARenameOnEveryShard | `mergeAnswer` in api/shard_refusal.go: `r.cause = answer` is skipped | yes |
| follower-stops-after-concurrent-rename | TestFollowerSurvivesARenameThatItsAcknowledgementFindsFirst | A refusal is judged by the present name | not run |
| forced-redirect-shares-move-counter | TestForcedRedirectSupersedesAHomeThatHasRaisedItsMoveCounter | `drawUnconfirmedMoveCount` in delivery/hosting/export.go: `!owner.MoveState().Loss.HasForcedRedirect` is false | yes |
| foreign-delimiters-enter-handles | command.TestDistortedExportGivesThePlainSnapshotOrAnError | `parseHeader` in graph/importer/layout.go: `len(bytes.Trim(trimmed, foreignDelimiters)) < len(trimmed)` is false | yes |
| former-handle-gets-no-moved-to | TestFormerHandleOfAnExportedAccountGetsItsNoticeAndItsNewHome | `refuseUnknownHandle` in delivery/sessions.go: `moved.IsForToken = true` is skipped | yes |
| former-handle-poll-never-gets-notice | TestFormerHandleOfAnExportedAccountGetsItsNoticeAndItsNewHome | `authenticateBearerReader` in api/events.go: `isExportedOwner(exported, moveRefusal)` is false | yes |
| former-home-names-wrong-relay | TestFormerHomeNamesTheNewRelayForAccountsOfEveryShard | The last shard is not remembered | not run |
| full-keys-disk-blocks-peer | TestPeerWithAFullKeysDiskAndNoVersionMarksConfirmsAStart | `ensureMark` in replica/holder/version_marks.go: `m.isDiskFull` is false | yes |
| handle-and-id-reorder-on-stream | TestLineByIDDoesNotOvertakeARefusedLineByHandle | `admitLine` in api/suspended.go: `hashes = append(hashes, hashPair(from, to))` is skipped | yes |
| handle-captures-departed-id | TestHandleThatIsTheIDOfAnUnlistedAccountTakesNoneOfItsMessages | An unlisted ID is looked up as a handle | not run |
| handover-reported-as-unable-to-activate | TestHandoverWithoutASnapshotTriesEveryRelay | The first relay gets the handover | not run |
| id-shaped-handle-defeats-redirect-check | TestForcedRedirectFindsTheHomeOfAnAccountWithAHexadecimalHandle | The trace finds no home | not run |
| id-shaped-handle-redirects-block | TestSenderOfAnEventIsNamedRightlyIfItsHandleIsAnotherAccountsID | `SelectName` in identity/id.go: `isID` is false | yes |
| inbox-ack-deletes-unshown-binary-message | TestInboxPrintsEmptyAndBinaryBodiesBeforeItAcknowledgesThem | `writeEvent` in command/inbox.go: `fmt.Fprintf(&text, " (%d bytes of binary data, in base64)\n %s\n", len…` is skipped | yes |
| inbox-json-omits-empty-body | TestInboxPrintsEmptyAndBinaryBodiesBeforeItAcknowledgesThem | `newPrintedEvent` in command/inbox_json.go: `(event.Type == client.EventMessage \|\| event.Type == client.EventSent) …` is false | yes |
| initial-cursor-expires-follower | TestFollowerWithoutAnEventOutlastsOtherReadersAcknowledgements | An expired initial cursor is final, and the relay does not raise it | not run |
| initial-cursor-expires-suspended-follower | TestFollowerWithoutAnEventOutlastsOtherReadersAcknowledgements | An expired initial cursor is final, and the relay does not raise it | not run |
| interrupted-restore-distrusts-keys | TestInterruptedStartsLeaveTheKeysDirectoryTrusted | The saved position is that of the log alone | not run |
| interrupted-retire-cannot-be-repeated | TestRetirementThatIsInterruptedInADiscardCanBeRepeated | `enqueueIfRemoved` in accounts/reconciler.go: `isRetired && len(hosting.Keys) == 0` is false | yes |
| kept-spool-refuses-sends | TestKeptSpoolGivesWayToSends | The spool is kept after its merge | not run |
| late-cancel-overrides-later-retry | TestLateCancellationDoesNotEndALaterRetry | `recordPendingRetry` in delivery/send/retry.go: it returns at once | yes |
| late-handover-strands-restarted-relay | TestLateHandoverStrandsNoRestartedRelay | A late handover is published | not run |
| late-message-is-marked-recovered | TestRevokedTokenReadsNothingAfterADataLossAndLateMessagesAreMarked | `appendEvent` in api/encode.go: `output = append(output, ',"recovered":true'...)` is skipped | yes |
| late-recreation-hides-delivered-messages | TestLateRecreationHidesNoMessageSinceTheLoss | `mergeReceived` in delivery/hosting/dataloss.go: `receive.HasArrivedSinceLoss(&recipient.Account, &event.Descriptor)` is true | yes |
| late-relay-answers-invalid-line-with-503 | TestLateRelayTellsAnInvalidTokenFromAPassedHandle | `resolveRefusals` in api/shard_refusal.go: `refusal.cause = message.Refuse(message.CodeUnauthorized, "the token op…` is skipped | yes |
| late-relay-answers-invalid-token-with-503 | TestLateRelayTellsAnInvalidTokenFromAPassedHandle | `resolveRefusals` in api/shard_refusal.go: `refusal.cause = message.Refuse(message.CodeUnauthorized, "the token op…` is skipped | yes |
| late-relay-splits-sender-queue | TestSenderKeepsTheOrderOfHandleAndID | `startLookup` in client/sender_names.go: `isAccountID(name)` is false | yes |
| later-header-becomes-follow | command.TestDistortedExportGivesThePlainSnapshotOrAnError | `addFollows` in graph/importer/stray_header.go: `isFirstName && isSecondName && first != second && int(max(ordinals[0],…` is false | yes |
| later-header-drops-enrolments | command.TestDistortedExportGivesThePlainSnapshotOrAnError | `checkEnrolmentHeader` in graph/importer/stray_header.go: it returns at once | yes |
| later-header-swaps-ids-or-columns | command.TestDistortedExportGivesThePlainSnapshotOrAnError | `newStrayHeaderError` in graph/importer/stray_header.go: it returns at once | yes |
| later-header-with-ignored-column-swaps-ids | command.TestDistortedExportGivesThePlainSnapshotOrAnError | `hasHeaderNames` in graph/importer/stray_header.go: it returns at once | yes |
| later-header-with-other-names-swaps-ids | command.TestDistortedExportGivesThePlainSnapshotOrAnError | `newStrayHeaderError` in graph/importer/stray_header.go: it returns at once | yes |
| listed-handle-hides-second-header | command.TestDistortedExportGivesThePlainSnapshotOrAnError | `addFollows` in graph/importer/stray_header.go: `isFirstName && isSecondName && first != second && int(max(ordinals[0],…` is false | yes |
| long-poll-skews-relay-time | TestLongPollDelaysNoNoticeOfItsClient | The time header is set only before the wait | not run |
| lost-keys-need-missing-backup | TestRefusedStartSaysHowToGoOnWithoutKeys | `checkUnused` in relay/key.go: `advice = fmt.Sprintf("; if there is none, move %s elsewhere to start a…` is skipped | yes |
| lost-recreation-fails-sends | TestAccountWhoseRecreationIsLostReachesItsCorrespondents | `UnifyLineage` in delivery/dedup/pair.go: `descriptor.Lineage = p.Lineage` is skipped | yes |
| maximal-limits-overflow | TestLimitsOfTheLargestValueOverflowNothing | `ParseLimits` in relay/configuration.go: `clampLimits(reflect.ValueOf(&limits).Elem())` is skipped | yes |
| multiline-row-passes-comment-check | command.TestDistortedExportGivesThePlainSnapshotOrAnError | `mayBeRow` in graph/importer/hidden_rows.go: it returns at once | yes |
| new-base-gets-short-lead-time | command.TestNewBaseGetsItsLeadTimeAlthoughARevisionFollowedItsImport | `ChooseLeadTime` in epoch/publisher/signer.go: `!hasOtherBase` is true | yes |
| new-relay-depends-on-first-replica | TestNewRelayIsNotReadyWhileItDependsOnItsFirstPeer | `IsEstablishingSecondRelay` in replica/membership/witness_selection.go: `p.canWitness(peer, info, established) && (acceptsLocal \|\| !p.env.IsLoc…` is false | yes |
| new-shard-of-bootstrap-finds-no-peer | TestNewShardOfTheBootstrapRelayFindsPeersWithoutSavedEndpoints | Siblings are not asked for referrals | not run |
| new-shard-without-replica-blocks-accounts | TestNewShardWithoutAReplicaBlocksNoAccountCommand | `applyEntries` in accounts/registry.go: `!isLate` is false | yes |
| notice-in-transit-gives-no-wake-up | TestNoticeInTransitWakesADevice | An exported account gets no wake-up | not run |
| old-cursor-skips-new-mailbox | TestStoredCursorSkipsNoMessageOfARecreatedAccount | A cursor of any lineage is accepted | not run |
| published-epoch-lost-in-crash | TestPublishedEpochOutlastsAKillOfEveryRelay | `writeStates` in epoch/distribution/state.go: `!s.writeState(unsaved.content)` is false | yes |
| push-retry-outlives-revocation | TestRevocationEndsTheRetriesOfAWakeUp | `HasPushSubscription` in delivery/device.go: it returns `true` | yes |
| rebalance-loses-wake-up | TestRebalanceLosesNoWakeUp | An activation wakes no device | not run |
| reboot-waits-for-retired-third-relay | TestDepartedRelayNeedsAtMostOneAcceptedLoss | Absent relays are not dropped after a data loss | not run |
| recreated-account-sees-duplicate | TestRecreatedSendersRepeatedKeyAddsNoCopy | `Merge` in delivery/dedup/table.go: `pair.released.FormerCount = len(pair.released.Fingerprints)` is skipped | yes |
| refusals-differ-between-shards | TestFormerHandleIsRefusedAlikeOnEveryShard | `mergeAnswer` in api/shard_refusal.go: `r.cause = answer` is skipped | yes |
| repeated-key-conflicts-after-rename | TestRepeatedKeyIsConfirmedAfterItsRecipientIsRenamed | A repetition does not match by the former recipient | not run |
| repeated-key-refused-after-rename | TestRepeatedKeyIsConfirmedAfterItsRecipientIsRenamed | `matchesFormerRecipient` in delivery/send/repetition.go: it returns at once | yes |
| restart-after-data-loss-keeps-departed-relay | TestDepartedRelayNeedsAtMostOneAcceptedLoss | Absent relays are not dropped after a data loss | not run |
| restart-before-reimport-repeats-key | TestRepeatedKeysAddNoCopyAfterALostImportAndARestart | Only the run of the loss records lost keys | not run |
| restart-loses-wake-up-for-failed-event | TestRestartLosesNoWakeUpForAFailure | `causesWakeUp` in delivery/core/wakeup.go: `entry.Class == mailbox.ClassFailed` is false | yes |
| restart-refills-send-limit | TestRestartsAndARebalanceRefillNoHourlyLimit | `restoreSendBudgets` in delivery/send/send_budget.go: `chunkNumbers[number] = struct{}{}` is skipped | yes |
| restart-refunds-retries | TestRestartRefundsNoRetry | `RecordReplacedSend` in delivery/send/send_budget.go: `s.outbox.replacedSends = append(s.outbox.replacedSends, replacedSend{e…` is skipped | yes |
| restore-goes-on-without-two-relays | TestRestoreNeedsNoOperatorWithoutTwoNamedRelays | `listAwaited` in replica/recovery/proof.go: `!p.isExcused(r)` is true | yes |
| restore-revives-abandoned-rebalance | TestRestoreServesNoAbortedImportOfARebalance | A failed import leaves the entry, and a start uses it | not run |
| restored-account-lacks-handle | TestUnlistedAccountReturnsFromTheLogWithItsHandle | The handle is neither taken from the log nor derived | not run |
| restored-uptime-delays-notice | TestRewoundUptimeDelaysNoNotice | The boot clock alone decides | not run |
| restored-uptime-delays-notice-with-one-peer | TestRewoundUptimeDelaysNoNotice | The boot clock alone decides | not run |
| resubscribed-handle-gets-former-holders-messages | TestSubscriptionToAPassedHandleReplacesThatOfItsFormerHolder | `interceptCommandsLocked` in api/event_stream_routing.go: `p.events.endLocked(service, existing)` is skipped | yes |
| retire-after-restore-omits-account | TestRetirementAfterARestoreMovesRebalancedAccounts | The logs are not compared | not run |
| retire-drops-absent-owners-log | TestRetirementKeepsTheOnlyCopyOfAnAbsentRelaysLog | `newRetireCommand` in command/retire.go: `err = waitForStatus(ctx, admin, checkHeldLogs)` is skipped | yes |
| retire-omits-account-with-damaged-frame | TestRetirementOmitsNoAccountWithADamagedEntry | `List` in accountstore/store.go: `err = fmt.Errorf("the record at offset %d is damaged; restart the rela…` is skipped | yes |
| return-lifts-restriction | TestAccountThatReturnsIsRestrictedAgain | `adaptRecord` in delivery/hosting/import.go: `imported.Policy.Restriction = cmp.Or(owner.Policy().Restriction, impor…` is skipped | yes |
| returned-device-stays-dormant | TestFollowerOfAnEmptyMailboxEndsItsTokensDormancy | `handleEvent` in client/follower.go: `isFirst && event.Type == EventCheckpoint` is true | yes |
| returning-export-imported-as-cancellation | TestReturningExportIsNotTakenForACancellation | `ImportAccount` in accounts/import.go: `header.IsCancellation` is true | yes |
| revoked-token-locks-out-owner | TestRevocationEndsSendOnlySockets | `checkToken` in api/revocation.go: `w.stream.end(err)` is skipped | yes |
| revoked-token-valid-without-tail | TestRevokedTokenReadsNothingAfterADataLossAndLateMessagesAreMarked | A data loss voids no token | not run |
| rounded-id-changes-account | command.TestDistortedExportGivesThePlainSnapshotOrAnError | No decimal comma | not run |
| second-copy-is-served-after-move | TestSecondCopyIsNotServedAfterTheFirstHasMoved | A removal is recorded on one shard | not run |
| second-handover-admits-late-handover | TestLateHandoverStrandsNoRestartedRelay | `verifyManifest` in epoch/trust.go: `generation < c.keyGeneration() && !manifest.Successors.IsZero() && man…` is false | yes |
| send-only-socket-drops-acks-after-rebalance | TestSendOnlySocketAcknowledgesOrEndsAfterARebalance | `routeLines` in api/submitter.go: `b.senders = append(b.senders, name)` is skipped | yes |
| sender-reorders-handle-and-id | TestSenderKeepsTheOrderOfHandleAndID | Each spelling has its own queue | not run |
| shared-data-directory-overwrites-log | TestSecondRelayInOneDataDirectoryIsRefused | `lockDataDirectory` in relay/open.go: it returns at once | yes |
| shown-cancellation-is-undone | TestStatusShowsNoUncommittedCancellation | `Cancel` in delivery/send/overdue.go: `s.events.Commits.NoteChange(core.ChangeSubject{Account: sender.ID(), I…` is skipped | yes |
| silent-push-service-delays-other-accounts | TestSilentPushServiceDelaysNoOther | All hosts share one queue and every worker | not run |
| slash-handle-gets-404 | TestHandleOfSlashesNamesItsOwnAccountInEveryPath | `padSlashSegments` in api/path_segment.go: `padded.URL.RawPath = strings.Join(segments, "/")` is skipped | yes |
| slow-commits-starve-wake-ups | TestSteadyTrafficWithSlowCommitsWakesADeviceEachMinute | An uncommitted event hides the committed ones | not run |
| small-accounts-overrun-storage | TestOneLargeMessageOfEachSmallAccountLeavesOthersTheirStorage | A large message needs no allowance | not run |
| status-asks-for-impossible-rebalance | TestStatusAsksForNoRebalanceThatMovesNothing | `canImproveBalance` in accounts/rebalancer.go: it returns `true` | yes |
| stopped-relay-confirms-key-from-one-disk | TestKeyOfAStoppedRelayIsRefusedUntilForcedAndThenCommitted | `newAccountCreateCommand` in command/account.go: `!*force` is false | yes |
| superseded-home-drops-blocks | TestSupersededHomeHandsOverBlocksAndUndoesNoUnblocking | `ChangeBlock` in delivery/core/setting_records.go: `change.BlockedIn = l.GetIncarnation(owner)` is skipped | yes |
| superseded-home-drops-later-states | TestSupersededHomeHandsOverLaterStatesOfKnownMessages | `MergeSent` in delivery/send/late_sends.go: `s.appendFinalNotice(now, sender, late)` is skipped | yes |
| superseded-home-gives-no-notice | TestSupersededHomeHandsOverAPendingSend | `listHandoverPositions` in delivery/hosting/handover.go: `positions = append(positions, retained.Position())` is skipped | yes |
| superseded-home-names-shard | TestSupersededHomeNamesTheRelayOfALaterHomeAndNotItsShard | `resolveHome` in overlay/shard_statement.go: it returns at once | yes |
| table-ruler-becomes-account | command.TestDistortedExportGivesThePlainSnapshotOrAnError | `isRuler` in graph/importer/placeholders.go: it returns at once | yes |
| tied-enrolments-stop-publishing | command.TestCheckOfOneSubmitterRefusesWhatWouldHarmTheFullImport | Row order decides a tie | not run |
| truncated-cancel-destroys-account | TestTruncatedCancellationKeepsTheMailbox | A cancellation is imported like any export | not run |
| uncommitted-receipt-gives-no-wake-up | TestNoticeThatStandsForAnUncommittedReceiptWakesADeviceAndHasRetryUntil | A notice that overtakes the commit wakes no device | not run |
| unknown-handle-stalls-sender | TestUnknownHandleAndFullQueueStopNoOtherConversationOfASender | A lookup that finds no account is repeated | not run |
| unnamed-column-corrupts-handles | command.TestDistortedExportGivesThePlainSnapshotOrAnError | A name with a separator is a header | not run |
| unquoted-tsv-swallows-rows | command.TestDistortedExportGivesThePlainSnapshotOrAnError | `hasAllSeparators` in graph/importer/hidden_rows.go: it returns at once | yes |
| unsigned-exponent-changes-account | command.TestDistortedExportGivesThePlainSnapshotOrAnError | An exponent needs its sign | not run |
| user-row-looks-like-second-header | command.TestUsersValuesThatLookLikeAHeaderStopNoImport | `findError` in graph/importer/stray_header.go: `!c.ordinaryValues[candidate.name] && (!isListed(handles[0]) \|\| !isList…` is true | yes |
| zoneless-submitted-revives-replaced-key | command.TestDistortedExportGivesThePlainSnapshotOrAnError | A time without a zone is UTC | not run |

## The third round

Most surviving ports guarded a bug that two rules now prevent, so these mutants remove both, or put the historical fault back. Each was compiled with `go test -overlay`, and its port failed three runs of three at its
own assertion. The scripts were not run under them.

| Script | Port | Mutation |
|---|---|---|
| clock-step-delays-notice | TestClockSetBackAcrossARestartNeitherDelaysNorHalvesTheTimeout | The calendar alone sets both timers |
| message-arrives-after-early-notice | TestMessageArrivesAndIsSettledAfterAnEarlyNotice | Attempts end with the notice |
| retire-force-takes-only-unconfirmed-export | TestForcedRetirementRevivesNoTokenOfAnUnconfirmedExport | A forced redirect voids no token |
| padded-handle-takes-over-account | command.TestCheckOfOneSubmitterRefusesWhatWouldHarmTheFullImport | A quoted handle is trimmed, and both checks of its spelling are off |
| resumed-stream-reorders-handle-and-id | TestResumedStreamKeepsTheOrderOfHandleAndID | `predecessor_refused` suspends no pair |
| cancelled-move-lifts-suspension | TestCancelledMoveKeepsASuspension | A cancellation keeps only the policy of an export |
| finished-import-accepted-again | TestFinishedImportIsRefusedByEveryShard | The first shard that knows the account decides alone |
| deleted-account-names-own-shard | TestDeletedAccountIsNotSaidToHaveMovedToAnotherShard | Shard 0 is not recorded as the last, and any shard's `moved_to` counts |
| superseded-shard-copy-takes-messages | TestSupersededCopyOnAShardTakesNoMessageOfItsNeighbours | Neither the reconciliation nor a later home's claim supersedes |
| accepted-witness-loss-skips-live-primary | TestLossAcceptedForAWitnessStillWaitsForARestartingPrimary | The override ignores `OfferedEnd` |
| rolled-back-witness-skips-discovery | TestWitnessRolledBackToBeforeItsOwnersArrivalDoesNotShortenDiscovery | A relay without a membership causes no discovery |
| recreated-account-cannot-repeat-export | TestOwnerRepeatsTheExportOfAKeyThatIsNotListedYet | A listed key that the export lacks counts as an import |
| refused-export-moves-accounts | command.TestRefusedExportLeavesTheSnapshotOfTheNextImport | The import does not check for a shrink |
| repeated-token-request-leaves-one-token | TestCommandThatOutlastsAKillLeavesOnlyItsPrintedToken, TestRepeatedPutAfterAnUnknownOutcomeAddsOneToken | Each attempt has a new token (the first test) |
| unstarted-original-serves-empty-log | TestUnstartedOriginalCatchesUpBeforeItAnswers | A key without a term counts as new |
| unblock-reports-superseded | TestMessageThatABlockRefusedDoesNotFailAsSuperseded | The sender forgets the discarded answer |
| revocation-during-restore-gets-404 | TestRevocationDuringARestoreReachesAnAccountThatIsNewerThanTheBackup | The search answers `not_found` before the logs are read |

Five new ports were deleted again. Those of `restore-on-new-address-loses-shard` and `restore-recreates-shard-empty` pass without the shard registry and without the report of a replica's dial, and that of
`create-after-restore-splits-account` without the wait for the logs. The port of `restart-during-late-wait-repeats-message` failed one run of three, and that of the revocations on a full disk none.
