package delivery

import (
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

const (
	// maxAcceptedPerPair limits the IDs that one pair makes the recipient remember. An honest
	// sender reaches it only if its own commits stall.
	maxAcceptedPerPair = 1 << 16
	// sweepSlotsPerPair is the work done for each new pair. At most 1/8 of the table is expired.
	sweepSlotsPerPair  = 8
	sweepSlotsWhenFull = 64
	// A table above smallTableSize, about an hour's pairs of a typical relay, does not wait for its
	// epoch to end. It then fails the messages of senders whose clocks are over maxClockLag behind.
	smallTableSize = 1 << 14
	maxClockLag    = time.Hour
)

// openPair returns the pair of an authenticated request, or nil if the table is full.
func (e *Engine) openPair(now clock.Instant, from *source) *dedup.Pair {
	key := dedup.Key{Sender: from.sender, Recipient: from.recipient.index}
	if pair := e.inbox.pairs.FindPair(now, key); pair != nil {
		return pair
	}
	if e.sweepPairs(now); e.inbox.pairs.Len() >= e.limits.Pairs {
		e.counters.pairsFull.Increment()
		return nil
	}
	return e.inbox.pairs.CreatePair(now, key, e.log.End())
}

// sweepPairs drops some idle pairs. Normally their epochs must be gone, so that the horizon cannot
// affect a message that can still arrive. But an epoch lasts for as long as the publishers are
// absent, so a larger table also drops pairs by calendar time, and a nearly full one does so sooner.
func (e *Engine) sweepPairs(now clock.Instant) {
	retention := e.limits.Retention.Duration
	if e.inbox.pairs.Len() < e.limits.Pairs/8*7 || e.epochs.active == nil {
		cutoff := protocol.Timestamp{Epoch: e.epochs.getOldestNumber(), UnixMicro: math.MinInt64}
		if e.inbox.pairs.Len() > smallTableSize {
			cutoff.UnixMicro = e.wall(now).Add(-max(retention, maxClockLag)).UnixMicro()
		}
		e.inbox.pairs.Sweep(sweepSlotsPerPair, now.Add(-retention), cutoff)
		return
	}
	retention = max(retention/4, 2*e.limits.MessageTimeout.Duration)
	cutoff := protocol.Timestamp{Epoch: e.epochs.active.Number, UnixMicro: e.wall(now).Add(-retention).UnixMicro()}
	e.inbox.pairs.Sweep(sweepSlotsWhenFull, now.Add(-retention), cutoff)
}

// receiveMessage decides on one authenticated attempt.
func (e *Engine) receiveMessage(now clock.Instant, from *source, attempt *protocol.Message) {
	from.recipient.getState()
	pair := e.openPair(now, from)
	if pair == nil {
		e.queueAnswer(from, protocol.Sequence{}, &attempt.Descriptor, attempt.Attempt, protocol.VerdictBusy)
		return
	}
	e.answerMessage(now, from, pair, attempt)
	e.drainEarly(now, pair)
}

func (e *Engine) answerMessage(now clock.Instant, from *source, pair *dedup.Pair, attempt *protocol.Message) {
	verdict := e.decideMessage(now, from, pair, attempt)
	e.queueAnswer(from, pair.Watermark, &attempt.Descriptor, attempt.Attempt, verdict)
}

func (e *Engine) decideMessage(now clock.Instant, from *source, pair *dedup.Pair, attempt *protocol.Message) protocol.Verdict {
	verdict := e.classifyMessage(now, pair, &attempt.Descriptor)
	isBlocked := from.recipient.state.isBlocked(from.sender)
	switch {
	case verdict == protocol.VerdictForgotten && attempt.Origin.Less(pair.Floor):
		e.counters.belowFloor.Increment() // normally a late copy, whose sender already has the outcome
	case verdict == protocol.VerdictForgotten:
		e.counters.forgotten.Increment()
	case verdict == protocol.VerdictBarred && isBlocked:
		e.counters.blocked.Increment()
		return protocol.VerdictBlocked
	case verdict == protocol.VerdictBarred:
		e.counters.barred.Increment()
	case !pair.Watermark.Less(attempt.Sequence):
		e.counters.duplicate.Increment()
	case pair.Watermark.Less(attempt.Previous):
		return e.holdEarly(now, from, pair, attempt)
	case !e.hasRoomForPair(now, pair, attempt.Floor):
		return protocol.VerdictBusy
	case verdict == protocol.VerdictDelivered:
		// The ID arrived under another sequence. Its successors name this one, so it must count.
		e.counters.duplicate.Increment()
		e.changePair(now, pair, &dedup.State{
			Watermark: attempt.Sequence, Newest: attempt.SavedAt, Accepted: []dedup.Accepted{{Sequence: attempt.Sequence, ID: attempt.ID}},
		})
	case isBlocked:
		e.counters.blocked.Increment()
		e.changePair(now, pair, &dedup.State{Watermark: attempt.Sequence, Floor: attempt.Floor, Newest: attempt.SavedAt})
		return protocol.VerdictBlocked
	case e.isMailboxFull(from.recipient, pair):
		e.counters.mailboxIsFull.Increment()
		return protocol.VerdictFull
	default:
		e.acceptMessage(now, from.recipient, pair, &record.Event{
			Descriptor: attempt.Descriptor, Peer: from.sender, PeerHandle: []byte(from.senderHandle),
			Epoch: from.epochNumber, Floor: attempt.Floor, Hops: uint32(from.hops), Content: attempt.Content,
		})
		return protocol.VerdictDelivered
	}
	return verdict
}

// classifyMessage returns the final verdict on a message, or 0 if the pair can still accept it.
func (e *Engine) classifyMessage(now clock.Instant, pair *dedup.Pair, descriptor *protocol.Descriptor) protocol.Verdict {
	verdict := e.inbox.pairs.Classify(pair, descriptor)
	if verdict == protocol.VerdictBarred && pair.Newest.Less(descriptor.SavedAt) {
		// The horizon must go on barring the message after the pair is dropped.
		e.changePair(now, pair, &dedup.State{Newest: descriptor.SavedAt})
	}
	return verdict
}

func (e *Engine) hasRoomForPair(now clock.Instant, pair *dedup.Pair, floor protocol.Sequence) bool {
	if !e.log.HasRoom() {
		e.counters.noRoom.Increment()
		e.checkCompaction(now)
		return false
	}
	// The floor releases only the IDs of its own incarnation.
	releasedCount := pair.CountAcceptedFrom(protocol.Sequence{Incarnation: floor.Incarnation}) - pair.CountAcceptedFrom(floor)
	ownCount := len(pair.Accepted) - releasedCount
	if pair.CountAcceptedFrom(floor) >= maxAcceptedPerPair || ownCount >= 4*maxAcceptedPerPair ||
		exceedsShare(ownCount, e.inbox.pairs.AcceptedCount()-releasedCount, 2*e.limits.Pairs) {
		e.counters.pairsFull.Increment()
		return false
	}
	return true
}

func (e *Engine) isMailboxFull(recipient *account, pair *dedup.Pair) bool {
	receivedBytes := recipient.state.receivedBytes
	accountLimit := min(e.limits.MailboxBytes, e.limits.TotalMailboxBytes-e.inbox.eventBytes)
	return exceedsShare(pair.UnreadBytes, receivedBytes, accountLimit)
}

// acceptMessage puts a message in the mailbox and advances the watermark, in one record.
func (e *Engine) acceptMessage(now clock.Instant, recipient *account, pair *dedup.Pair, event *record.Event) {
	event.Roles, event.Type, event.Stamp = event.Roles|record.RoleMailbox|record.RoleState, record.TypeMessage, e.allocateSequence(recipient)
	e.appendEvent(now, recipient, event, pair.Slot, nil)
	e.inbox.pairs.Merge(now, pair, describeAcceptance(event))
	e.counters.received.Increment()
}

// describeAcceptance returns the change that a received message makes to its pair.
func describeAcceptance(event *record.Event) *dedup.State {
	return &dedup.State{
		Watermark: event.Sequence, Floor: event.Floor, Newest: event.SavedAt,
		Accepted: []dedup.Accepted{{Sequence: event.Sequence, ID: event.ID}},
	}
}

func (e *Engine) changePair(now clock.Instant, pair *dedup.Pair, change *dedup.State) {
	recipient := e.accounts.all[pair.Recipient]
	e.appendRecord(now, &record.Record{Kind: record.KindPair, Account: recipient.id, Peer: pair.Sender, Pair: *change}, true)
	e.inbox.pairs.Merge(now, pair, change)
}

// receiveCancels reports the outcome of each message, and first bars those that could still arrive.
func (e *Engine) receiveCancels(now clock.Instant, from *source, cancels []protocol.Descriptor) {
	pair := e.openPair(now, from)
	if pair == nil {
		return
	}
	for index := range cancels {
		cancelled := &cancels[index]
		verdict := e.classifyMessage(now, pair, cancelled)
		if verdict == 0 && !e.log.HasRoom() {
			e.counters.noRoom.Increment()
			break
		}
		if verdict == 0 {
			e.changePair(now, pair, &dedup.State{Watermark: cancelled.Sequence, Newest: cancelled.SavedAt})
			verdict = protocol.VerdictBarred
		}
		e.queueAnswer(from, pair.Watermark, cancelled, 0, verdict)
	}
	e.drainEarly(now, pair)
}
