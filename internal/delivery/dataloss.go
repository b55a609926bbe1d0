package delivery

import (
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/salvage"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Salvager reports a loss of committed records, merges those that turn up later, and lets the operator decide on the
// quarantined rest.
type Salvager struct {
	*environment
	events    *eventLog
	outbox    *outbox
	scheduler *scheduler
	receiver  *receive.Receiver
	accounts  *AccountManager
	mover     *Mover
	*quarantine

	summaries map[identity.AccountID]*salvage.Summary
}

// reportDataLoss tells every account, once, that the relay started without records that it may have
// committed. The lost records may have held a message of any epoch so far, so from then on none of
// those is said not to have arrived. They are still accepted, because most of them never did.
func (l *Salvager) reportDataLoss(now clock.Instant) {
	l.voidAllTokens(now)
	if !l.isPromoted() || l.epochs.active == nil || l.log.DataLossGeneration() <= l.state.NotifiedGeneration() {
		return
	}
	for owner := range l.allAccounts {
		if owner.isServed() || owner.LacksKeys() || owner.Home().HasDestination() {
			l.notifyAccount(now, owner)
		}
	}
	reported := l.state.NewGapsRecord()
	reported.NotifiedGeneration = l.log.DataLossGeneration()
	reported.Gaps.Merge(dedup.Gaps{CompleteFrom: l.epochs.active.Number + 1, IsOpen: true})
	l.events.appendRecord(now, reported, true)
	l.logger.Warn("notified the hosted accounts of a data loss", "generation", l.state.NotifiedGeneration())
	l.closeGaps(now)
}

func (l *Salvager) canCloseGaps() bool {
	return (l.state.Pairs().Gaps.IsOpen || l.state.CountSubset(state.SubsetOpenGaps) > 0) && l.isPromoted() && l.epochs.active != nil && !l.epochs.MayBeOutdated()
}

// closeGaps ends the open gaps once the relay has caught up: a restored one starts in an earlier epoch than its lost
// records. A published epoch counts before its activation here, because a sender can activate it first.
func (l *Salvager) closeGaps(now clock.Instant) {
	if !l.canCloseGaps() {
		return
	}
	closed := dedup.Gaps{CompleteFrom: max(l.epochs.active.Number, l.epochs.GetNewestNumber()) + 1}
	if l.state.Pairs().Gaps.IsOpen {
		relayGaps := l.state.NewGapsRecord()
		relayGaps.Gaps.ApplyUpdate(closed)
		l.events.appendRecord(now, relayGaps, true)
	}
	for _, owner := range l.listAccounts(state.SubsetOpenGaps) {
		gaps := owner.Gaps()
		gaps.ApplyUpdate(closed)
		l.events.appendSetting(now, owner, &record.Record{Kind: record.KindGaps, Gaps: gaps}, true)
	}
}

// notifyAccount gives owner the data_loss event of the latest loss, unless it has that.
func (l *Salvager) notifyAccount(now clock.Instant, owner *account) {
	notified := owner.MoveState()
	if notified.NotifiedGeneration >= l.log.DataLossGeneration() {
		return
	}
	l.markSurvivors(now, owner)
	l.mover.withdrawDenials(now, owner)
	notified.NotifiedGeneration, notified.Loss = l.log.DataLossGeneration(), record.Loss{Stamp: l.appendLossEvent(now, owner)}
	l.accounts.setMoveState(now, owner, notified)
}

func (l *Salvager) appendLossEvent(now clock.Instant, owner *account) protocol.Sequence {
	l.outbox.recordLostKeys(now, owner)
	event := record.Event{Roles: record.RoleMailbox, Type: record.TypeDataLoss, Stamp: l.events.allocateSequence(owner)}
	l.events.appendEvent(now, owner, &event, nil)
	return event.Stamp
}

// markSurvivors keeps a late tail from adding the messages that are still in the mailbox: the tail
// can hold copies of them, and turn up after they were acknowledged.
func (l *Salvager) markSurvivors(now clock.Instant, owner *account) {
	var stamps []protocol.Sequence
	for _, entry := range owner.Entries() {
		if entry.Pair != 0 && !owner.IsMerged(entry.Stamp) {
			stamps = append(stamps, entry.Stamp)
		}
	}
	for chunk := range slices.Chunk(stamps, record.MaxAccepted) {
		l.events.appendSetting(now, owner, &record.Record{Kind: record.KindMergedStamps, MergedStamps: chunk}, true)
	}
}

// isMergeable reports whether event is a received message, a pending send, a receipt or a cancellation.
func isMergeable(event *record.Event) bool {
	isPendingSend := event.Type == record.TypeSent && event.Roles&record.RoleState != 0 && event.Outcome == record.OutcomePending
	return isPendingSend || event.Type == record.TypeMessage || isReceipt(event) || isCancellation(event)
}

// mergeTransferred takes a record from a former home of owner, which is this log unless isFromOtherLog.
func (l *Salvager) mergeTransferred(now clock.Instant, owner *account, late *record.Record, isFromOtherLog bool) {
	switch event := &late.Event; {
	case late.Kind == record.KindToken && owner.HoldsToken(late.Token.Hash):
		l.endLateToken(now, owner, late.Token.Hash, record.TokenRevoked)
	case late.Kind == record.KindBlock && late.Blocked && len(owner.Blocked()) < l.limits.BlockedPerAccount:
		l.accounts.settings.changeBlock(now, owner, late.Peer, true)
	case late.Kind != record.KindEvent:
	case event.Type == record.TypeDataLoss && event.Stamp != owner.MoveState().Loss.Stamp && !owner.IsMerged(event.Stamp):
		l.appendLossEvent(now, owner)
		l.appendMergedStamp(now, owner, event.Stamp)
	case isMergeable(event):
		incarnation := event.Stamp.Incarnation
		followsLoss := incarnation >= protocol.NewIncarnation(incarnation.GetMoveCounter(), l.log.DataLossGeneration())
		l.mergeEvent(now, owner, event, mergeMode{trustsPair: isFromOtherLog, isOwnArrival: !isFromOtherLog && followsLoss})
	}
}

// mergeMode says how to take a late received message.
type mergeMode struct {
	isAcknowledged bool
	isOwnArrival   bool // this log accepted it after the loss, so an arrival mark refers to this copy
	trustsPair     bool // false if this log's pair may remember the message from a mailbox that was purged
}

func (l *Salvager) mergeEvent(now clock.Instant, owner *account, event *record.Event, how mergeMode) {
	switch stamp := event.Stamp; {
	case isCancellation(event):
		l.mergeCancellation(now, owner, event)
	case isReceipt(event):
		if failed := l.findMessage(owner, event.ID); failed != nil && failed.conversation != nil {
			l.outbox.settleMessage(now, failed.conversation, &protocol.Answer{ID: event.ID, Sequence: failed.Sequence(), Verdict: protocol.VerdictDelivered})
		}
	case !owner.holdsEvent(stamp) && !owner.IsMerged(stamp):
		if event.Type == record.TypeSent {
			l.mergeSent(now, owner, event)
		} else {
			l.mergeReceived(now, owner, event, how)
		}
		l.appendMergedStamp(now, owner, stamp)
	}
}

func (l *Salvager) appendMergedStamp(now clock.Instant, owner *account, stamp protocol.Sequence) {
	l.events.appendSetting(now, owner, &record.Record{Kind: record.KindMergedStamps, MergedStamps: []protocol.Sequence{stamp}}, true)
}

func (a *account) holdsEvent(stamp protocol.Sequence) bool {
	_, found := a.Mailbox().FindEntry(stamp)
	return found
}

func (l *Salvager) mergeReceived(now clock.Instant, recipient *account, event *record.Event, how mergeMode) {
	pair := l.state.InternPair(now, &recipient.Account, event.Peer, l.log.End())
	switch {
	case how.trustsPair && pair.Classify(now, &event.Descriptor, protocol.Timestamp{}, l.limits.Retention.Duration) == protocol.VerdictDelivered:
	case !how.isOwnArrival && receive.HasArrivedSinceLoss(&recipient.Account, &event.Descriptor):
	case how.isAcknowledged:
		l.receiver.ChangePair(now, pair, &event.Descriptor, state.DescribeAcceptance(event, new([1]dedup.Accepted)))
	default:
		event.Roles, event.LostStamp = record.RoleLate, event.Stamp
		// A purged message can return behind a data_loss event of the same incarnation. A cursor then
		// passes the message's stamp without reading it, so none may cover its LostStamp.
		if recipient.MoveState().Loss.Stamp.Covers(event.Stamp) {
			event.LostStamp.Counter = math.MaxUint64
		}
		l.receiver.AcceptMessage(now, &recipient.Account, event, 0)
		l.counters.lateRecords.Increment()
	}
}
