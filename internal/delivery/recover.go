package delivery

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Recover rebuilds the state from the log, all of which must be committed, and starts serving. It
// does nothing if it has already succeeded. After an error the relay must stop.
func (e *Engine) Recover(now clock.Instant) error {
	if e.isRecovered() {
		return nil
	}
	e.events.generation = e.log.Generation()
	if e.events.generation == 0 || e.events.generation > protocol.MaxGeneration {
		return fmt.Errorf("log generation is %d, expected 1 to %d", e.events.generation, uint64(protocol.MaxGeneration))
	}
	if _, err := e.ReplayRecords(now, math.MaxInt); err != nil {
		return err
	}
	for _, owner := range e.accounts.all {
		if owner.state != nil {
			owner.state.mailbox.Sort()
			for _, entry := range owner.state.mailbox.Entries() {
				e.events.chargeEntry(owner, entry, 1)
			}
		}
	}
	e.recoveredAt, e.events.tickedAt, e.replier.committed = now, now, e.log.Committed()
	e.applyListings(now)
	e.restorePendingTimers(now)
	for _, owner := range e.accounts.all {
		if owner.state != nil {
			e.events.revealStoredEvents(owner)
			e.events.wakeUps.noteStoredEvents(now, owner)
		}
		if owner.home.Phase == record.PhaseExported {
			e.transit.trackExport(now, owner)
		}
	}
	if e.events.generation > 1 {
		e.outbox.uncommittedSendsUntil = now.Add(e.limits.Retention.Duration)
	}
	messages := e.outbox.listMessages(func(stored *outgoing) bool { return stored.sender.home.Phase == record.PhaseActive })
	e.outbox.restoreSendBudgets(now, e.accounts.all, messages)
	e.resumeMessages(now, messages)
	e.restoreFailureAges(now)
	e.reportDataLoss(now)
	e.reserveDueRoom()
	e.backfillCredentials(now)
	e.compactor.checkCompaction(now)
	return nil
}

// replayer rebuilds state from stored or imported records.
type replayer struct {
	*environment
	accounts   *accountTable
	inbox      *inbox
	outbox     *outbox
	scheduler  *scheduler
	compactor  *compactor
	settings   *settings
	hosting    *hosting
	quarantine *quarantine
	stored     historyReader

	next         store.Position
	replayedAt   clock.Instant // 0 before the first call of ReplayRecords
	tickCount    int
	failureTicks map[*outgoing]int // the tickCount at each replayed failure, until Recover
}

// ReplayRecords does the work of Recover for at most maxCount records, so that a large log need not
// block the driver. It reports whether the whole log has been replayed.
func (r *replayer) ReplayRecords(now clock.Instant, maxCount int) (isComplete bool, err error) {
	if r.isRecovered() {
		return true, nil
	}
	var replayed record.Record
	start, end := r.log.Start(), r.log.End()
	if r.replayedAt == 0 {
		r.next, r.replayedAt = start, now.Add(tickInterval) // the first tick after a record proves no age
	}
	for ; r.next < end && maxCount > 0; maxCount-- {
		position := r.next
		r.compactor.offerMark(start, position)
		data, next, err := r.log.Read(position, r.buffers.read)
		if err == nil {
			err = replayed.Decode(data)
		}
		if err != nil {
			return false, fmt.Errorf("replay log position %d: %w", position, err)
		}
		r.applyRecord(r.replayedAt, &replayed, position, len(data))
		r.buffers.read, r.next = data, next
	}
	return r.next >= end, nil
}

// applyRecord applies a record that is being replayed or imported. It leaves outgoing messages
// outside conversations, for resumeMessages, and does not charge events to the quotas.
func (r *replayer) applyRecord(now clock.Instant, applied *record.Record, position store.Position, size int) {
	switch applied.Kind {
	case record.KindGaps:
		if applied.Account != (identity.AccountID{}) {
			r.applySetting(r.accounts.getOrCreate(applied.Account), applied, position)
			return
		}
		r.inbox.pairs.Gaps.ApplyUpdate(applied.Gaps)
		r.inbox.notifiedGeneration = max(r.inbox.notifiedGeneration, applied.NotifiedGeneration)
		r.accounts.raiseVoidGeneration(applied.VoidGeneration)
	case record.KindShard:
		r.compactor.shards.setEntry(applied.ShardIndex, applied.ShardMembership)
	case record.KindClock: // obsolete
	case record.KindKeyBinding:
		r.outbox.applyKeyBinding(r.accounts.getOrCreate(applied.Account), applied.KeyBinding)
	case record.KindTick:
		r.applyTick(now)
	case record.KindHistory, record.KindAgedHistory:
		r.outbox.history.AddRecord(now, applied.HistoryAge, r.stored.listEntries(applied), position)
	case record.KindPair, record.KindAgedPair:
		pair := r.inbox.restorePair(now, r.accounts.getOrCreate(applied.Account), applied.Peer, position)
		r.inbox.pairs.Merge(now, pair, &applied.Pair)
		if applied.Kind == record.KindAgedPair {
			r.inbox.pairs.RestoreAge(now, pair, applied.PairAge)
		}
	case record.KindReleased:
		pair := r.inbox.restorePair(now, r.accounts.getOrCreate(applied.Account), applied.Peer, position)
		r.inbox.pairs.RestoreReleased(now, pair, applied.Released.Offset, applied.Released.Released)
	case record.KindRewoundPair:
		r.inbox.pairs.Rewind(now, r.inbox.restorePair(now, r.accounts.getOrCreate(applied.Account), applied.Peer, position), &applied.Pair)
	case record.KindEvent:
		r.applyEvent(now, r.accounts.getOrCreate(applied.Account), &applied.Event, position, size)
	case record.KindPurge:
		r.hosting.purgeAccount(r.accounts.getOrCreate(applied.Account))
	default:
		r.applySetting(r.accounts.getOrCreate(applied.Account), applied, position)
	}
}

func (r *replayer) applySetting(owner *account, setting *record.Record, position store.Position) {
	state := owner.getState()
	state.settingsPosition = min(state.settingsPosition, position)
	switch setting.Kind {
	case record.KindToken:
		r.settings.setToken(owner, setting.Token)
		state.mailbox.Freed.RaiseTo(setting.Freed)
	case record.KindDevice:
		state.setDevice(*setting.Device)
	case record.KindPolicy:
		state.setPolicy(setting.Policy)
	case record.KindBlock:
		r.settings.applyBlock(owner, setting)
	case record.KindHome:
		r.accounts.restoreHome(owner, setting)
		state.mailbox.Freed.RaiseTo(setting.Freed)
		if setting.Home.Phase == record.PhaseDiscarded { // a crash may have cut off the record of KindPurge
			r.hosting.purgeAccount(owner)
		}
	case record.KindGaps:
		state.gaps.ApplyUpdate(setting.Gaps)
		r.inbox.mayHaveOpenAccountGaps = r.inbox.mayHaveOpenAccountGaps || setting.Gaps.IsOpen
	case record.KindMoveState:
		state.moveState = setting.MoveState
	case record.KindStranded:
		r.hosting.stranded.applyStranded(owner, setting.Stranded)
	case record.KindQuarantine:
		r.quarantine.setEntry(owner, setting.Quarantine)
	case record.KindForwardingKey:
		state.getStranded().addKey(setting.ForwardingKey)
	case record.KindAbsorbed:
		for _, stamp := range setting.Absorbed {
			state.markAbsorbed(stamp)
		}
	}
}

func (r *replayer) applyEvent(now clock.Instant, owner *account, event *record.Event, position store.Position, size int) {
	state, entry := owner.getState(), newMailboxEntry(event, position, size, 0)
	var pair *dedup.Pair
	if event.Type == record.TypeMessage {
		pair = r.inbox.restorePair(now, owner, event.Peer, position)
		entry.Pair = pair.Slot
	}
	if event.Roles&record.RoleMailbox != 0 {
		state.mailbox.Add(entry)
	}
	switch {
	case event.Roles&record.RoleExpired != 0:
		if expired := r.outbox.findMessage(owner, event.ID); expired != nil && !expired.isPending() && expired.Sequence == event.Sequence {
			delete(r.failureTicks, expired)
			r.outbox.forgetMessage(expired)
		}
	case event.Roles&record.RoleState == 0:
	case event.Type == record.TypeMessage:
		r.inbox.pairs.Merge(now, pair, describeAcceptance(event, dedup.NewAccepted(&event.Descriptor)))
	case event.Type == record.TypeSent:
		r.outbox.recordReplacedSend(owner, event)
		stored := r.outbox.createMessage(owner, event, entry)
		r.outbox.retainMessage(stored)
		r.noteFailureTick(stored)
		stored.storedTimers = storedTimers{r.boot.ConvertToInstant(event.BootExpiry), event.RemainingTime, r.tickCount}
		if r.isRecovered() { // an import
			r.restoreTimers(now, stored, 0)
		}
	default:
		r.applyOutcome(now, owner, event, position)
	}
}

// applyOutcome replays the outcome of a message. If the message's record was trimmed, then it was
// delivered or forgotten, or a later copy of the record includes this outcome.
func (r *replayer) applyOutcome(now clock.Instant, sender *account, event *record.Event, position store.Position) {
	resolved := r.outbox.findMessage(sender, event.ID)
	if event.Type == record.TypeDelivered || event.Outcome == record.OutcomeYes {
		entry := history.Entry{ID: event.ID, Epoch: event.Epoch, Deadline: event.GetAnnouncedDeadline(), Account: sender.index, Attempts: event.Attempts}
		r.outbox.history.Add(now, entry, position)
		if resolved != nil {
			r.outbox.forgetMessage(resolved)
		}
		return
	}
	if resolved == nil || resolved.Sequence != event.Sequence {
		return
	}
	if event.Outcome == record.OutcomePending { // an obsolete conversion of its expiry
		return
	}
	resolved.reason = cmp.Or(event.Reason, resolved.reason)
	if event.Roles&record.RoleOverdue == 0 {
		r.outbox.setOutcome(resolved, event.Outcome)
		r.noteFailureTick(resolved)
	} else if resolved.isPending() && !resolved.isOverdue {
		resolved.isOverdue = true
		r.outbox.overdueCount++
	}
}

// resumeMessages hands stored messages, which are ordered by sender and sequence, to their conversations.
func (r *replayer) resumeMessages(now clock.Instant, messages []*outgoing) {
	// A sender's notices must be due in order, whatever its calendar clock did between the sends.
	var later *outgoing
	for _, stored := range slices.Backward(messages) {
		if stored.isPending() && !stored.isOverdue {
			if later != nil && later.sender == stored.sender {
				stored.expiresAt = min(stored.expiresAt, later.expiresAt)
			}
			later = stored
		}
	}
	for _, stored := range messages {
		if stored.isPending() {
			r.scheduler.enqueueMessage(now, r.scheduler.openConversation(stored.sender, stored.recipient), stored, arrivalRestored)
		} else {
			r.outbox.trackFailure(now, stored)
		}
	}
}
