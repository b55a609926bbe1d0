package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

var (
	errStorageFull = refuseTemporarily(message.CodeOverloaded, "the relay's storage is full or behind")
	errBacklog     = refuseTemporarily(message.CodeOverloaded, "this account's or recipient's share of the relay's send queue is full")
	errCongestion  = refuseTemporarily(message.CodeOverloaded, "the relay's links are congested")
	errDestination = refuseTemporarily(message.CodeOverloaded, "too many messages are waiting for this recipient")
	errOwnEvents   = refuseTemporarily(message.CodeOverloaded, "this account has too many unacknowledged events; acknowledge them with each of its tokens")
)

// admitMessage returns why the relay cannot take one more message from sender to recipient, or nil.
func (e *Engine) admitMessage(now clock.Instant, sender *account, recipient identity.AccountID) error {
	if refusal := e.checkAdmission(); refusal != nil {
		e.counters.refusedNotReady.Increment()
		return refusal
	}
	limits, ownBytes := &e.limits, sender.state.ownBytes
	if !e.log.HasRoom() || e.outbox.history.Len() >= limits.MaxHistoryMessages {
		e.expireOutbox(now)
		e.checkCompaction(now)
		e.counters.refusedStorage.Increment()
		return errStorageFull
	}
	if ownBytes >= limits.MailboxBytes || exceedsShare(ownBytes, e.inbox.eventBytes, limits.TotalMailboxBytes) {
		e.counters.refusedMailbox.Increment()
		return errOwnEvents
	}
	if e.getCongestion(now).IsSevere() {
		e.counters.refusedCongestion.Increment()
		return errCongestion
	}
	return e.checkQueues(now, sender, recipient)
}

// checkQueues applies the limits on pending messages.
func (e *Engine) checkQueues(now clock.Instant, sender *account, recipient identity.AccountID) error {
	target := e.scheduler.destinations[recipient]
	c := e.scheduler.findConversation(sender, target)
	isStalled := target != nil && target.isUnreachable || c != nil && c.isStalled()
	switch {
	case target != nil && e.isDestinationFull(sender, target, c.getCounts(), isStalled):
		e.counters.refusedDestination.Increment()
		return errDestination
	case isStalled && e.isWaitingQueueFull(now, target), !isStalled && e.isActiveQueueFull(now, sender, target):
		e.counters.refusedBacklog.Increment()
		return errBacklog
	}
	return nil
}

func (e *Engine) isDestinationFull(sender *account, target *destination, pair pendingCounts, isStalled bool) bool {
	// A quarter of the queue is reserved for destinations that are not known to be stalled.
	ownCount, stalledLimit := max(sender.state.pending.getTotal(), target.pending.getTotal()), e.limits.PendingMessages/4*3
	return exceedsShare(pair.getTotal(), target.pending.getTotal(), e.limits.PendingPerDestination) ||
		isStalled && exceedsShare(ownCount, e.outbox.pending.getTotal(), stalledLimit)
}

// isActiveQueueFull decides on a message that would be active. target is nil if it has no conversation.
func (e *Engine) isActiveQueueFull(now clock.Instant, sender *account, target *destination) bool {
	load, total := &e.outbox.load, e.outbox.pending
	throughput, congestion := e.outbox.measureThroughput(now), e.getCongestion(now)
	ownCount := sender.state.pending.active
	isStanding := load.all.hasStandingQueue(now, total, throughput, congestion)
	areOthersStanding := load.others.hasStandingQueue(now, load.excludeLargest(total), throughput, congestion)
	if target != load.mostActive {
		isStanding = areOthersStanding
		ownCount -= e.scheduler.findConversation(sender, load.mostActive).getCounts().active
	}
	ownCount = max(ownCount, target.getCounts().active)
	return total.getTotal() >= e.limits.PendingMessages || isStanding && ownCount > 0 && now >= load.burstUntil ||
		exceedsShare(ownCount, total.active, e.limits.ActiveMessages+2*throughput)
}

// isWaitingQueueFull decides on a message for a stalled destination. One that is probably down, and
// not only slow, adds nothing to the congestion.
func (e *Engine) isWaitingQueueFull(now clock.Instant, target *destination) bool {
	isOffline := target.isUnreachable && (target.isWatched || now.Sub(target.unreachableAt) > e.limits.MaxProbeInterval.Duration)
	switch load := &e.outbox.load; {
	case isOffline || now < load.burstUntil || !e.getCongestion(now).IsPresent():
		return false
	case target == load.mostWaiting:
		return load.all.hasStalledQueue(now, e.outbox.pending)
	default:
		return load.others.hasStalledQueue(now, load.excludeLargest(e.outbox.pending))
	}
}
