package delivery

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
)

const (
	// backpressurePause is the wait after the first hop's send buffer was full.
	backpressurePause  = 5 * time.Millisecond
	commitPollInterval = 50 * time.Millisecond
	initialDeferral    = 50 * time.Millisecond
	maxDeferralCount   = 20 // keeps the doubled initialDeferral from overflowing
)

// channel is how a conversation reaches its recipient in one epoch.
type channel struct {
	binding sealing.Binding
	key     sealing.Key // zero if the recipient is local
	local   *account    // the recipient if this relay hosts it, in which case nothing is sealed
}

// sendResult is the result of trying to send a request.
type sendResult uint8

const (
	sendStarted  sendResult = iota
	sendRejected            // the forwarder has no usable first hop
	sendAwaited             // the conversation is served again after a key agreement or a commit
	sendBlocked             // the epoch, a key or the record is unavailable: see conversation.reason
)

// openChannel sets c.channel for an epoch.
func (e *Engine) openChannel(now clock.Instant, c *conversation, held *epoch.Epoch) sendResult {
	if held == nil {
		c.reason = record.ReasonEpochUnavailable
		return sendBlocked
	}
	if c.channel.binding.Epoch == held.Tag && (!c.channel.key.IsZero() || c.channel.local.isServed()) {
		return sendStarted
	}
	own := c.sender.locate(held)
	recipient, found := held.Snapshot.FindID(c.destination.id)
	if own.key == nil || !found {
		c.reason = record.ReasonKeyUnusable
		return sendBlocked
	}
	binding := sealing.Binding{Epoch: held.Tag, Sender: own.index, Recipient: recipient}
	pair := sealing.Pair{Local: own.key, Remote: held.Snapshot.PublicKey(recipient)}
	if local := e.accounts.byID[c.destination.id]; local.isServed() && local.findKey(pair.Remote) != nil {
		c.channel = channel{binding: binding, local: local}
		return sendStarted
	}
	key, ready := e.keyring.GetKey(now, pair)
	switch {
	case !ready:
		e.awaitChannel(c, binding, pair)
		return sendAwaited
	case key.IsZero():
		c.reason = record.ReasonKeyUnusable
		return sendBlocked
	}
	c.channel = channel{binding: binding, key: key}
	return sendStarted
}

func (e *Engine) awaitChannel(c *conversation, binding sealing.Binding, pair sealing.Pair) {
	if c.awaitsKey {
		return
	}
	c.awaitsKey = true
	e.keyring.AwaitKey(pair, func(now clock.Instant, key sealing.Key) {
		c.awaitsKey, c.channel = false, channel{binding: binding, key: key}
		e.scheduler.markReady(c)
	})
}

// sendMessage uses grant for the next message of c.
func (e *Engine) sendMessage(now clock.Instant, c *conversation, grant flow.Grant) {
	if !c.destination.isOpen() { // the probe is the oldest message
		c.rewindWindow()
		e.flow.ReleaseAll(now, &c.flow)
	}
	index := c.seekNextMessage()
	if index == c.queue.Len() {
		return
	}
	next := c.queue.At(index)
	isPathWorking := index > 0 && index == c.sentCount
	switch result := e.transmitMessage(now, c, index); {
	case result == sendAwaited:
	case result == sendBlocked:
		e.deferConversation(now, c)
	case result == sendRejected && isPathWorking:
		next.attempts-- // backpressure is no reason to vary the path
		c.pausedUntil = now.Add(backpressurePause)
	default:
		c.markSent(index)
		next.ticket = e.recordRequest(now, c, grant, next.getCharge(), result)
	}
}

// recordRequest starts the timeout of a request. One that the forwarder has rejected fails like one
// that the next relay rejects.
func (e *Engine) recordRequest(now clock.Instant, c *conversation, grant flow.Grant, byteCount int64, result sendResult) flow.Ticket {
	if !c.destination.isOpen() {
		e.counters.probes.Increment()
	}
	ticket := e.flow.RecordSend(now, grant, byteCount)
	c.retryAt = min(c.retryAt, now.Add(e.flow.GetTimeout(now, &c.flow)))
	if result == sendRejected {
		e.applyFailureReport(now, c, flow.FailureNoRoute)
	}
	return ticket
}

// deferConversation pauses a conversation whose recipient or epoch is not ready.
func (e *Engine) deferConversation(now clock.Instant, c *conversation) {
	c.pausedUntil = now.Add(e.flow.AddJitter(min(initialDeferral<<c.deferralCount, e.limits.ProbeInterval.Duration)))
	c.deferralCount = min(c.deferralCount+1, maxDeferralCount)
	e.markWaiting(c)
}

// transmitMessage makes one attempt to deliver the pending message at index.
func (e *Engine) transmitMessage(now clock.Instant, c *conversation, index int) sendResult {
	sent := c.queue.At(index)
	if sent.awaitsCommit && sent.position >= e.log.Committed() {
		c.pausedUntil = now.Add(commitPollInterval)
		return sendAwaited
	}
	pinned := e.epochs.findByNumber(sent.epoch)
	if result := e.openChannel(now, c, pinned); result != sendStarted {
		return result
	}
	stored, err := e.readEvent(sent.position)
	if err != nil {
		c.reason = record.ReasonStorageError
		return sendBlocked
	}
	sent.attempts++
	sent.firstSentAt, sent.sentAt = cmp.Or(sent.firstSentAt, now), now
	attempt := protocol.Message{
		Descriptor: sent.Descriptor, Previous: c.findPrevious(index), Floor: c.computeFloor(e.log.Committed()),
		Attempt: sent.attempts, Content: stored.Content,
	}
	if c.channel.local != nil {
		e.receiveMessage(now, &source{
			recipient: c.channel.local, sender: c.sender.id, senderHandle: pinned.Snapshot.Handle(c.channel.binding.Sender),
			epochNumber: pinned.Number, route: replyRoute{local: c},
		}, &attempt)
	} else {
		e.buffers.plaintext = attempt.Append(e.buffers.plaintext[:0])
		if !e.sendRequest(now, c, pinned, sent, sent.attempts > 1) {
			return sendRejected
		}
	}
	sent.mayHaveArrived = true
	if sent.attempts == 1 {
		e.counters.firstAttempts.Increment()
	} else {
		e.counters.retransmissions.Increment()
	}
	return sendStarted
}

// sendRequest seals and sends buffers.plaintext, which is about subject.
func (e *Engine) sendRequest(now clock.Instant, c *conversation, held *epoch.Epoch, subject *outgoing, isRetry bool) bool {
	chosen := c.destination.path.chooseVariation(now, e.random, isRetry, c.destination.flow.State() == flow.StateAbsent)
	subject.variation = chosen
	return e.network.Send(now, forward.Request{
		Service: forward.ServiceDelivery, Epoch: held, Target: c.channel.binding.Recipient, Token: c.flow.Token(),
		Scatter: chosen != shortestPath && chosen%2 == 0, VaryPath: chosen != shortestPath, Variation: uint16(chosen),
		Payload: e.sealer.SealRequest(c.channel.key, c.channel.binding, e.buffers.plaintext),
	})
}
