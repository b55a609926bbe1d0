package delivery

import (
	"cmp"
	"sort"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/store"
)

// conversation is the sending half of a pair. It exists while the pair has a pending message, an
// unsettled one, or an outcome that is not committed.
type conversation struct {
	conversationKey
	token           uint64   // see tokenSlotBits
	recipientHandle []byte   // in the epoch of the newest message
	inlineHandle    [24]byte // backs a short recipientHandle
	channel         channel
	timer           clock.Timer

	// queue is in order of sequence, and its front is pending. The first sentCount messages have
	// been sent, and flightBytes is the charge of those that are still pending.
	queue       deque.Deque[*outgoing]
	sentCount   int
	flightBytes int64
	pending     pendingCounts
	unsettled   []*outgoing // failed with an unknown outcome, in order of sequence

	floor      floorTracker
	outcomeEnd store.Position // every outcome is committed once Log.Committed reaches it

	// Evidence of loss from the recipient's answers.
	highestDelivered, highestHeld, peerWatermark protocol.Sequence
	deliveredSentAt                              clock.Instant // of the latest attempt that was delivered

	retryAt, pausedUntil, cancelAt clock.Instant
	cancelledAt                    clock.Instant // of the last cancel request, if it is unanswered
	cancelCount                    uint32        // since the last settlement
	expeditedUntil                 clock.Instant // see expeditedPerMessage
	expeditedCount                 uint8
	pacedCount                     uint32 // unanswered requests that the pacer has charged
	timeoutCount                   uint8  // since the last answer
	deferralCount                  uint8  // since the last delivery
	reason                         record.Reason
	hasFailureHint                 bool // a transit relay reported a failure since the last answer

	isReady, isParked, awaitsKey, isClosed bool
	awaitsTurn                             bool // it is in pacing.queue
	awaitsCredit                           bool // it is in drain.queue
	isCancelDue                            bool // a cancel request waits for that turn or credit
}

// floorTracker computes protocol.Message.Floor. The floor may pass a message only after its outcome
// is known and committed: until then, a restarted sender could ask the recipient about it again.
type floorTracker struct {
	current, next protocol.Sequence
	nextEnd       store.Position // next becomes current once Log.Committed reaches it
	retryCount    int            // pending retries, whose origins the floor must not pass
}

func (c *conversation) computeFloor(committed store.Position) protocol.Sequence {
	floor := &c.floor
	if committed < floor.nextEnd {
		return floor.current
	}
	floor.current = floor.next
	if len(c.unsettled) == 0 && floor.retryCount == 0 {
		floor.next, floor.nextEnd = c.queue.Front().Sequence, c.outcomeEnd
		if committed >= floor.nextEnd {
			floor.current = floor.next
		}
	}
	return floor.current
}

// isStalled reports whether the recipient is unreachable or has asked the sender to wait.
func (c *conversation) isStalled() bool { return c.isParked || c.deferralCount > 0 }

// getReason returns why the conversation's messages are waiting, if they are.
func (c *conversation) getReason() record.Reason {
	if c.isParked {
		return cmp.Or(c.reason, c.destination.reason, record.ReasonNoAnswer)
	}
	return c.reason
}

// findPending returns the index in the queue of the pending message with that sequence, or -1.
func (c *conversation) findPending(sequence protocol.Sequence) int {
	index, length := 0, c.queue.Len()
	if length > 1 && c.queue.Front().Sequence != sequence {
		index = sort.Search(length, func(index int) bool { return !c.queue.At(index).Sequence.Less(sequence) })
	}
	if index == length || c.queue.At(index).Sequence != sequence || !c.queue.At(index).isPending() {
		return -1
	}
	return index
}

// findPrevious returns protocol.Message.Previous for the message at index.
func (c *conversation) findPrevious(index int) protocol.Sequence {
	for index--; index >= 0; index-- {
		if earlier := c.queue.At(index); earlier.isPending() {
			return earlier.Sequence
		}
	}
	return protocol.Sequence{}
}

// rewindWindow marks every message as unsent.
func (c *conversation) rewindWindow() {
	c.sentCount, c.flightBytes, c.retryAt = 0, 0, clock.Never
	c.highestHeld, c.timeoutCount, c.hasFailureHint = protocol.Sequence{}, 0, false
}

// enqueueMessage appends a pending message whose sequence is the conversation's highest.
func (e *Engine) enqueueMessage(now clock.Instant, c *conversation, added *outgoing) {
	if c.destination.isUnreachable {
		e.parkConversation(now, c)
		if e.takeNewMessageProbe(now, c.destination) {
			e.expediteProbe(now, c)
		}
	}
	added.conversation, added.isWaiting = c, added.isWaiting || c.isStalled()
	if added.isShared = !e.hasLongQueue(c.destination); added.isShared {
		c.destination.shortAt = now
	}
	c.queue.PushBack(added)
	e.countPending(added, 1)
	e.scheduler.markReady(c)
}

// dequeueMessage gives the pending message at index its outcome, and removes it from the queue.
// A delivered message is valid only until the next one is created.
func (e *Engine) dequeueMessage(c *conversation, index int, outcome record.Outcome) *outgoing {
	removed := c.queue.At(index)
	e.countPending(removed, -1)
	e.outbox.setOutcome(removed, outcome)
	removed.conversation = nil
	if index < c.sentCount {
		c.flightBytes -= removed.getCharge()
	}
	for c.queue.Len() > 0 && !c.queue.Front().isPending() {
		// A message with a reason has failed, and outbox.failures refers to it.
		if resolved := c.queue.PopFront(); resolved.outcome == record.OutcomeYes && resolved.reason == record.ReasonNone {
			e.outbox.spareMessages.put(resolved)
		}
		c.sentCount = max(0, c.sentCount-1)
	}
	if c.sentCount == 0 {
		c.retryAt = clock.Never
	}
	return removed
}

// markWaiting moves a stalled conversation's active messages, which are a suffix of its queue, to
// the waiting count.
func (e *Engine) markWaiting(c *conversation) {
	for index := c.queue.Len() - 1; index >= 0 && !c.queue.At(index).isWaiting; index-- {
		if queued := c.queue.At(index); queued.isPending() {
			e.countPending(queued, -1)
			queued.isWaiting = true
			e.countPending(queued, 1)
		}
	}
}

// serveConversation does whatever is due, and sets the conversation's timer.
func (e *Engine) serveConversation(now clock.Instant, c *conversation) {
	for c.queue.Len() > 0 && c.queue.Front().expiresAt <= now {
		e.expireMessage(now, c)
	}
	if !c.isParked && c.retryAt <= now {
		e.handleRetryTimer(now, c)
	}
	if !c.isParked && c.pausedUntil <= now {
		e.fillWindow(now, c)
	}
	if len(c.unsettled) > 0 && c.cancelAt <= now {
		e.sendCancels(now, c)
	}
	wakeAt := clock.Never
	if len(c.unsettled) > 0 {
		wakeAt = c.cancelAt
	}
	if c.queue.Len() > 0 {
		wakeAt = min(wakeAt, c.queue.Front().expiresAt)
		if !c.isParked {
			wakeAt = min(wakeAt, c.retryAt)
		}
		if c.pausedUntil > now {
			wakeAt = min(wakeAt, c.pausedUntil)
		}
	}
	e.scheduler.timers.SetTimer(&c.timer, timerOwner{conversation: c}, wakeAt)
	e.closeIfFinished(c)
}
