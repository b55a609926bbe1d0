package send

import (
	"cmp"
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

func refuseUnknownMessage(id message.ID) error {
	return message.Refuse(message.CodeNotFound, "this account sent no message %s, or its status is no longer retained", id)
}

// getCompletionID returns the ID of the history entry which says that all recipients have the message id. It has
// the idempotency key of no delivery.
func getCompletionID(id message.ID) message.ID {
	id[1] ^= 0xff
	return id
}

// recordCompletion precedes the receipt of delivered. If that is the last of its message and is late, then the history
// entries of the others expire earlier, so one more entry stands for them.
func (o *outbox) recordCompletion(now clock.Instant, delivered *outgoing) {
	shared, fanOut := delivered.Shared(), delivered.FanOut()
	if shared == nil || shared.IsSavedAfter(now.Add(-o.Limits.GetNoticeMargin())) {
		return
	}
	all := shared.Delivered()
	if all.Add(fanOut.Index); all.Count() == fanOut.CountRecipients() {
		o.appendHistoryEntry(now, delivered.sender, history.Entry{ID: getCompletionID(fanOut.ConvertID(delivered.ID())), Attempts: history.StatusDropped}, false)
	}
}

// foundDeliveries is what the outbox knows of a message.
type foundDeliveries struct {
	entries        []history.Entry // of the deliveries whose own status is retained; not empty
	recipientCount int
	expiredCount   int // of the other deliveries, those that are known to have arrived
}

// findDeliveries requires a delivery that is pending or failed, or else proof that all have arrived: a forgotten one may have failed.
func (o *outbox) findDeliveries(sender *core.Account, id message.ID) (result foundDeliveries, err error) {
	var listed, delivered record.DeliverySet
	hasUndelivered, lastIndex := false, math.MaxUint8
	for index := 0; index <= lastIndex; index++ {
		saved, found, err := o.findSaved(sender, protocol.FanOut{Index: uint8(index)}.ConvertID(id))
		if err != nil {
			return result, err
		}
		fanOut, isOwn := protocol.InferFanOut(id, saved.ID)
		retained := o.findMessage(sender, saved.ID)
		if !found || !isOwn || saved.Attempts == history.StatusDropped || retained != nil && retained.FanOut() != fanOut {
			continue
		}
		result.entries, hasUndelivered, lastIndex = append(result.entries, saved), hasUndelivered || retained != nil, int(fanOut.LastIndex)
		if listed.Add(fanOut.Index); retained != nil && fanOut.IsShared() {
			delivered = retained.Shared().Delivered()
		}
	}
	result.recipientCount = lastIndex + 1
	switch {
	case len(result.entries) == 0:
		return result, refuseUnknownMessage(id)
	case hasUndelivered || len(result.entries) == result.recipientCount:
		delivered.Merge(listed)
		result.expiredCount = delivered.Count() - listed.Count()
		return result, nil
	}
	result.expiredCount = result.recipientCount - len(result.entries)
	completion, isComplete, err := o.findSaved(sender, getCompletionID(id))
	if err == nil && (!isComplete || completion.ID != getCompletionID(id)) {
		err = refuseUnknownMessage(id)
	}
	return result, err
}

func (o *outbox) describeMessage(sender *core.Account, id message.ID) (message.Status, error) {
	found, err := o.findDeliveries(sender, id)
	if err != nil {
		return message.Status{}, err
	}
	deliveries := found.entries
	if found.recipientCount == 1 {
		return o.describeDelivery(sender, deliveries[0]), nil
	}
	summary, statuses := &message.DeliverySummary{RecipientCount: found.recipientCount, DeliveredCount: found.expiredCount}, make([]message.Status, len(deliveries))
	for index, saved := range deliveries {
		status := o.describeDelivery(sender, saved)
		if statuses[index] = status; status.State == message.StateDelivered {
			summary.DeliveredCount++
			continue
		}
		status.ID, status.RecipientID = id, o.findRecipient(sender, saved.ID)
		status.Recipient = o.Epochs.GetName(status.RecipientID)
		summary.Undelivered = append(summary.Undelivered, status)
	}
	status := slices.MinFunc(statuses, func(a, b message.Status) int { return cmp.Compare(rankProgress(&a), rankProgress(&b)) })
	status.ID, status.Deliveries = id, summary
	return status, nil
}

// rankProgress is lowest for the delivery that is furthest from its end.
func rankProgress(status *message.Status) int {
	return slices.Index([]bool{
		status.State == message.StatePending, !status.RetryUntil.IsZero(), status.Outcome == message.OutcomeUnknown, status.State == message.StateFailed, true,
	}, true)
}

// findRecipient takes a delivery that is retained, or whose receipt is not committed.
func (o *outbox) findRecipient(sender *core.Account, id message.ID) identity.AccountID {
	if retained := o.findMessage(sender, id); retained != nil {
		return retained.Recipient()
	}
	receipt, _ := o.events.Commits.FindUncommittedReceipt(sender, id)
	if stored, err := o.events.ReadEvent(receipt.Position); err == nil {
		return stored.Peer
	}
	return identity.AccountID{}
}

// describeDelivery takes one of foundDeliveries.entries.
func (o *outbox) describeDelivery(sender *core.Account, saved history.Entry) message.Status {
	status := message.Status{State: message.StatePending, Attempts: int(saved.Attempts), Saved: core.DescribeSaved(&saved)}
	switch retained := o.findMessage(sender, saved.ID); {
	case retained == nil:
		o.describeReceipt(sender, &status)
	case retained.IsPending() && retained.IsOverdue():
		status.State, status.Outcome, status.RetryUntil = message.StateFailed, message.OutcomeUnknown, o.GetRetryEnd(retained.deadline, retained.HasAutoRetry())
		status.Reason = cmp.Or(retained.conversation.getReason(), retained.Reason()).String()
	case retained.IsPending():
		status.Reason = cmp.Or(retained.conversation.getReason().String(), "in_flight")
		status.AutoRetry = retained.HasAutoRetry()
	default:
		status.State, status.Reason, status.Outcome = message.StateFailed, retained.Reason().String(), message.OutcomeUnknown
		if retained.outcomeEnd <= o.Log.Committed() {
			status.Outcome = retained.Outcome().Name()
		} else if (retained.HasAutoRetry() || retained.IsOverdue()) && retained.Reason() == record.ReasonCancelled && retained.failureEnd > o.Log.Committed() {
			status.RetryUntil = o.GetRetryEnd(retained.deadline, retained.HasAutoRetry()) // a restart would undo the cancellation
		}
	}
	return status
}

// describeReceipt reports a message as delivered only once no restart can make it pending again.
func (o *outbox) describeReceipt(sender *core.Account, status *message.Status) {
	receipt, isUncommitted := o.events.Commits.FindUncommittedReceipt(sender, status.ID)
	if !isUncommitted || receipt.Position < o.Log.Committed() { // HandleLogProgress may not have run yet
		status.State = message.StateDelivered
		return
	}
	o.Log.ScheduleCommit(o.PromotedAt) // at once, since a client waits for it
	status.Reason = "in_flight"
	if receipt.OverdueAt != clock.Never {
		return
	}
	// It has had a failure notice.
	status.State, status.Outcome, status.Reason = message.StateFailed, message.OutcomeUnknown, record.ReasonStorageError.String()
	if receipt.FailureReason != record.ReasonNone {
		status.Reason = receipt.FailureReason.String()
		return
	}
	stored, err := o.events.ReadEvent(receipt.Position)
	if err != nil {
		return
	}
	if stored.Type == record.TypeSettled {
		status.Reason = record.ReasonNoAnswer.String()
	}
	if stored.HasAutoRetry || stored.Type == record.TypeSettled { // a restart would resume the attempts
		status.RetryUntil = o.GetRetryEnd(stored.Deadline, stored.HasAutoRetry)
	}
}
