package delivery

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// reportDataLoss tells every account, once, that the relay started without records that it may have
// committed. The lost records may have held a message of any epoch so far, so from then on none of
// those is said not to have arrived. They are still accepted, because most of them never did.
func (e *Engine) reportDataLoss(now clock.Instant) {
	if !e.isRecovered() || e.epochs.active == nil || e.log.DataLossGeneration() <= e.notifiedGeneration {
		return
	}
	for _, owner := range e.accounts.all {
		if owner.isServed() {
			e.markSurvivors(now, owner)
			event := record.Event{Roles: record.RoleMailbox, Type: record.TypeDataLoss, Stamp: e.events.allocateSequence(owner)}
			e.events.appendEvent(now, owner, &event, 0, nil)
		}
	}
	e.notifiedGeneration = e.log.DataLossGeneration()
	e.inbox.pairs.Gaps.Merge(dedup.Gaps{CompleteFrom: e.epochs.active.Number + 1})
	e.events.appendRecord(now, e.newGapsRecord(), true)
	e.logger.Warn("notified the hosted accounts of a data loss", "generation", e.notifiedGeneration)
}

// markSurvivors keeps a late tail from adding the messages that are still in the mailbox: the tail
// can hold copies of them, and turn up after they were acknowledged.
func (e *Engine) markSurvivors(now clock.Instant, owner *account) {
	var stamps []protocol.Sequence
	for _, entry := range owner.getState().mailbox.Entries() {
		if entry.Pair != 0 && owner.state.markAbsorbed(entry.Stamp) {
			stamps = append(stamps, entry.Stamp)
		}
	}
	for chunk := range slices.Chunk(stamps, record.MaxAccepted) {
		e.events.appendSetting(now, owner, &record.Record{Kind: record.KindAbsorbed, Absorbed: chunk}, true)
	}
}

// PreviewLateRecord must see a whole late tail before HandleLateRecord does, because a message's
// acknowledgement follows it. An acknowledgement counts only within its incarnation: an earlier
// one may belong to the tail of another loss, which the client never saw.
func (e *Engine) PreviewLateRecord(data []byte) {
	var late record.Record
	if late.Decode(data) != nil || late.Freed.IsZero() {
		return // HandleLateRecord reports the error
	}
	state := e.accounts.getOrCreate(late.Account).getState()
	if state.lateFreed == nil {
		state.lateFreed = map[protocol.Incarnation]uint64{}
	}
	state.lateFreed[late.Freed.Incarnation] = max(state.lateFreed[late.Freed.Incarnation], late.Freed.Counter)
}

// HandleLateRecord takes the next record of a lost log tail that has turned up after a data loss.
// An unacknowledged message is added to the end of the mailbox. A sent one fails as unknown
// and is then settled. A token's revocation takes effect. Repeating records is harmless.
func (e *Engine) HandleLateRecord(now clock.Instant, data []byte) {
	var late record.Record
	if err := cmp.Or(e.Recover(now), late.Decode(data)); err != nil {
		e.logger.Error("cannot use a record of a late log tail", "error", err)
		return
	}
	e.reportDataLoss(now)
	switch token := late.Token; {
	case late.Kind == record.KindEvent:
		e.absorbEvent(now, e.accounts.getOrCreate(late.Account), &late.Event)
	case late.Kind == record.KindToken && (token.Status == record.TokenRevoked || token == record.Token{Hash: token.Hash}):
		e.RevokeToken(now, late.Account, token.Hash, func(error) {}) // fails only if it is not valid anyway
	}
}

func (e *Engine) absorbEvent(now clock.Instant, owner *account, event *record.Event) {
	state, stamp := owner.getState(), event.Stamp
	isPendingSend := event.Type == record.TypeSent && event.Roles&record.RoleState != 0 && event.Outcome == record.OutcomePending
	switch {
	case event.Type == record.TypeDelivered:
		if failed := e.outbox.findMessage(owner, event.ID); failed != nil && failed.conversation != nil {
			e.outbox.settleMessage(now, failed.conversation, &protocol.Answer{ID: event.ID, Sequence: failed.Sequence, Verdict: protocol.VerdictDelivered})
		}
	case event.Type != record.TypeMessage && !isPendingSend:
	case owner.home.Phase != record.PhaseActive:
		e.logger.Error("a late log tail holds a message of an account that has moved away", "account", owner.id, "message", event.ID)
	case !state.holdsEvent(stamp) && state.markAbsorbed(stamp):
		if isPendingSend {
			e.absorbSent(now, owner, event)
		} else {
			e.absorbReceived(now, owner, event)
		}
		e.events.appendSetting(now, owner, &record.Record{Kind: record.KindAbsorbed, Absorbed: []protocol.Sequence{stamp}}, true)
	}
}

func (s *accountState) holdsEvent(stamp protocol.Sequence) bool {
	stamp.Counter--
	following := s.mailbox.GetEntriesAfter(stamp)
	stamp.Counter++
	return len(following) > 0 && following[0].Stamp == stamp
}

// markAbsorbed records stamp, and reports whether it is new.
func (s *accountState) markAbsorbed(stamp protocol.Sequence) bool {
	index, found := slices.BinarySearchFunc(s.absorbed, stamp, protocol.Sequence.Compare)
	if !found {
		s.absorbed = slices.Insert(s.absorbed, index, stamp)
	}
	return !found
}

func (e *Engine) absorbReceived(now clock.Instant, recipient *account, event *record.Event) {
	pair := e.restorePair(now, recipient, event.Peer, e.log.End())
	switch {
	case pair.Classify(&event.Descriptor, protocol.Timestamp{}) == protocol.VerdictDelivered:
	case event.Stamp.Counter <= recipient.state.lateFreed[event.Stamp.Incarnation]:
		e.changePair(now, pair, &event.Descriptor, *describeAcceptance(event))
	default:
		event.Roles, event.LostStamp = record.RoleLate, event.Stamp
		e.acceptMessage(now, recipient, pair, event)
		e.counters.lateRecords.Increment()
	}
}

func (e *Engine) absorbSent(now clock.Instant, sender *account, event *record.Event) {
	if _, found := e.outbox.findSaved(sender, event.ID); found {
		return
	}
	event.Roles, event.Outcome, event.Reason = record.RoleState, record.OutcomeUnknown, record.ReasonDataLoss
	failed := e.outbox.createMessage(sender, event, e.events.appendEvent(now, sender, event, 0, nil))
	e.outbox.retainMessage(failed)
	e.outbox.reportFailure(now, e.scheduler.openConversation(sender, event.Peer), failed)
	e.counters.lateRecords.Increment()
}
