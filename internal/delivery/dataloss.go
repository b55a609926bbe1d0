package delivery

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// lossHandler reports a loss of committed records, and absorbs those that turn up later.
type lossHandler struct {
	*environment
	accounts  *accountTable
	events    *eventLog
	inbox     *inbox
	outbox    *outbox
	scheduler *scheduler
	receiver  *receiver

	latePhases map[identity.AccountID]record.Phase // the last of each account in the late tails
}

// reportDataLoss tells every account, once, that the relay started without records that it may have
// committed. The lost records may have held a message of any epoch so far, so from then on none of
// those is said not to have arrived. They are still accepted, because most of them never did.
func (l *lossHandler) reportDataLoss(now clock.Instant) {
	if !l.isRecovered() || l.epochs.active == nil || l.log.DataLossGeneration() <= l.inbox.notifiedGeneration {
		return
	}
	for _, owner := range l.accounts.all {
		if owner.isServed() {
			l.markSurvivors(now, owner)
			event := record.Event{Roles: record.RoleMailbox, Type: record.TypeDataLoss, Stamp: l.events.allocateSequence(owner)}
			l.events.appendEvent(now, owner, &event, 0, nil)
		}
	}
	l.inbox.notifiedGeneration = l.log.DataLossGeneration()
	l.inbox.pairs.Gaps.Merge(dedup.Gaps{CompleteFrom: l.epochs.active.Number + 1})
	l.events.appendRecord(now, l.inbox.newGapsRecord(), true)
	l.logger.Warn("notified the hosted accounts of a data loss", "generation", l.inbox.notifiedGeneration)
}

// markSurvivors keeps a late tail from adding the messages that are still in the mailbox: the tail
// can hold copies of them, and turn up after they were acknowledged.
func (l *lossHandler) markSurvivors(now clock.Instant, owner *account) {
	var stamps []protocol.Sequence
	for _, entry := range owner.getState().mailbox.Entries() {
		if entry.Pair != 0 && owner.state.markAbsorbed(entry.Stamp) {
			stamps = append(stamps, entry.Stamp)
		}
	}
	for chunk := range slices.Chunk(stamps, record.MaxAccepted) {
		l.events.appendSetting(now, owner, &record.Record{Kind: record.KindAbsorbed, Absorbed: chunk}, true)
	}
}

// PreviewLateRecord must see a whole late tail before HandleLateRecord does, because a message's
// acknowledgement follows it. An acknowledgement counts only within its incarnation: an earlier
// one may belong to the tail of another loss, which the client never saw.
func (l *lossHandler) PreviewLateRecord(data []byte) {
	var late record.Record
	if late.Decode(data) != nil {
		return // HandleLateRecord reports the error
	}
	if late.Kind == record.KindHome {
		if l.latePhases == nil {
			l.latePhases = map[identity.AccountID]record.Phase{}
		}
		l.latePhases[late.Account] = late.Home.Phase
	}
	if late.Freed.IsZero() {
		return
	}
	state := l.accounts.getOrCreate(late.Account).getState()
	if state.lateFreed == nil {
		state.lateFreed = map[protocol.Incarnation]uint64{}
	}
	state.lateFreed[late.Freed.Incarnation] = max(state.lateFreed[late.Freed.Incarnation], late.Freed.Counter)
}

// HandleLateRecord takes the next record of a lost log tail that has turned up after a data loss.
// An unacknowledged message is added to the end of the mailbox. A sent one fails as unknown
// and is then settled. A token's revocation takes effect, and lost keys and shards return. Repeating records is harmless.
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
	case late.Kind == record.KindHome && late.Credentials != nil && late.Home.Phase == record.PhaseActive && e.latePhases[late.Account] == record.PhaseActive:
		e.absorbCredentials(now, &late)
	case late.Kind == record.KindShard && len(e.compactor.shards[late.ShardIndex]) == 0:
		e.RegisterShard(now, late.ShardIndex, late.ShardMembership)
	case late.Kind == record.KindToken && (token.Status == record.TokenRevoked || token == record.Token{Hash: token.Hash}):
		e.RevokeToken(now, late.Account, token.Hash, func(error) {}) // fails only if it is not valid anyway
	}
}

// absorbCredentials merges a late record of KindHome as it would a newer backup of the keys directory.
func (h *hosting) absorbCredentials(now clock.Instant, late *record.Record) {
	owner, isChanged := h.accounts.getOrCreate(late.Account), false
	for _, key := range late.Credentials.Keys {
		listed := identity.Account{ID: late.Account, Key: key, Lineage: late.Home.Lineage, MoveCounter: late.Home.MoveCounter}
		isChanged = h.accounts.mergeListing(owner, listing{listed, late.Credentials.InitialTokens}) || isChanged
	}
	if isChanged {
		h.logCredentials(now, owner)
		h.outdated = append(h.outdated, owner.id)
	}
}

func (l *lossHandler) absorbEvent(now clock.Instant, owner *account, event *record.Event) {
	state, stamp := owner.getState(), event.Stamp
	isPendingSend := event.Type == record.TypeSent && event.Roles&record.RoleState != 0 && event.Outcome == record.OutcomePending
	switch {
	case event.Type == record.TypeDelivered:
		if failed := l.outbox.findMessage(owner, event.ID); failed != nil && failed.conversation != nil {
			l.outbox.settleMessage(now, failed.conversation, &protocol.Answer{ID: event.ID, Sequence: failed.Sequence, Verdict: protocol.VerdictDelivered})
		}
	case event.Type != record.TypeMessage && !isPendingSend:
	case owner.home.Phase != record.PhaseActive:
		l.logger.Error("a late log tail holds a message of an account that has moved away", "account", owner.id, "message", event.ID)
	case !state.holdsEvent(stamp) && state.markAbsorbed(stamp):
		if isPendingSend {
			l.absorbSent(now, owner, event)
		} else {
			l.absorbReceived(now, owner, event)
		}
		l.events.appendSetting(now, owner, &record.Record{Kind: record.KindAbsorbed, Absorbed: []protocol.Sequence{stamp}}, true)
	}
}

func (s *accountState) holdsEvent(stamp protocol.Sequence) bool {
	following := s.mailbox.GetEntriesAfter(protocol.Sequence{Incarnation: stamp.Incarnation, Counter: stamp.Counter - 1})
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

func (l *lossHandler) absorbReceived(now clock.Instant, recipient *account, event *record.Event) {
	pair := l.inbox.restorePair(now, recipient, event.Peer, l.log.End())
	switch {
	case pair.Classify(&event.Descriptor, protocol.Timestamp{}) == protocol.VerdictDelivered:
	case event.Stamp.Counter <= recipient.state.lateFreed[event.Stamp.Incarnation]:
		l.receiver.changePair(now, pair, &event.Descriptor, *describeAcceptance(event))
	default:
		event.Roles, event.LostStamp = record.RoleLate, event.Stamp
		l.receiver.acceptMessage(now, recipient, pair, event)
		l.counters.lateRecords.Increment()
	}
}

func (l *lossHandler) absorbSent(now clock.Instant, sender *account, event *record.Event) {
	if _, found, _ := l.outbox.findSaved(sender, event.ID); found { // after a read error, a second notice is harmless
		return
	}
	event.Roles, event.Outcome, event.Reason = record.RoleState, record.OutcomeUnknown, record.ReasonDataLoss
	failed := l.outbox.createMessage(sender, event, l.events.appendEvent(now, sender, event, 0, nil))
	l.outbox.retainMessage(failed)
	l.outbox.reportFailure(now, l.scheduler.openConversation(sender, event.Peer), failed)
	l.counters.lateRecords.Increment()
}
