package hosting

import (
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/send"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// reasonInherited marks a transferred event that an export from before the conflict of homes held too. Only its
// receiver can tell whether it descends from that export: it does unless it has a record.Loss.
const reasonInherited = record.ReasonSuperseded

// handoverScope selects what a superseded account hands over besides its revocations and blocks. Each includes the previous one.
type handoverScope uint8

const (
	handOverUrgent    handoverScope = iota // exclusive undelivered sends, whose notices are due or cannot be read here
	handOverExclusive                      // exclusive unread messages too
	handOverAll                            // inherited ones too
)

// handoverItem is the record of an event. If that saves several deliveries, the item is the one at recipientIndex.
type handoverItem struct {
	position       store.Position
	recipientIndex uint8
}

func (h *AccountManager) listHandoverItems(owner *core.Account, scope handoverScope) (items []handoverItem) {
	for _, entry := range owner.Entries() {
		if entry.Pair != 0 && (scope == handOverAll || scope == handOverExclusive && owner.IsExclusive(entry.Stamp)) {
			items = append(items, handoverItem{position: entry.Position})
		}
	}
	for _, retained := range h.State.ListOwnMessages(&owner.Account) {
		items = append(items, handoverItem{retained.Position(), retained.FanOut().Index})
	}
	return items
}

// awaitHandoverLoads is EventLog.AwaitEventLoad for the reads of listHandoverEvents.
func (h *AccountManager) awaitHandoverLoads(owner *core.Account, scope handoverScope) (isLoaded bool) {
	return !slices.ContainsFunc(h.listHandoverItems(owner, scope), func(item handoverItem) bool { return !h.events.AwaitEventLoad(item.position) })
}

// listHandoverEvents returns the messages and sends of owner that scope selects, in the form of a late tail.
func (h *AccountManager) listHandoverEvents(owner *core.Account, scope handoverScope) (events []record.Event, err error) {
	for _, item := range h.listHandoverItems(owner, scope) {
		stored, err := h.events.ReadEvent(item.position)
		if err != nil {
			return nil, message.RefuseTemporarily(message.CodeUnavailable, "%v", err)
		}
		stored.SelectDelivery(item.recipientIndex)
		event := *stored
		event.PeerHandle, event.Content, event.Reason = slices.Clone(stored.PeerHandle), slices.Clone(stored.Content), record.ReasonNone
		if !owner.IsExclusive(event.Stamp) || event.Roles&record.RoleLate != 0 && event.LostStamp.Less(owner.MoveState().Loss.Stamp) {
			event.Reason = reasonInherited
		}
		if event.Type == record.TypeSent { // its client may not have read a notice, and gets another
			event.Roles, event.Outcome = record.RoleState, record.OutcomePending
		}
		if event.Reason != reasonInherited || scope == handOverAll {
			events = append(events, event)
		}
	}
	return events, nil
}

// handOverRecords must precede the purge of an account that has lost a conflict of homes.
func (h *AccountManager) handOverRecords(now clock.Instant, owner *core.Account, scope handoverScope) error {
	if !h.awaitHandoverLoads(owner, scope) {
		return message.RefuseTemporarily(message.CodeUnavailable, "timeout: the disk has not returned the records of account %s", owner.ID())
	}
	return h.handOverLoadedRecords(now, owner, scope)
}

// handOverLoadedRecords is handOverRecords after awaitHandoverLoads.
func (h *AccountManager) handOverLoadedRecords(now clock.Instant, owner *core.Account, scope handoverScope) error {
	for _, token := range owner.Tokens() {
		if token.Status == record.TokenRevoked {
			h.transfers.queueRevocation(now, owner, token.Hash)
		}
	}
	h.queueBlocks(now, owner)
	events, err := h.listHandoverEvents(owner, scope)
	for _, event := range events {
		h.transfers.queueRecord(now, owner, &record.Record{Kind: record.KindEvent, Event: event})
	}
	h.queueCancellations(now, owner)
	return err
}

// queueCancellations keeps the later home from attempting an inherited send that was cancelled here.
func (h *AccountManager) queueCancellations(now clock.Instant, owner *core.Account) {
	for _, retained := range h.State.ListOwnMessages(&owner.Account) {
		if retained.Reason() == record.ReasonCancelled {
			event := record.Event{Type: record.TypeFailed, Outcome: retained.Outcome(), Reason: retained.Reason(), Descriptor: send.DescribeMessage(retained), Deadline: retained.AnnouncedDeadline()}
			h.transfers.queueRecord(now, owner, &record.Record{Kind: record.KindEvent, Event: event})
		}
	}
}

// queueBlocks hands over each exclusive block once. The later home may have lifted an inherited one, or one that it was given earlier.
func (h *AccountManager) queueBlocks(now clock.Instant, owner *core.Account) {
	for _, peer := range owner.Blocked() {
		if blockedIn := owner.GetBlockedIn(peer); blockedIn != 0 && owner.IsExclusive(protocol.Sequence{Incarnation: blockedIn, Counter: math.MaxUint64}) {
			block := record.Record{Kind: record.KindBlock, Peer: peer, Relation: record.RelationBlocked, SetIn: owner.GetRelationSetIn(peer)}
			h.transfers.queueRecord(now, owner, &block)
			h.events.AppendSetting(now, owner, &block, true)
		}
	}
}

func (q *transferQueue) queueRevocation(now clock.Instant, owner *core.Account, hash message.TokenHash) {
	q.queueRecord(now, owner, &record.Record{Kind: record.KindToken, Token: record.Token{Hash: hash, Status: record.TokenRevoked}})
}

// takeTransferred merges a record from a former home of owner, unless the account has inherited it.
func (l *Salvager) takeTransferred(now clock.Instant, owner *core.Account, late *record.Record, isFromOtherLog bool) {
	if late.Event.Reason == reasonInherited {
		if owner.MoveState().Loss == (record.Loss{}) {
			return
		}
		late.Event.Reason = record.ReasonNone
	}
	l.mergeTransferred(now, owner, late, isFromOtherLog)
}

// takeOwnTransfers merges the next pending transfers of an account that has returned.
func (l *Salvager) takeOwnTransfers(now clock.Instant, owner *core.Account) {
	records, endIndex := listNextRecords(owner)
	for _, encoded := range records {
		var late record.Record
		if late.Decode(encoded) == nil {
			l.takeTransferred(now, owner, &late, false)
		}
	}
	l.accounts.transfers.releaseTransfers(now, owner, endIndex)
}
