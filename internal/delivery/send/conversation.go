package send

import (
	"cmp"
	"sort"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// destination is a recipient that at least one conversation sends to.
type destination struct {
	id                identity.AccountID
	firstConversation *conversation // see registry.conversations
	conversationCount int
	pending           admission.Queue
	flow              flow.Destination
	path              pathChoice
	home              identity.RelayTag // of the latest sealed reply
	hintedAt          clock.Instant     // of the latest return hint
	reason            record.Reason     // of the latest failed request
}

func (d *destination) isOpen() bool { return d.flow.State() == flow.StateOpen }

// senderState is what the sending side keeps for each hosted account.
type senderState struct {
	pending     admission.Queue
	flow        flow.Sender
	submissions senderSubmissions
	// formerKeysUntil ends the period in which a client may repeat an idempotency key from before formerKeysLineage.
	formerKeysUntil   clock.Instant
	formerKeysLineage identity.Lineage
}

func getSenderState(sender *core.Account) *senderState {
	if sender.Sending == nil {
		sender.Sending = &senderState{}
	}
	return sender.Sending.(*senderState)
}

// conversation is the sending half of a pair. It exists while the pair has a pending message, an
// unsettled one, or an outcome that is not committed.
type conversation struct {
	conversationKey
	recipientHandle []byte   // in the epoch of the newest message
	inlineHandle    [24]byte // backs a short recipientHandle
	channel         channel
	timer           clock.Timer
	expiryTimer     clock.Timer
	flow            flow.Flow // see correlationSlotBits for its correlation ID
	pending         admission.Queue

	// queue is in order of sequence, and its front is pending. The first sentCount messages have
	// been sent, and flightBytes is the charge of those that are still pending. lostCount of them
	// must be sent again, none before firstLostIndex.
	queue                                deque.Deque[*outgoing]
	sentCount, lostCount, firstLostIndex int
	flightBytes                          int64
	// The first noticedCount messages are overdue or resolved. See dropResolved for failedInQueueCount.
	noticedCount, failedInQueueCount int
	autoRetryCount                   int // of the first messages, which have auto-retry or are resolved
	boundCount                       int // of the first messages, none of which needs a key binding
	loss                             lossEvidence
	retryAt                          clock.Instant // see detectLosses

	unsettled  []*outgoing // failed with an unknown outcome, in order of sequence
	settlement settlement

	forgery    *protocol.Forgery // normally nil
	floor      floorTracker
	cutoff     *cutoffState   // normally nil
	outcomeEnd store.Position // every outcome is committed once Log.Committed reaches it
	// cancellationEnd is the same for its client's cancellations. No request leaves until then, because a later message
	// bars a cancelled one, which a restart would make pending again.
	cancellationEnd store.Position

	pausedUntil   clock.Instant // no message is sent before
	deferralCount uint8         // since the last delivery
	reason        record.Reason

	awaitsWorker      bool // for a key agreement or the disk
	isReady, isClosed bool // see scheduler
}

// requestKind says what a conversation sends next.
type requestKind uint8

const (
	requestNone requestKind = iota
	requestMessage
	requestCancel
)

// findNextRequest keeps a pair within windowBytes of unresolved messages, which the recipient may have
// to hold, and within one message after a deferral. A probe replaces whatever is in flight.
func (c *conversation) findNextRequest(now clock.Instant, windowBytes int64, committed store.Position) requestKind {
	hasSpace := c.flightBytes == 0 || c.flightBytes < windowBytes && c.deferralCount == 0
	isActive := c.queue.Len() > 0 && c.pausedUntil <= now && (c.queue.Front().isCommitted(committed) || c.queue.Front().sharesCommit)
	switch {
	case c.awaitsWorker || c.cancellationEnd > committed:
		return requestNone
	case isActive && !c.destination.isOpen() && c.queue.Front().mayLeave(committed):
		return requestMessage
	case len(c.unsettled) > 0 && c.settlement.dueAt <= now && c.countCancellable() > 0 && c.unsettled[0].failureEnd <= committed:
		return requestCancel
	case !isActive || !c.destination.isOpen():
	case c.lostCount > 0 && c.queue.At(c.seekNextMessage()).mayLeave(committed):
		return requestMessage
	case c.lostCount == 0 && c.sentCount < c.queue.Len() && hasSpace && c.queue.At(c.sentCount).mayLeave(committed) && !c.awaitsKeyBinding(c.sentCount):
		return requestMessage
	}
	return requestNone
}

// awaitsCommit reports whether the oldest pending message is not committed.
func (c *conversation) awaitsCommit(committed store.Position) bool {
	return c.queue.Len() > 0 && !c.queue.Front().isCommitted(committed)
}

// GetDeadline returns when the conversation must next be served.
func (c *conversation) getDeadline(now clock.Instant) clock.Instant {
	deadline := c.retryAt
	if c.queue.Len() > 0 && c.pausedUntil > now {
		deadline = min(deadline, c.pausedUntil)
	}
	if len(c.unsettled) > 0 && c.settlement.dueAt > now {
		deadline = min(deadline, c.settlement.dueAt)
	}
	return deadline
}

// seekNextMessage returns the index of the oldest lost message, or else of the oldest unsent one. It is
// the length of the queue if all that remain have an outcome.
func (c *conversation) seekNextMessage() int {
	if c.lostCount > 0 {
		for c.queue.At(c.firstLostIndex).state != attemptLost {
			c.firstLostIndex++
		}
		return c.firstLostIndex
	}
	for c.sentCount < c.queue.Len() && !c.queue.At(c.sentCount).IsPending() {
		c.sentCount++
	}
	return c.sentCount
}

// setState sets the state of a message's latest attempt.
func (c *conversation) setState(changed *outgoing, state attemptState) {
	if changed.state == attemptLost {
		c.lostCount--
	}
	if state == attemptLost {
		c.lostCount++
	}
	changed.state = state
}

func (c *conversation) markSent(index int) {
	sent := c.queue.At(index)
	c.setState(sent, attemptInFlight)
	if index == c.sentCount {
		c.sentCount++
		c.flightBytes += sent.getCharge()
	}
}

func (c *conversation) markLost(index int) {
	c.setState(c.queue.At(index), attemptLost)
	c.firstLostIndex = min(c.firstLostIndex, index)
}

func (c *conversation) forgetHeld() {
	for index := range c.sentCount {
		if sent := c.queue.At(index); sent.state == attemptHeld {
			c.setState(sent, attemptInFlight)
		}
	}
}

// rewindWindow marks every message as unsent. The caller releases their requests in flow control.
func (c *conversation) rewindWindow() {
	for index := range c.sentCount {
		c.setState(c.queue.At(index), attemptNone)
	}
	c.sentCount, c.flightBytes, c.retryAt = 0, 0, clock.Never
	c.loss.highestHeld = protocol.Sequence{}
	c.loss.reportedFailure = 0
}

func (c *conversation) getQueues() admission.Queues {
	return admission.Queues{Sender: &getSenderState(c.sender).pending, Destination: &c.destination.pending, Pair: &c.pending}
}

// isStalled reports whether the recipient is unreachable or has asked the sender to wait.
func (c *conversation) isStalled() bool { return c.flow.IsStalled() || c.deferralCount > 0 }

// getReason returns why the conversation's messages are waiting, if they are.
func (c *conversation) getReason() record.Reason {
	if !c.destination.isOpen() {
		return cmp.Or(c.reason, c.destination.reason, record.ReasonNoAnswer)
	}
	return c.reason
}

// findPending returns the index in the queue of the pending message with that sequence, or -1.
func (c *conversation) findPending(sequence protocol.Sequence) int {
	index, length := 0, c.queue.Len()
	if length > 1 && c.queue.Front().Sequence() != sequence {
		index = sort.Search(length, func(index int) bool { return !c.queue.At(index).Sequence().Less(sequence) })
	}
	if index == length || c.queue.At(index).Sequence() != sequence || !c.queue.At(index).IsPending() {
		return -1
	}
	return index
}

// findPrevious returns protocol.Message.Previous for the message at index.
func (c *conversation) findPrevious(index int) protocol.Sequence {
	for index--; index >= 0; index-- {
		if earlier := c.queue.At(index); earlier.IsPending() {
			return earlier.Sequence()
		}
	}
	return protocol.Sequence{}
}
