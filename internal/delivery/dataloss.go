package delivery

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// reportDataLoss tells every account, once, that the operator started the relay without records
// that it had committed. It also raises the horizon to the present: the lost records may have held
// any older message, so none can be accepted again or be said not to have arrived.
func (e *Engine) reportDataLoss(now clock.Instant) {
	if !e.isRecovered() || e.epochs.active == nil || e.log.DataLossGeneration() <= e.notifiedGeneration {
		return
	}
	for _, owner := range e.accounts.all {
		if owner.isServed() {
			event := record.Event{Roles: record.RoleMailbox, Type: record.TypeDataLoss, Stamp: e.allocateSequence(owner)}
			e.appendEvent(now, owner, &event, 0, nil)
		}
	}
	e.notifiedGeneration = e.log.DataLossGeneration()
	e.inbox.pairs.Horizon.RaiseTo(protocol.Timestamp{Epoch: e.epochs.active.Number, UnixMicro: e.wall(now).UnixMicro()})
	e.appendRecord(now, e.newHorizonRecord(), true)
	e.logger.Warn("notified the hosted accounts of a data loss", "generation", e.notifiedGeneration)
}

// HandleLateRecord takes the next record of a lost log tail that has turned up after a data loss.
// A received message is added to the end of the mailbox. A sent one fails with an unknown outcome
// and is then settled. Repeating records is harmless.
func (e *Engine) HandleLateRecord(now clock.Instant, data []byte) {
	var late record.Record
	if err := cmp.Or(e.Recover(now), late.Decode(data)); err != nil {
		e.logger.Error("cannot use a record of a late log tail", "error", err)
		return
	}
	// Compacted copies and retries have one role, and their originals are older records.
	event := &late.Event
	if late.Kind != record.KindEvent || !event.HasContent() || event.Roles&record.RoleMailbox == 0 && event.Outcome != record.OutcomePending {
		return
	}
	owner := e.accounts.getOrCreate(late.Account)
	if owner.home.Phase != record.PhaseActive {
		e.logger.Error("a late log tail holds a message of an account that has moved away", "account", owner.id, "message", event.ID)
		return
	}
	if owner.getState().holdsEvent(event.Stamp) || !owner.state.markAbsorbed(event.Stamp) {
		return
	}
	if event.Type == record.TypeMessage {
		e.absorbReceived(now, owner, event)
	} else {
		e.absorbSent(now, owner, event)
	}
	e.appendSetting(now, owner, newHomeRecord(owner))
}

func (s *accountState) holdsEvent(stamp protocol.Sequence) bool {
	stamp.Counter--
	following := s.mailbox.GetEntriesAfter(stamp)
	stamp.Counter++
	return len(following) > 0 && following[0].Stamp == stamp
}

// markAbsorbed reports whether stamp is the highest so far of its incarnation, and records it if so.
func (s *accountState) markAbsorbed(stamp protocol.Sequence) bool {
	index := slices.IndexFunc(s.absorbed, func(highest protocol.Sequence) bool { return highest.Incarnation == stamp.Incarnation })
	if index < 0 {
		s.absorbed = append(s.absorbed, stamp)
		return true
	}
	isNew := s.absorbed[index].Less(stamp)
	s.absorbed[index].RaiseTo(stamp)
	return isNew
}

func (e *Engine) absorbReceived(now clock.Instant, recipient *account, event *record.Event) {
	pair := e.restorePair(now, recipient, event.Peer, e.log.End())
	if e.inbox.pairs.Classify(pair, &event.Descriptor) != protocol.VerdictDelivered {
		e.acceptMessage(now, recipient, pair, event)
		e.counters.lateRecords.Increment()
	}
}

func (e *Engine) absorbSent(now clock.Instant, sender *account, event *record.Event) {
	if _, found := e.outbox.findSaved(sender, event.ID); found {
		return
	}
	event.Roles, event.Outcome, event.Reason = record.RoleState, record.OutcomeUnknown, record.ReasonDataLoss
	failed := newOutgoing(sender, event, e.appendEvent(now, sender, event, 0, nil))
	e.retainMessage(failed)
	e.reportFailure(now, e.openConversation(sender, event.Peer), failed)
	e.counters.lateRecords.Increment()
}
