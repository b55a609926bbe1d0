package delivery

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
)

const (
	// sendQuantum is how many messages a conversation sends before the next one has its turn.
	sendQuantum = 64
	// backpressurePause is the wait after the first hop's send buffer was full.
	backpressurePause  = 5 * time.Millisecond
	commitPollInterval = 50 * time.Millisecond
	initialDeferral    = 50 * time.Millisecond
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
	sendDelayed             // the conversation is served again when the pacer allows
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
		c.awaitsKey, c.channel, c.cancelAt = false, channel{binding: binding, key: key}, now
		e.scheduler.markReady(c)
		if c.isParked && !c.isClosed {
			e.expediteProbe(now, c)
		}
	})
}

// fillWindow sends the messages that have not been sent, as far as the window allows. After a
// deferral the window is one message.
func (e *Engine) fillWindow(now clock.Instant, c *conversation) {
	for quantum := sendQuantum; c.sentCount < c.queue.Len(); quantum-- {
		next := c.queue.At(c.sentCount)
		switch {
		case c.flightBytes >= e.limits.WindowBytes || c.deferralCount > 0 && c.flightBytes > 0:
			return
		case quantum == 0:
			e.scheduler.markReady(c)
			return
		case !next.isPending():
			c.sentCount++
			continue
		}
		switch result := e.transmitNext(now, c); {
		case result == sendAwaited || result == sendDelayed:
			return
		case result == sendBlocked:
			e.deferConversation(now, c)
			return
		case result == sendRejected && c.flightBytes > 0:
			c.pausedUntil = now.Add(backpressurePause)
			return
		case result == sendRejected:
			e.applyFailureHint(now, c, record.ReasonNoRoute)
		}
		c.sentCount++
		c.flightBytes += next.getCharge()
		c.retryAt = min(c.retryAt, now.Add(e.computeAttemptTimeout(c)))
	}
}

// deferConversation pauses a conversation whose recipient or epoch is not ready.
func (e *Engine) deferConversation(now clock.Instant, c *conversation) {
	c.pausedUntil = now.Add(e.computeBackoff(initialDeferral, c.deferralCount))
	c.deferralCount = min(c.deferralCount+1, maxFailureCount)
	e.markWaiting(c)
}

// transmitNext sends the first message that is not in the window.
func (e *Engine) transmitNext(now clock.Instant, c *conversation) sendResult {
	if !c.queue.At(c.sentCount).isWaiting {
		return e.transmitMessage(now, c, c.sentCount)
	}
	if c.expeditedCount == 0 || now >= c.expeditedUntil {
		return e.sendBacklog(now, c, func() sendResult { return e.transmitMessage(now, c, c.sentCount) })
	}
	result := e.transmitPaced(now, c, c.sentCount, classRepair)
	if result == sendStarted {
		c.expeditedCount--
	}
	return result
}

func (e *Engine) transmitPaced(now clock.Instant, c *conversation, index int, class requestClass) sendResult {
	return e.sendPaced(now, c, class, func() sendResult { return e.transmitMessage(now, c, index) })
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
	sent.firstSentAt, sent.sentAt, sent.isHeld = cmp.Or(sent.firstSentAt, now), now, false
	attempt := protocol.Message{
		Descriptor: sent.Descriptor, Previous: c.findPrevious(index), Floor: c.computeFloor(e.log.Committed()),
		Attempt: sent.attempts, Content: stored.Content,
	}
	if c.channel.local != nil {
		e.receiveMessage(now, &source{
			recipient: c.channel.local, sender: c.sender.id, senderHandle: pinned.Snapshot.Handle(c.channel.binding.Sender),
			epochNumber: pinned.Number, route: replyRoute{local: c},
		}, &attempt)
	} else if e.buffers.plaintext = attempt.Append(e.buffers.plaintext[:0]); !e.sendRequest(now, c, pinned, sent, sent.attempts > 1) {
		if index == c.sentCount && c.flightBytes > 0 {
			sent.attempts-- // backpressure on a working path is no reason to vary the path
		}
		return sendRejected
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
	chosen := e.chooseVariation(now, c.destination, isRetry)
	subject.variation, c.destination.isWatched = chosen, false
	return e.network.Send(now, forward.Request{
		Service: forward.ServiceDelivery, Epoch: held, Target: c.channel.binding.Recipient, Token: c.token,
		Scatter: chosen != shortestPath && chosen%2 == 0, VaryPath: chosen != shortestPath, Variation: uint16(chosen),
		Payload: e.sealer.SealRequest(c.channel.key, c.channel.binding, e.buffers.plaintext),
	})
}
