package send

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// outgoing is a state.Message and the volatile state of its attempts, which initializeMessage derives anew after a
// restart or a move.
type outgoing struct {
	state.Message
	sender       *core.Account
	conversation *conversation // nil unless the message is pending or unsettled

	deadline          int64          // Unix microseconds; restated once it is overdue
	minSavedAt        int64          // Unix microseconds; see passHorizon
	secondShareCharge int64          // 0 unless it counts in secondShares
	savedEnd          store.Position // the send and its key binding are committed once Log.Committed reaches it
	outcomeEnd        store.Position // its outcome is committed once Log.Committed reaches it
	failureEnd        store.Position // likewise for the failure, which a settlement may follow

	expiresAt           clock.Instant // if pending, when it gets its next failure notice; if failed, when it is forgotten
	attemptsEndAt       clock.Instant // if pending; see deadline.go
	firstSentAt, sentAt clock.Instant
	ticket              flow.Ticket // of the latest attempt
	home                link.Peer   // to which its latest attempt or cancel request has taken a shortcut
	attempts            uint32
	refusedCharge       int32     // its part of outbox.refusedBytes
	variation           variation // of the latest attempt or cancel request
	state               attemptState
	loadCount           uint8 // how often the loader has been asked for its next attempt's records
	keyBinding          keyBindingState
	class               admission.Class // while it is pending

	sharesCommit     bool // its first attempt may precede its commit, since its recipient is in this log
	mayHaveArrived   bool // some copy may have left this relay, in this run or an earlier one
	wasBlocked       bool // attempt 1 got protocol.VerdictBlocked after a later one had left
	hasPingAnswer    bool // the next transmission belongs to the same attempt as that ping
	isPastRetention  bool // it is kept only for its last cancel requests
	followsKeyExpiry bool // see protocol.Message; a retry does not have it
}

// attemptState says what is known about the latest attempt of a pending message.
type attemptState uint8

const (
	attemptNone     attemptState = iota // the message is not in its conversation's window
	attemptInFlight                     // it has no answer yet
	attemptHeld                         // the recipient has it in the early buffer
	attemptLost                         // it must be repeated
)

// toOutgoing returns the outgoing that embeds durable, which may be nil.
func toOutgoing(durable *state.Message) *outgoing {
	if durable == nil {
		return nil
	}
	return durable.Container.(*outgoing)
}

// initializeMessage gives a message the volatile state that is right whatever earlier runs did with it.
func initializeMessage(durable *state.Message) *outgoing {
	m, latest := toOutgoing(durable), durable.LatestRecord()
	m.sender, m.deadline, m.attempts, m.savedEnd = core.ToAccount(m.Sender()), latest.Deadline, latest.Attempts, m.Position()+1
	if m.mayHaveArrived, m.keyBinding = true, keyFinal; m.IsLoggedAsUnbound() {
		m.keyBinding = keyUnbound
	}
	return m
}

// restoreMessage initializes a replayed or imported message, whose record is at least minRecordAge old.
func (o *outbox) restoreMessage(now clock.Instant, durable *state.Message, minRecordAge time.Duration) {
	if restored := initializeMessage(durable); restored.IsPending() {
		o.restoreTimers(now, restored, minRecordAge)
	}
}

// describe returns the descriptor that the requests about m carry.
func (m *outgoing) describe() protocol.Descriptor {
	descriptor := m.Descriptor()
	if m.minSavedAt != 0 {
		descriptor.SavedAt.UnixMicro = max(descriptor.SavedAt.UnixMicro, m.minSavedAt)
	}
	return descriptor
}

// isCommitted reports whether a recipient may show the message. If a crash lost the record of a shown
// message, its repetition would get another epoch and timestamp, and could be settled as "no" wrongly.
func (m *outgoing) isCommitted(committed store.Position) bool { return m.savedEnd <= committed }

func (m *outgoing) getCharge() int64 { return state.ComputeCharge(m.Size()) }

func (m *outgoing) summarize() history.Entry { return m.Summarize(m.attempts) }

// outbox records the outcomes of the messages of all hosted senders, and is the state.Host.
type outbox struct {
	*core.Environment
	events    *core.EventLog
	scheduler *scheduler

	failures deque.Deque[*outgoing] // in order of failure; some are no longer retained

	replacedSends []replacedSend // from the replay until restoreSendBudgets

	spareMessages freeList[outgoing]
	secondShares  secondShares
	refusedBytes  map[*core.Account]int64 // see failRefused

	unsettledCount int

	// uncommittedSendsUntil ends the period in which a client may repeat an idempotency key that
	// an earlier incarnation forwarded, but that the log lacks: after a data loss, or an upgrade from a
	// version that forwarded before the commit.
	uncommittedSendsUntil clock.Instant
}

// findMessage returns the pending or failed message with that ID, or nil.
func (o *outbox) findMessage(sender *core.Account, id message.ID) *outgoing {
	return toOutgoing(o.State.FindMessage(&sender.Account, id))
}

// findSaved returns the message, in any state, that has the same idempotency key as id.
func (o *outbox) findSaved(sender *core.Account, id message.ID) (saved history.Entry, found bool, err error) {
	if retained := toOutgoing(o.State.FindMessageByKey(&sender.Account, id)); retained != nil {
		return retained.summarize(), true, nil
	}
	saved, found, err = o.State.History().Find(&sender.Account, id, o.TryReadPage)
	if err != nil {
		return saved, false, message.RefuseTemporarily(message.CodeUnavailable, "%v", err)
	}
	return saved, found, nil
}

// listMessages returns the retained messages that satisfy keep, by sender and then by sequence.
func (o *outbox) listMessages(keep func(*outgoing) bool) []*outgoing {
	return convertMessages(o.State.ListMessages(func(retained *state.Message) bool { return keep(toOutgoing(retained)) }))
}

// listOwnMessages returns the pending and failed messages of sender, in order of sequence.
func (o *outbox) listOwnMessages(sender *core.Account) []*outgoing {
	return convertMessages(o.State.ListOwnMessages(&sender.Account))
}

func convertMessages(durable []*state.Message) []*outgoing {
	messages := make([]*outgoing, len(durable))
	for index := range durable {
		messages[index] = toOutgoing(durable[index])
	}
	return messages
}

// AllocateAccount implements state.Host.
func (o *outbox) AllocateAccount() *state.Account {
	created := &core.Account{}
	created.Container = created
	return &created.Account
}

// AllocateMessage implements state.Host.
func (o *outbox) AllocateMessage() *state.Message {
	created := o.spareMessages.get()
	*created = outgoing{}
	created.Container = created
	return &created.Message
}

// ReleaseMessage implements state.Host. A command detaches a pending message before a record removes it.
func (o *outbox) ReleaseMessage(durable *state.Message) {
	released := toOutgoing(durable)
	if !o.IsPromoted() { // nothing else refers to it
		o.spareMessages.put(released)
		return
	}
	o.secondShares.updateCharge(released)
	o.releaseRefused(released)
	o.stopSettling(released)
}

// expireOutbox forgets old failed and delivered messages. It runs when a message is resolved, so
// an idle relay needs no timer for it.
func (o *outbox) expireOutbox(now clock.Instant) {
	for failures := &o.failures; failures.Len() > 0; {
		isExcess := failures.Len() > o.Limits.FailedMessages && o.Log.HasFreeSpace() // a full log takes no further message
		if !isExcess && failures.Front().expiresAt > now {
			break
		}
		switch oldest := failures.PopFront(); {
		case !oldest.IsRetained() || oldest.sender.Home().Phase != record.PhaseActive:
		case isExcess:
			o.dropFailure(now, oldest)
		case oldest.conversation != nil || o.hasLastingSibling(now, oldest): // see abandonSettlements
			oldest.isPastRetention, oldest.expiresAt = true, now.Add(o.Limits.Retention.Duration)
			failures.PushBack(oldest)
		default:
			o.expireFailures(now, oldest)
		}
	}
	o.State.History().ExpireOldest(now)
}

// dropFailure forgets a failed message beyond Limits.FailedMessages, except for an idempotency key that has not expired.
func (o *outbox) dropFailure(now clock.Instant, dropped *outgoing) {
	if dropped.conversation != nil {
		o.abandonSettlement(now, dropped)
	}
	if dropped.expiresAt > now {
		o.appendHistoryEntry(now, dropped.sender, dropped.Summarize(history.StatusDropped), false)
	}
	o.appendExpiry(now, dropped)
}

// hasLastingSibling reports whether failed must stay for the status of its message, which lasts as long as any of its deliveries.
func (o *outbox) hasLastingSibling(now clock.Instant, failed *outgoing) bool {
	shared := failed.Shared()
	return shared != nil && (shared.HasUnresolved() || shared.IsResolvedAfter(now.Add(o.Limits.GetNoticeMargin()-o.Limits.Retention.Duration)))
}

// expireFailures forgets expired and the other failed deliveries of its message. Its client may then use the idempotency key again.
func (o *outbox) expireFailures(now clock.Instant, expired *outgoing) {
	sender, fanOut, shared := expired.sender, expired.FanOut(), expired.Shared()
	messageID := fanOut.ConvertID(expired.ID())
	for index := range fanOut.CountRecipients() {
		fanOut.Index = uint8(index)
		if failed := o.findMessage(sender, fanOut.ConvertID(messageID)); failed != nil && failed.Shared() == shared {
			o.appendExpiry(now, failed)
		}
	}
}

func (o *outbox) appendHistoryEntry(now clock.Instant, sender *core.Account, entry history.Entry, isUrgent bool) {
	o.events.AppendRecord(now, &record.Record{Kind: record.KindHistory, History: []record.HistoryEntry{{Sender: sender.ID(), Entry: entry}}}, isUrgent)
}

// appendExpiry uses the log's reserve if there is no other space.
func (o *outbox) appendExpiry(now clock.Instant, expired *outgoing) {
	event := record.Event{Roles: record.RoleExpired, Type: record.TypeSettled, Outcome: expired.Outcome(), Descriptor: expired.describe()}
	o.events.AppendRecord(now, &record.Record{Kind: record.KindEvent, Account: expired.sender.ID(), Event: event}, false)
}

// emitMessage restates a pending or failed message, whose content it reads from the log.
func (o *outbox) emitMessage(now clock.Instant, retained *outgoing, emit state.Emit) error {
	event, err := o.events.ReadMessage(&retained.Message)
	if err == nil {
		event.Roles, event.Outcome, event.Reason, event.Attempts = record.RoleState, retained.Outcome(), retained.Reason(), retained.attempts
		event.RecipientKey, event.NeedsKeyBinding = retained.Descriptor().RecipientKey, retained.keyBinding == keyUnbound
		if retained.IsPending() {
			storeTimers(now, retained, event)
		}
		if retained.IsPending() && retained.IsOverdue() {
			event.Roles |= record.RoleOverdue
		}
		o.State.FillDeliveredSet(retained.Sender(), event)
		emit(&o.Buffers.Record)
	}
	return err
}
