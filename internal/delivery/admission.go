package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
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
	case isStalled && e.isWaitingQueueFull(now, target), !isStalled && (e.hasStandingQueue(now, sender, target, recipient) || e.isActiveQueueFull(now, sender, target)):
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

// isActiveQueueFull applies the fixed limits to a message that would be active. target is nil if it
// has no conversation. A sender's share is larger than a destination's, so that one cannot fill it.
func (e *Engine) isActiveQueueFull(now clock.Instant, sender *account, target *destination) bool {
	total, ownCount := e.outbox.pending, max(sender.state.pending.active/3, target.getCounts().active)
	return total.getTotal() >= e.limits.PendingMessages ||
		exceedsShare(ownCount, total.active, e.limits.ActiveMessages+2*e.outbox.measureThroughput(now))
}

// hasStandingQueue reports whether a message would join seconds of work that are not a burst. On a
// slow relay Limits.ActiveMessages is far more than that: its messages would time out in queues, and
// their retries would displace first attempts.
func (e *Engine) hasStandingQueue(now clock.Instant, sender *account, target *destination, recipient identity.AccountID) bool {
	shared, congestion := &e.outbox.shared, e.getCongestion(now)
	e.updateSharedQueue(now)
	exceedsLimit := func(length int) bool {
		seconds := length / shared.shortCount
		return seconds >= maxActiveSeconds || seconds >= maxNewPairSeconds && e.needsAgreement(sender, recipient)
	}
	length := shared.active
	switch {
	case now < shared.burstUntil:
		return false
	case e.hasLongQueue(target) && !isBurst(now, target.shortAt, congestion) && exceedsLimit(e.outbox.pending.active):
		return true
	case sender.state.pending.active == 0:
		return false
	case congestion.IsPresent() && now < shared.overloadedUntil:
		length *= 2 // the limits allow for a stall, but this overload lasts
	case isBurst(now, shared.shortAt, congestion) && e.measureCommitWait(now) < maxBurstCommitWait:
		return false
	}
	if !exceedsLimit(length) {
		return false
	}
	shared.overloadedUntil = now.Add(burstDuration)
	return true
}

// needsAgreement reports whether a message in the active epoch would cause a key agreement.
func (e *Engine) needsAgreement(sender *account, recipient identity.AccountID) bool {
	active := e.epochs.active
	index, _ := active.Snapshot.FindID(recipient)
	return !e.accounts.byID[recipient].isServed() &&
		!e.keyring.HasKey(sealing.Pair{Local: sender.locate(active).key, Remote: active.Snapshot.PublicKey(index)})
}

// isWaitingQueueFull decides on a message for a stalled destination. One that is probably down, and
// not only slow, adds nothing to the congestion.
func (e *Engine) isWaitingQueueFull(now clock.Instant, target *destination) bool {
	isOffline := target.isUnreachable && (target.isWatched || now.Sub(target.unreachableAt) > e.limits.MaxProbeInterval.Duration)
	shared := &e.outbox.shared
	if isOffline || now < shared.burstUntil || !e.getCongestion(now).IsPresent() {
		return false
	}
	return max(shared.countStalled(now), target.pending.getTotal()) >= maxStalledSeconds*shared.shortCount
}
