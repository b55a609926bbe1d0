package hosting

import (
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/salvage"
	"mosaiccommons.example/hypermesh/internal/delivery/send"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Salvager reports a loss of committed records, merges those that turn up later, and lets the operator decide on the
// quarantined rest.
type Salvager struct {
	*core.Environment
	events   *core.EventLog
	sender   *send.Sender
	receiver *receive.Receiver
	accounts *AccountManager
	*quarantine

	summaries    map[identity.AccountID]*salvage.Summary
	lateContents map[record.ContentKey][]byte
	lateBlocks   lateOperatorBlocks
}

// ReportDataLoss tells every account, once, that the relay started without records that it may have
// committed. The lost records may have held a message of any epoch so far, so from then on none of
// those is said not to have arrived. They are still accepted, because most of them never did.
func (l *Salvager) ReportDataLoss(now clock.Instant) {
	l.voidAllTokens(now)
	if !l.IsPromoted() || l.Epochs.Active == nil || l.Log.DataLossGeneration() <= l.State.NotifiedGeneration() {
		return
	}
	for owner := range l.AllAccounts {
		if owner.IsServed() || owner.LacksKeys() || owner.Home().HasDestination() {
			l.notifyAccount(now, owner)
		}
	}
	l.markSurvivingBlocks(now)
	reported := l.State.NewGapsRecord()
	reported.NotifiedGeneration = l.Log.DataLossGeneration()
	reported.Gaps.Merge(dedup.Gaps{CompleteFrom: l.Epochs.Active.Number + 1, IsOpen: true})
	l.events.AppendRecord(now, reported, true)
	l.Logger.Warn("notified the hosted accounts of a data loss", "generation", l.State.NotifiedGeneration())
	l.closeGaps(now)
}

func (l *Salvager) canCloseGaps() bool {
	return (l.State.RelayGaps().IsOpen || l.State.CountSubset(state.SubsetOpenGaps) > 0) && l.IsPromoted() && l.Epochs.Active != nil && !l.Epochs.MayBeOutdated()
}

// closeGaps ends the open gaps once the relay has caught up: a restored one starts in an earlier epoch than its lost
// records. A published epoch counts before its activation here, because a sender can activate it first.
func (l *Salvager) closeGaps(now clock.Instant) {
	if !l.canCloseGaps() {
		return
	}
	closed := dedup.Gaps{CompleteFrom: max(l.Epochs.Active.Number, l.Epochs.GetNewestNumber()) + 1}
	if l.State.RelayGaps().IsOpen {
		relayGaps := l.State.NewGapsRecord()
		relayGaps.Gaps.ApplyUpdate(closed)
		l.events.AppendRecord(now, relayGaps, true)
	}
	for _, owner := range l.ListAccounts(state.SubsetOpenGaps) {
		gaps := owner.Gaps()
		gaps.ApplyUpdate(closed)
		l.events.AppendSetting(now, owner, &record.Record{Kind: record.KindGaps, Gaps: gaps}, true)
	}
}

// notifyAccount gives owner the data_loss event of the latest loss, unless it has that.
func (l *Salvager) notifyAccount(now clock.Instant, owner *core.Account) {
	notified := owner.MoveState()
	if notified.NotifiedGeneration >= l.Log.DataLossGeneration() {
		return
	}
	if notified.NotifiedGeneration > 0 {
		l.appendEntry(now, owner, salvage.NewLossMarker(notified.NotifiedGeneration), false)
	}
	l.markSurvivors(now, owner)
	l.sender.WithdrawDenials(now, owner)
	notified.NotifiedGeneration, notified.Loss = l.Log.DataLossGeneration(), record.Loss{Stamp: l.appendLossEvent(now, owner)}
	l.accounts.setMoveState(now, owner, notified)
}

func (l *Salvager) appendLossEvent(now clock.Instant, owner *core.Account) protocol.Sequence {
	l.sender.RecordLostKeys(now, owner)
	event := record.Event{Roles: record.RoleMailbox, Type: record.TypeDataLoss, Stamp: l.events.AllocateSequence(owner)}
	l.events.AppendEvent(now, owner, &event, 0)
	return event.Stamp
}

// markSurvivors keeps a late tail from adding the messages that are still in the mailbox: the tail
// can hold copies of them, and turn up after they were acknowledged.
func (l *Salvager) markSurvivors(now clock.Instant, owner *core.Account) {
	var stamps []protocol.Sequence
	for _, entry := range owner.Entries() {
		if entry.Pair != 0 && !owner.IsMerged(entry.Stamp) {
			stamps = append(stamps, entry.Stamp)
		}
	}
	for chunk := range slices.Chunk(stamps, record.MaxAccepted) {
		l.events.AppendSetting(now, owner, &record.Record{Kind: record.KindMergedStamps, MergedStamps: chunk}, true)
	}
}

// isMergeable reports whether event is a received message, a pending send, a receipt or a cancellation.
func isMergeable(event *record.Event) bool {
	isPendingSend := event.Type == record.TypeSent && event.Roles&record.RoleState != 0 && event.Outcome == record.OutcomePending
	return isPendingSend || event.Type == record.TypeMessage || salvage.IsReceipt(event) || isCancellation(event)
}

// mergeTransferred takes a record from a former home of owner, which is this log unless isFromOtherLog.
func (l *Salvager) mergeTransferred(now clock.Instant, owner *core.Account, late *record.Record, isFromOtherLog bool) {
	switch event := &late.Event; {
	case late.Kind == record.KindToken && owner.HoldsToken(late.Token.Hash):
		l.endLateToken(now, owner, late.Token.Hash, record.TokenRevoked)
	case late.Kind == record.KindBlock && late.Relation == record.RelationBlocked && len(owner.Blocked()) < l.Limits.BlockedPerAccount:
		l.events.RestoreRelation(now, owner, late.Peer, record.RelationBlocked, late.SetIn)
	case late.Kind == record.KindReplacement:
		l.applyReplacement(now, owner, late.Replacement)
	case late.Kind != record.KindEvent:
	case event.Type == record.TypeDataLoss && event.Stamp != owner.MoveState().Loss.Stamp && !owner.IsMerged(event.Stamp):
		l.appendLossEvent(now, owner)
		l.appendMergedStamp(now, owner, event.Stamp)
	case isMergeable(event):
		incarnation := event.Stamp.Incarnation
		followsLoss := incarnation >= protocol.NewIncarnation(incarnation.GetMoveCounter(), l.Log.DataLossGeneration())
		// After a loss this log's pair can be from an earlier stay, whose messages the mailbox lacks. The merged stamps have those that it has.
		loss := owner.MoveState().Loss
		mayLackAccepted := !loss.Stamp.IsZero() && !loss.HasForcedRedirect
		l.mergeEvent(now, owner, event, mergeMode{trustsPair: isFromOtherLog && !mayLackAccepted, isOwnArrival: !isFromOtherLog && followsLoss})
	}
}

// mergeMode says how to take a late received message.
type mergeMode struct {
	isAcknowledged bool
	isOwnArrival   bool // this log accepted it after the loss, so an arrival mark refers to this copy
	trustsPair     bool // false if this log's pair may remember the message from a mailbox that was purged
}

func (l *Salvager) mergeEvent(now clock.Instant, owner *core.Account, event *record.Event, how mergeMode) {
	switch stamp := event.Stamp; {
	case isCancellation(event):
		l.sender.MergeCancellation(now, owner, event)
	case salvage.IsReceipt(event):
		l.sender.MergeReceipt(now, owner, event.ID)
	case !holdsEvent(owner, stamp) && !owner.IsMerged(stamp):
		if event.Type == record.TypeSent {
			l.sender.MergeSent(now, owner, event)
		} else {
			l.mergeReceived(now, owner, event, how)
		}
		l.appendMergedStamp(now, owner, stamp)
	}
}

func (l *Salvager) appendMergedStamp(now clock.Instant, owner *core.Account, stamp protocol.Sequence) {
	l.events.AppendSetting(now, owner, &record.Record{Kind: record.KindMergedStamps, MergedStamps: []protocol.Sequence{stamp}}, true)
}

func holdsEvent(a *core.Account, stamp protocol.Sequence) bool {
	_, found := a.Mailbox().FindEntry(stamp)
	return found
}

func (l *Salvager) mergeReceived(now clock.Instant, recipient *core.Account, event *record.Event, how mergeMode) {
	l.events.RequirePair(now, &recipient.Account, event.Peer)
	pair := l.State.InternPair(now, &recipient.Account, event.Peer, l.Log.End())
	verdict, err := l.State.PairArchive().ClassifyMessage(now, pair, &event.Descriptor, protocol.Timestamp{}, l.Limits.Retention.Duration, l.ReadPage)
	switch l.events.StopOnError(err); {
	case how.trustsPair && verdict == protocol.VerdictDelivered:
	case !how.isOwnArrival && receive.HasArrivedSinceLoss(&recipient.Account, &event.Descriptor):
	case how.isAcknowledged:
		l.receiver.ChangePair(now, pair, &event.Descriptor, state.DescribeAcceptance(&event.Descriptor, event.Floor, new([1]dedup.Accepted)))
	default:
		// A purged message can return behind a data_loss event of the same incarnation, and withholdMailbox leaves the events around
		// a message. A cursor then passes the message's stamp without reading it, so none may cover its LostStamp. Nor may a cursor of
		// a replaced creation, whose stamps can equal those of its successor.
		isPassedUnread := isReplaced(recipient) || recipient.MoveState().Loss.Stamp.Covers(event.Stamp) || event.Roles&record.RoleLate != 0 && event.LostStamp.Counter == math.MaxUint64
		if event.Roles, event.LostStamp = record.RoleLate, event.Stamp; isPassedUnread {
			event.LostStamp.Counter = math.MaxUint64
		}
		l.receiver.AcceptMessage(now, &recipient.Account, event, 0)
		l.Counters.LateRecords.Increment()
	}
}

func (l *Salvager) needsVoidRecord() bool {
	return l.IsPromoted() && l.Log.VoidGeneration() > l.State.VoidGeneration()
}

// voidAllTokens takes effect before its record is committed. A start that lacks the record repeats it, because
// Log.VoidGeneration is durable, and it then also lacks every token that was issued after the record.
func (l *Salvager) voidAllTokens(now clock.Instant) {
	if !l.needsVoidRecord() {
		return
	}
	voided := l.State.NewGapsRecord()
	voided.VoidGeneration = l.Log.VoidGeneration()
	l.events.AppendRecord(now, voided, true)
	for owner := range l.AllAccounts {
		owner.NotifyWatchers()
	}
	l.Logger.Warn(`all tokens are void after a data loss; "hypermesh account token reissue --all" issues new ones`, "generation", l.State.VoidGeneration())
}

func isCancellation(event *record.Event) bool {
	return event.Type == record.TypeFailed && event.Reason == record.ReasonCancelled
}
