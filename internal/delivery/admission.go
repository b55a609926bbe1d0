package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// minSustainedCount is the number of active messages that even an idle relay admits.
const minSustainedCount = 128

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

func (e *Engine) checkQueues(now clock.Instant, sender *account, recipient identity.AccountID) error {
	limits, box := &e.limits, &e.outbox
	pendingCount, ownPendingCount := box.activeCount+box.waitingCount, sender.state.activeCount+sender.state.waitingCount
	ownActiveCount := sender.state.activeCount
	if target := e.scheduler.destinations[recipient]; target != nil {
		conversationCount, isStalled := 0, target.isUnreachable
		if existing := e.scheduler.findConversation(sender, target); existing != nil {
			conversationCount, isStalled = existing.queue.Len(), isStalled || existing.isStalled()
		}
		// A quarter of the queue is reserved for destinations that are not known to be stalled.
		if exceedsShare(conversationCount, target.pendingCount, limits.PendingPerDestination) ||
			isStalled && exceedsShare(max(ownPendingCount, target.pendingCount), pendingCount, limits.PendingMessages/4*3) {
			e.counters.refusedDestination.Increment()
			return errDestination
		}
		if isStalled && !e.isOffline(now, target) && e.hasStalledQueue(now) {
			e.counters.refusedBacklog.Increment()
			return errBacklog
		} else if isStalled {
			return nil
		}
		ownActiveCount = max(ownActiveCount, target.activeCount)
	}
	activeLimit := limits.ActiveMessages + 2*box.measureThroughput(now)
	if pendingCount >= limits.PendingMessages || exceedsShare(ownActiveCount, box.activeCount, activeLimit) ||
		e.hasStandingQueue(now) && ownActiveCount > 0 {
		e.counters.refusedBacklog.Increment()
		return errBacklog
	}
	return nil
}

// isOffline reports whether a stalled destination is probably down, and not only slow.
func (e *Engine) isOffline(now clock.Instant, target *destination) bool {
	return target.isUnreachable && (target.isWatched || now.Sub(target.unreachableAt) > e.limits.MaxProbeInterval.Duration)
}

// hasStalledQueue reports whether the present congestion has stalled too many messages. Those that
// waited before it began, as for offline recipients, do not count.
func (e *Engine) hasStalledQueue(now clock.Instant) bool {
	const maxCongestionGap = 30 * time.Second
	box := &e.outbox
	if !e.getCongestion(now).IsPresent() {
		return false
	}
	if now >= box.congestedUntil || box.waitingCount < box.earlierWaitingCount {
		box.earlierWaitingCount = box.waitingCount
	}
	box.congestedUntil = now.Add(maxCongestionGap)
	return box.activeCount+box.waitingCount-box.earlierWaitingCount >= 2*max(box.sustainedCount, minSustainedCount)
}

// hasStandingQueue reports whether the active messages are over two seconds of work, and have been
// over one second of work for longer than a burst. On a slow relay Limits.ActiveMessages is far more
// than that: its messages would time out in queues, and their retries would displace first attempts.
func (e *Engine) hasStandingQueue(now clock.Instant) bool {
	const burstDuration, toleratedCongestion = time.Second, 2
	box, congestion := &e.outbox, e.getCongestion(now)
	sustainedCount := minSustainedCount + 2*box.measureThroughput(now)
	if box.activeCount < sustainedCount/2 {
		box.shortQueueAt, box.sustainedCount, box.wasCongested = now, sustainedCount*3/2, false
	}
	// Behind a long queue, receipts pause and then come in bursts. Neither is the capacity, so after
	// congestion the limit does not grow until the queue has been short. On a long path it must grow.
	if box.wasCongested = box.wasCongested || congestion.IsPresent(); !box.wasCongested {
		box.sustainedCount = max(box.sustainedCount, sustainedCount)
	}
	if congestion > toleratedCongestion { // a burst would only add to the links' queues
		return box.activeCount >= box.sustainedCount*2/3
	}
	return box.activeCount >= box.sustainedCount && now.Sub(box.shortQueueAt) > burstDuration
}
