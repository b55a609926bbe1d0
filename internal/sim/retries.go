package sim

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

// The history covers one send of a message. A reissued message is one that its client may cancel and retry any number of
// times, within the round trips of its delivery. The history counts it as refused, and the retryLedger checks it. From
// Plan.QuietAt on the client retries each one that has failed, so all must arrive, and a false "no" shows as a second copy.

// Block makes Recipient block Sender for Duration. Both need a client.
type Block struct {
	Offset, Duration  time.Duration
	Sender, Recipient workload.Account
}

// isReissued reports whether the message of a row of the trace is among Plan.ReissuedPercent, or can fail before
// its deadline: by a block, or as the refused delivery of a list.
func (p *Plan) isReissued(number history.Number) bool {
	if p.ReissuedPercent == 0 || p.Workload.Trace[number].Offset() >= p.QuietAt {
		return false
	}
	start, end := p.Workload.FindMessageRows(int(number))
	row := p.Workload.Trace[start]
	return int(fixed.Hash(uint64(start)<<32)%100) < p.ReissuedPercent || end-start > 1 ||
		slices.ContainsFunc(p.Blocks, func(block Block) bool { return block.Sender == row.Sender && block.Recipient == row.Recipient })
}

// retryLedger has every delivery of a plan with ReissuedPercent, so that it can compare the order of both kinds.
type retryLedger struct {
	messages   map[message.ID]*ledgerMessage
	deliveries map[deliveryName]*ledgerDelivery
	saved      []*ledgerDelivery // in order of their sent events
	arrivals   []*ledgerDelivery
}

type ledgerMessage struct {
	isReissued bool
	retriedAt  time.Duration // offset of the latest request, whatever its result; 0 without one
}

type ledgerDelivery struct {
	*ledgerMessage
	name         deliveryName
	sender       workload.Account
	savedRank    int // its position in retryLedger.saved, from 1
	receiveCount int
	mayBeRetry   bool            // its arrival follows a request for a retry
	outcome      message.Outcome // of the latest notice
}

func (l *retryLedger) getMessage(id message.ID) *ledgerMessage {
	if l.messages[id] == nil {
		l.messages[id] = &ledgerMessage{}
	}
	return l.messages[id]
}

func (l *retryLedger) getDelivery(name deliveryName) *ledgerDelivery {
	if l.deliveries[name] == nil {
		l.deliveries[name] = &ledgerDelivery{ledgerMessage: l.getMessage(name.id), name: name}
	}
	return l.deliveries[name]
}

// recordLedgerReply takes a confirmed send, and reports whether the history omits it.
func (w *world) recordLedgerReply(offset time.Duration, number history.Number, id message.ID) (isReissued bool) {
	if !w.plan.isReissued(number) {
		return false
	}
	delivery := w.checker.ledger.getDelivery(w.nameRow(id, number))
	delivery.isReissued, delivery.sender = true, w.plan.Workload.Trace[number].Sender
	w.recorder.RecordRefused(offset, number, "reissued")
	return true
}

// recordLedgerEvent reports whether the history omits event.
func (w *world) recordLedgerEvent(account workload.Account, event *message.Event) (isReissued bool) {
	if w.plan.ReissuedPercent == 0 || event.Type == message.EventDataLoss {
		return false
	}
	ledger := &w.checker.ledger
	owner := ledger.getMessage(event.ID)
	switch event.Type {
	case message.EventSent:
		for number := range w.recorder.ListRows(w.recorder.IdentifyContent(&event.Content)) {
			saved := ledger.getDelivery(w.nameRow(event.ID, number))
			if saved.savedRank != 0 {
				w.checker.addViolation("P2: message %s has two sent events", event.ID)
			}
			ledger.saved = append(ledger.saved, saved)
			saved.sender, saved.savedRank, owner.isReissued = account, len(ledger.saved), w.plan.isReissued(number)
		}
	case message.EventMessage:
		arrived := ledger.getDelivery(w.nameDelivery(account, event))
		if arrived.receiveCount++; arrived.receiveCount > 1 {
			w.checker.addViolation("P2: account %d has received message %s twice", account, event.ID)
		}
		arrived.mayBeRetry = owner.retriedAt != 0
		ledger.arrivals, owner.isReissued = append(ledger.arrivals, arrived), w.plan.isReissued(w.recorder.IdentifyContent(&event.Content))
	default:
		noticed := ledger.getDelivery(w.nameDelivery(account, event))
		if noticed.outcome == message.OutcomeYes {
			w.checker.addViolation("P1: message %s to account %d has a %s event after its delivery", event.ID, noticed.name.recipient, event.Type)
		}
		if noticed.outcome = event.Outcome; event.Type == message.EventDelivered {
			noticed.outcome = message.OutcomeYes
		}
	}
	return owner.isReissued
}

// countUndelivered returns the number of reissued deliveries that lack their arrival or its notice.
func (l *retryLedger) countUndelivered() (count int) {
	for _, delivery := range l.deliveries {
		if delivery.isReissued && (delivery.outcome != message.OutcomeYes || delivery.receiveCount == 0) {
			count++
		}
	}
	return count
}

// retryFailedReissues has the clients repeat their retries from Plan.QuietAt on.
func (w *world) retryFailedReissues() {
	offset := w.getOffset(w.network.Now())
	for _, saved := range w.checker.ledger.saved {
		if saved.isReissued && saved.outcome == message.OutcomeNo && offset >= max(w.plan.QuietAt, saved.retriedAt+deliveryTimeout) {
			w.clients[saved.sender].scheduleRequest(0, (*client).requestRetry, saved.name.id)
		}
	}
}

// checkLedgerOrder runs at the end, when the sent events have given the order.
func (w *world) checkLedgerOrder() {
	highestRanks := map[[2]workload.Account]int{}
	for _, arrived := range w.checker.ledger.arrivals {
		pair := [2]workload.Account{arrived.sender, arrived.name.recipient}
		if arrived.isReissued && arrived.savedRank == 0 {
			w.checker.addViolation("P1: account %d has received message %s, which has no sent event", pair[1], arrived.name.id)
		} else if arrived.savedRank != 0 && arrived.savedRank < highestRanks[pair] && !arrived.mayBeRetry {
			w.checker.addViolation("P2: account %d has received message %s, which has no retry, after a later one", pair[1], arrived.name.id)
		}
		highestRanks[pair] = max(highestRanks[pair], arrived.savedRank)
	}
}

// messageRequest is a client's request about one of its messages.
type messageRequest func(*client, clock.Instant, message.ID)

// scheduleReissue makes one of requests for id, in percent of the calls before Plan.QuietAt. Its delay is as likely to fall
// within one commit as within an outage.
func (c *client) scheduleReissue(id message.ID, percent int, requests ...messageRequest) {
	const maxDelay = 8 * time.Second
	w := c.relay.world
	if w.plan.ReissuedPercent == 0 || w.getOffset(c.relay.Now())+maxDelay >= w.plan.QuietAt {
		return
	}
	if random := w.network.Random; w.checker.ledger.getMessage(id).isReissued && random.IntN(100) < percent {
		c.scheduleRequest(time.Duration(random.Int64N(int64(maxDelay>>random.IntN(16)))), requests[random.IntN(len(requests))], id)
	}
}

// scheduleRequest drops request if the relay stops first.
func (c *client) scheduleRequest(delay time.Duration, request messageRequest, id message.ID) {
	c.scheduleInput(delay, func(now clock.Instant) {
		if c.connection.isOpen {
			request(c, now, id)
		}
	})
}

func (c *client) requestCancel(now clock.Instant, id message.ID) {
	c.getEngine().Cancel(now, c.connection.session, id, func(err error) {
		c.relay.logger.Debug("cancel", "id", id, "error", err)
		c.scheduleReissue(id, 20, (*client).requestRetry)
	})
	c.scheduleReissue(id, 20, (*client).requestRetry) // from another device, possibly before the commit
}

func (c *client) requestRetry(now clock.Instant, id message.ID) {
	c.relay.world.checker.ledger.getMessage(id).retriedAt = c.relay.world.getOffset(now)
	c.getEngine().Retry(now, c.connection.session, id, func(_ message.Saved, err error) {
		c.relay.logger.Debug("retry", "id", id, "error", err)
		c.scheduleReissue(id, 30, (*client).requestCancel, (*client).requestRetry)
	})
	c.scheduleReissue(id, 15, (*client).requestCancel)
}

// scheduleRepetition repeats a confirmed send with its idempotency key, now and then until Plan.QuietAt.
func (c *client) scheduleRepetition(number history.Number, id message.ID) {
	c.scheduleReissue(id, 90, func(c *client, now clock.Instant, id message.ID) {
		c.getEngine().Submit(now, c.connection.session, c.buildSubmission(number), func(saved message.Saved, err error) {
			if err == nil && saved.ID != id || getCode(err) == message.CodeConflict {
				c.relay.reportViolation("P2: the repetition of message %s has the ID %s and the error %v", id, saved.ID, err)
			}
		})
		c.scheduleRepetition(number, id)
	})
}

// scheduleBlock ends block only after a confirmation, which no earlier request can then follow.
func (w *world) scheduleBlock(block Block) {
	recipient, sender := w.clients[block.Recipient], w.clients[block.Sender]
	var setBlocked func(isBlocked bool)
	setBlocked = func(isBlocked bool) {
		home, isConfirmed := recipient.relay, false
		home.scheduleInput(0, func(now clock.Instant) {
			if recipient.relay == home && recipient.connection.isOpen { // a request that a pause has delayed does not follow a move
				recipient.getEngine().SetBlocked(now, recipient.connection.session, sender.handle, isBlocked, func(err error) { isConfirmed = err == nil })
			}
		})
		w.network.After(repeatInterval, func() {
			if !isConfirmed {
				setBlocked(isBlocked)
			} else if isBlocked {
				w.network.After(block.Duration, func() { setBlocked(false) })
			}
		})
	}
	w.network.After(block.Offset, func() { setBlocked(true) })
}
