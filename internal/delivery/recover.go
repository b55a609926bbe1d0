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
	if e.events.generation = e.log.Generation(); e.events.generation == 0 || e.events.generation > protocol.MaxGeneration {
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
	e.recoveredAt, e.events.tickedAt, e.replies.committed = now, now, e.log.Committed()
	e.applyListings(now)
	for _, owner := range e.accounts.all {
		if owner.state != nil {
			e.revealStoredEvents(owner)
			e.events.wakeUps.noteStoredEvents(now, owner)
		}
	}
	if e.events.generation > 1 {
		e.outbox.uncommittedSendsUntil = now.Add(e.limits.Retention.Duration)
	}
	e.resumeMessages(now, e.outbox.listMessages(func(stored *outgoing) bool { return stored.sender.home.Phase == record.PhaseActive }))
	e.reportDataLoss(now)
	e.checkCompaction(now)
	return nil
}

// replayProgress is the state of a replay between calls of ReplayRecords.
type replayProgress struct {
	next       store.Position
	replayedAt clock.Instant // 0 before the first call
}

// ReplayRecords does the work of Recover for at most maxCount records, so that a large log need not
// block the driver. It reports whether the whole log has been replayed.
func (e *Engine) ReplayRecords(now clock.Instant, maxCount int) (isComplete bool, err error) {
	if e.isRecovered() {
		return true, nil
	}
	var replayed record.Record
	start, end := e.log.Start(), e.log.End()
	if e.replay.replayedAt == 0 {
		e.replay = replayProgress{start, now.Add(tickInterval)} // the first tick after a record proves no age
	}
	for ; e.replay.next < end && maxCount > 0; maxCount-- {
		position := e.replay.next
		e.offerMark(start, position)
		data, next, err := e.log.Read(position, e.buffers.read)
		if err == nil {
			err = replayed.Decode(data)
		}
		if err != nil {
			return false, fmt.Errorf("replay log position %d: %w", position, err)
		}
		e.applyRecord(e.replay.replayedAt, &replayed, position, len(data))
		e.buffers.read, e.replay.next = data, next
	}
	return e.replay.next >= end, nil
}

// revealStoredEvents makes the events of earlier incarnations visible.
func (e *Engine) revealStoredEvents(owner *account) {
	owner.state.mailbox.Visible.Events = protocol.Sequence{Incarnation: e.events.getIncarnation(owner)}
}

// applyRecord applies a record that is being replayed or imported. It leaves outgoing messages
// outside conversations, for resumeMessages, and does not charge events to the quotas.
func (e *Engine) applyRecord(now clock.Instant, applied *record.Record, position store.Position, size int) {
	switch applied.Kind {
	case record.KindGaps:
		if applied.Account != (identity.AccountID{}) {
			e.applySetting(e.accounts.getOrCreate(applied.Account), applied, position)
			return
		}
		e.inbox.pairs.Gaps.Merge(applied.Gaps)
		e.notifiedGeneration = max(e.notifiedGeneration, applied.NotifiedGeneration)
	case record.KindTick:
		e.applyTick(now)
	case record.KindHistory:
		for _, entry := range applied.History {
			entry.Account = e.accounts.getOrCreate(entry.Sender).index
			e.outbox.history.Add(now, entry.Entry, position)
		}
	case record.KindPair, record.KindAgedPair:
		pair := e.restorePair(now, e.accounts.getOrCreate(applied.Account), applied.Peer, position)
		if e.inbox.pairs.Merge(now, pair, &applied.Pair); applied.Kind == record.KindAgedPair {
			e.inbox.pairs.RestoreAge(now, pair, applied.PairAge)
		}
	case record.KindEvent:
		e.applyEvent(now, e.accounts.getOrCreate(applied.Account), &applied.Event, position, size)
	case record.KindPurge:
		e.purgeAccount(e.accounts.getOrCreate(applied.Account))
	default:
		e.applySetting(e.accounts.getOrCreate(applied.Account), applied, position)
	}
}

// restorePair returns a pair regardless of Limits.Pairs, because stored data is never dropped.
func (e *Engine) restorePair(now clock.Instant, recipient *account, sender identity.AccountID, position store.Position) *dedup.Pair {
	key := dedup.Key{Sender: sender, Recipient: recipient.index}
	if pair := e.inbox.pairs.FindPair(now, key); pair != nil {
		return pair
	}
	return e.inbox.pairs.CreatePair(now, key, position)
}

func (e *Engine) applySetting(owner *account, setting *record.Record, position store.Position) {
	state := owner.getState()
	state.settingsPosition = min(state.settingsPosition, position)
	switch setting.Kind {
	case record.KindToken:
		e.setToken(owner, setting.Token)
		state.mailbox.Freed.RaiseTo(setting.Freed)
	case record.KindDevice:
		state.setDevice(*setting.Device)
	case record.KindPolicy:
		state.setPolicy(setting.Policy)
	case record.KindBlock:
		e.setBlocked(owner, setting.Peer, setting.Blocked)
	case record.KindHome:
		e.accounts.restoreHome(owner, setting)
		state.mailbox.Freed.RaiseTo(setting.Freed)
		if setting.Home.Phase == record.PhaseDiscarded { // a crash may have cut off the record of KindPurge
			e.purgeAccount(owner)
		}
	case record.KindGaps:
		state.gaps.Merge(setting.Gaps)
	case record.KindAbsorbed:
		for _, stamp := range setting.Absorbed {
			state.markAbsorbed(stamp)
		}
	}
}

func (e *Engine) applyEvent(now clock.Instant, owner *account, event *record.Event, position store.Position, size int) {
	state, entry := owner.getState(), newMailboxEntry(event, position, size, 0)
	var pair *dedup.Pair
	if event.Type == record.TypeMessage {
		pair = e.restorePair(now, owner, event.Peer, position)
		entry.Pair = pair.Slot
	}
	if event.Roles&record.RoleMailbox != 0 {
		state.mailbox.Add(entry)
	}
	switch {
	case event.Roles&record.RoleState == 0:
	case event.Type == record.TypeMessage:
		e.inbox.pairs.Merge(now, pair, describeAcceptance(event))
	case event.Type == record.TypeSent:
		e.outbox.retainMessage(e.outbox.createMessage(owner, event, entry))
	default:
		e.applyOutcome(now, owner, event, position)
	}
}

// applyOutcome replays the outcome of a message. If the message's record was trimmed, then it was
// delivered or forgotten, or a later copy of the record includes this outcome.
func (e *Engine) applyOutcome(now clock.Instant, sender *account, event *record.Event, position store.Position) {
	resolved := e.outbox.findMessage(sender, event.ID)
	if event.Type == record.TypeDelivered || event.Outcome == record.OutcomeYes {
		entry := history.Entry{ID: event.ID, Epoch: event.Epoch, Deadline: event.Deadline, Account: sender.index, Attempts: event.Attempts}
		if e.outbox.history.Add(now, entry, position); resolved != nil {
			e.outbox.forgetMessage(resolved)
		}
	} else if resolved != nil && resolved.Sequence == event.Sequence && event.Outcome != record.OutcomePending {
		e.outbox.setOutcome(resolved, event.Outcome)
		resolved.reason = cmp.Or(event.Reason, resolved.reason)
	}
}

// resumeMessages hands stored messages, which are ordered by sender and sequence, to their conversations.
func (e *Engine) resumeMessages(now clock.Instant, messages []*outgoing) {
	// A sender's messages must expire in order, whatever its clock did between them.
	var later *outgoing
	for _, stored := range slices.Backward(messages) {
		if stored.isPending() {
			e.restoreExpiry(now, stored)
			if later != nil && later.sender == stored.sender {
				stored.expiresAt = min(stored.expiresAt, later.expiresAt)
			}
			later = stored
		}
	}
	for _, stored := range messages {
		if stored.isPending() {
			e.scheduler.enqueueMessage(now, e.scheduler.openConversation(stored.sender, stored.recipient), stored, arrivalRestored)
		} else {
			e.outbox.trackFailure(now, stored)
		}
	}
}
