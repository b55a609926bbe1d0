package delivery

import (
	"cmp"
	"slices"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// outgoing is a message that is pending or has failed. Its content stays in the log.
type outgoing struct {
	sender       *account
	conversation *conversation // nil unless the message is pending or unsettled
	older, newer *outgoing     // in outbox.byAge
	protocol.Descriptor
	recipient         identity.AccountID
	epoch             uint64
	deadline          int64          // Unix microseconds; restated once it is overdue
	announcedDeadline int64          // see record.Event.GetAnnouncedDeadline
	position          store.Position // of the record with the content
	savedEnd          store.Position // the send and its key binding are committed once Log.Committed reaches it
	outcomeEnd        store.Position // outcome is committed once Log.Committed reaches it
	failureEnd        store.Position // likewise for the failure, which a settlement may follow

	expiresAt           clock.Instant // if pending, when it gets its next failure notice; if failed, when it is forgotten
	attemptsEndAt       clock.Instant // if pending; see deadline.go
	storedTimers        storedTimers  // from its replay or import until restoreTimers
	firstSentAt, sentAt clock.Instant
	ticket              flow.Ticket // of the latest attempt
	attempts            uint32
	size                uint16    // of the record
	variation           variation // of the latest attempt or cancel request
	state               attemptState
	class               admission.Class // while it is pending
	outcome             record.Outcome
	reason              record.Reason
	dueEventCount       uint8 // of its outcome, that are charged in advance

	mayHaveArrived  bool // some copy may have left this relay, in this run or an earlier one
	wasBlocked      bool // attempt 1 got protocol.VerdictBlocked after a later one had left
	isKeyUnbound    bool // it has auto-retry and no copy has left, so a binding may replace RecipientKey
	needsKeyBinding bool // the log may say so too, so no copy may leave: see keybinding.go
	hasPingAnswer   bool // the next transmission belongs to the same attempt as that ping
	isOverdue       bool // it has had its failure notice, and is still attempted: see overdue.go
	isInSecondShare bool // see secondShares
	isLoaded        bool // the loader has been asked for its record
	isRetained      bool // it is in outbox.messages
	isPastRetention bool // it is kept only for its last cancel requests

	followsKeyExpiry bool // see protocol.Message; it is not stored, and a retry does not have it
}

// attemptState says what is known about the latest attempt of a pending message.
type attemptState uint8

const (
	attemptNone     attemptState = iota // the message is not in its conversation's window
	attemptInFlight                     // it has no answer yet
	attemptHeld                         // the recipient has it in the early buffer
	attemptLost                         // it must be repeated
)

func (o *outbox) createMessage(sender *account, event *record.Event, entry mailbox.Entry) *outgoing {
	created := o.spareMessages.get()
	*created = outgoing{
		sender: sender, Descriptor: event.Descriptor, recipient: event.Peer, epoch: event.Epoch,
		deadline: event.Deadline, position: entry.Position, savedEnd: entry.Position + 1, size: entry.Size, attempts: event.Attempts,
		outcome: event.Outcome, reason: event.Reason, mayHaveArrived: true, isOverdue: event.Roles&record.RoleOverdue != 0,
		announcedDeadline: event.GetAnnouncedDeadline(),
		isKeyUnbound:      event.NeedsKeyBinding, needsKeyBinding: event.NeedsKeyBinding,
	}
	return created
}

func (m *outgoing) isPending() bool { return m.outcome == record.OutcomePending }

// isCommitted reports whether the message may be transmitted. If a crash lost the record of a transmitted
// message, its repetition would get another epoch and timestamp, and could be settled as "no" wrongly.
func (m *outgoing) isCommitted(committed store.Position) bool { return m.savedEnd <= committed }

func (m *outgoing) getCharge() int64 { return computeCharge(int(m.size)) }

func (m *outgoing) summarize() history.Entry {
	return history.Entry{ID: m.ID, Epoch: m.epoch, Deadline: m.announcedDeadline, Account: m.sender.index, Attempts: m.attempts}
}

// outbox indexes the messages of all hosted senders, and records their outcomes.
type outbox struct {
	*environment
	events    *eventLog
	scheduler *scheduler
	ledger    *quota.Ledger

	messages flatmap.Map[history.Key, *outgoing]
	byAge    messageList
	history  *history.History
	failures deque.Deque[*outgoing] // in order of failure; some are no longer retained

	replacedSends []history.Entry // from the replay until restoreSendBudgets

	spareMessages freeList[outgoing]
	secondShares  secondShares

	failedCount, unsettledCount, overdueCount int
	dueEventCount                             int // of all messages
	recordBytes                               int64

	// uncommittedSendsUntil ends the period in which a client may repeat an idempotency key that
	// an earlier incarnation forwarded, but that the log lacks: after a data loss, or an upgrade from a
	// version that forwarded before the commit.
	uncommittedSendsUntil clock.Instant
}

// findMessage returns the pending or failed message with that ID, or nil.
func (o *outbox) findMessage(sender *account, id message.ID) *outgoing {
	if found := o.messages.Get(o.history.GetKey(sender.index, id)); found != nil && found.ID == id {
		return found
	}
	return nil
}

// findSaved returns the message, in any state, that has the same idempotency key as id.
func (o *outbox) findSaved(sender *account, id message.ID) (saved history.Entry, found bool, err error) {
	if retained := o.messages.Get(o.history.GetKey(sender.index, id)); retained != nil {
		return retained.summarize(), true, nil
	}
	saved, found, err = o.history.Find(sender.index, id)
	if err != nil {
		return saved, false, message.RefuseTemporarily(message.CodeUnavailable, "%v", err)
	}
	return saved, found, nil
}

// listMessages returns the retained messages that satisfy keep, by sender and then by sequence.
func (o *outbox) listMessages(keep func(*outgoing) bool) (messages []*outgoing) {
	for retained := o.byAge.oldest; retained != nil; retained = retained.newer {
		if keep(retained) {
			messages = append(messages, retained)
		}
	}
	slices.SortFunc(messages, func(a, b *outgoing) int {
		return cmp.Or(cmp.Compare(a.sender.index, b.sender.index), a.Sequence.Compare(b.Sequence))
	})
	return messages
}

// retainMessage indexes added, which replaces any message with the same idempotency key.
func (o *outbox) retainMessage(added *outgoing) {
	key := o.history.GetKey(added.sender.index, added.ID)
	if replaced := o.messages.Get(key); replaced != nil {
		o.forgetMessage(replaced)
	}
	o.messages.Put(key, added)
	added.isRetained = true
	o.byAge.pushNewest(added)
	added.dueEventCount = added.countDueEvents()
	o.chargeMessage(added, 1)
	if !added.isPending() {
		o.failedCount++
	} else if added.isOverdue {
		o.overdueCount++
	}
}

// relocateMessage records that a copy of retained has been appended at position.
func (o *outbox) relocateMessage(retained *outgoing, position store.Position) {
	retained.position = position
	o.byAge.remove(retained)
	o.byAge.pushNewest(retained)
}

// forgetMessage removes a retained message that is in no conversation's queue.
func (o *outbox) forgetMessage(removed *outgoing) {
	o.messages.Delete(o.history.GetKey(removed.sender.index, removed.ID))
	removed.isRetained = false
	o.byAge.remove(removed)
	o.chargeMessage(removed, -1)
	if !removed.isPending() {
		o.failedCount--
		o.stopSettling(removed)
	} else if removed.isOverdue {
		o.overdueCount--
	}
}

func (o *outbox) setOutcome(changed *outgoing, outcome record.Outcome) {
	if changed.isPending() {
		o.failedCount++
	}
	if changed.isPending() && changed.isOverdue {
		o.overdueCount--
	}
	changed.outcome = outcome
}

// expireOutbox forgets old failed and delivered messages. It runs when a message is resolved, so
// an idle relay needs no timer for it.
func (o *outbox) expireOutbox(now clock.Instant) {
	failures := &o.failures
	for failures.Len() > o.limits.FailedMessages || failures.Len() > 0 && failures.Front().expiresAt <= now {
		if expired := failures.PopFront(); expired.isRetained && expired.sender.home.Phase == record.PhaseActive {
			if expired.conversation != nil && failures.Len() < o.limits.FailedMessages { // see abandonSettlements
				expired.isPastRetention, expired.expiresAt = true, now.Add(o.limits.Retention.Duration)
				failures.PushBack(expired)
				continue
			}
			if expired.conversation != nil {
				o.abandonSettlement(now, expired)
			}
			if expired.expiresAt > now { // its idempotency key must stay
				entry := expired.summarize()
				entry.Attempts = history.StatusDropped
				o.history.Add(now, entry, expired.position)
				o.forgetMessage(expired)
			} else {
				o.expireFailure(now, expired)
			}
		}
	}
	o.history.ExpireChunk(now)
}

// expireFailure forgets a failed message durably, because its client may then use the idempotency key again.
func (o *outbox) expireFailure(now clock.Instant, expired *outgoing) {
	if o.log.HasRoom() {
		event := record.Event{Roles: record.RoleExpired, Type: record.TypeSettled, Outcome: expired.outcome, Descriptor: expired.Descriptor}
		o.events.appendRecord(now, &record.Record{Kind: record.KindEvent, Account: expired.sender.id, Event: event}, false)
	}
	o.forgetMessage(expired)
}

// listOwnMessages returns the pending and failed messages of sender, in order of sequence.
func (o *outbox) listOwnMessages(sender *account) []*outgoing {
	if sender.getState().usage[quota.ClassRetained] == 0 {
		return nil // without a scan
	}
	return o.listMessages(func(retained *outgoing) bool { return retained.sender == sender })
}

func (o *outbox) findOwnMessage(sender *account, id message.ID) (history.Entry, error) {
	saved, found, err := o.findSaved(sender, id)
	if err == nil && (!found || saved.ID != id || saved.Attempts == history.StatusDropped) {
		return saved, message.Refuse(message.CodeNotFound, "this account sent no message %s, or its status is no longer retained", id)
	}
	return saved, err
}

func (o *outbox) describeMessage(sender *account, id message.ID) (message.Status, error) {
	saved, err := o.findOwnMessage(sender, id)
	if err != nil {
		return message.Status{}, err
	}
	status := message.Status{State: message.StatePending, Attempts: int(saved.Attempts), Saved: describeSaved(&saved)}
	switch retained := o.findMessage(sender, id); {
	case retained == nil:
		o.describeDelivery(sender, &status)
	case retained.isPending() && retained.isOverdue:
		status.State, status.Outcome, status.RetryUntil = message.StateFailed, message.OutcomeUnknown, o.getRetryEnd(retained.deadline, retained.HasAutoRetry)
		status.Reason = cmp.Or(retained.conversation.getReason(), retained.reason).String()
	case retained.isPending():
		status.Reason = cmp.Or(retained.conversation.getReason().String(), "in_flight")
		status.AutoRetry = retained.HasAutoRetry
	default:
		status.State, status.Reason, status.Outcome = message.StateFailed, retained.reason.String(), message.OutcomeUnknown
		if retained.outcomeEnd <= o.log.Committed() {
			status.Outcome = retained.outcome.Name()
		} else if (retained.HasAutoRetry || retained.isOverdue) && retained.reason == record.ReasonCancelled && retained.failureEnd > o.log.Committed() {
			status.RetryUntil = o.getRetryEnd(retained.deadline, retained.HasAutoRetry) // a restart would undo the cancellation
		}
	}
	return status, nil
}

// describeDelivery reports a message as delivered only once no restart can make it pending again.
func (o *outbox) describeDelivery(sender *account, status *message.Status) {
	receipt, isUncommitted := o.events.commits.findUncommittedReceipt(sender, status.ID)
	if !isUncommitted || receipt.position < o.log.Committed() { // HandleLogProgress may not have run yet
		status.State = message.StateDelivered
		return
	}
	o.log.ScheduleCommit(o.recoveredAt) // at once, since a client waits for it
	status.Reason = "in_flight"
	if receipt.overdueAt != clock.Never {
		return
	}
	// It has had a failure notice.
	status.State, status.Outcome, status.Reason = message.StateFailed, message.OutcomeUnknown, record.ReasonStorageError.String()
	if receipt.failureReason != record.ReasonNone {
		status.Reason = receipt.failureReason.String()
		return
	}
	stored, err := o.events.readEvent(receipt.position)
	if err != nil {
		return
	}
	if stored.Type == record.TypeSettled {
		status.Reason = record.ReasonNoAnswer.String()
	}
	if stored.HasAutoRetry || stored.Type == record.TypeSettled { // a restart would resume the attempts
		status.RetryUntil = o.getRetryEnd(stored.Deadline, stored.HasAutoRetry)
	}
}
