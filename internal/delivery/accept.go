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
	// epoch to end. Senders whose clocks are over maxClockLag behind then need a second attempt.
	smallTableSize = 1 << 14
	maxClockLag    = time.Hour
)

// openPair returns the pair of an authenticated request, or nil if the table is full.
func (e *Engine) openPair(now clock.Instant, from *source) *dedup.Pair {
	e.recordFirstRequest(now, from)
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

// recordFirstRequest notes from which epoch on a created account has been here. Before that, it may have
// had another key and home.
func (e *Engine) recordFirstRequest(now clock.Instant, from *source) {
	state := from.recipient.getState()
	if from.recipient.home.Lineage != 0 && state.gaps.CompleteFrom == 0 {
		state.gaps.CompleteFrom = from.epochNumber
		e.events.appendSetting(now, from.recipient, &record.Record{Kind: record.KindGaps, Gaps: state.gaps}, true)
	}
}

// getGaps returns the gaps in what the relay remembers of the messages to recipient.
func (e *Engine) getGaps(recipient *account) dedup.Gaps {
	gaps := recipient.state.gaps
	gaps.Merge(e.inbox.pairs.Gaps)
	return gaps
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
	pair := e.openPair(now, from)
	if pair == nil {
		e.queueAnswer(from, protocol.Sequence{}, protocol.Answer{ID: attempt.ID, Sequence: attempt.Sequence, Attempt: attempt.Attempt, Verdict: protocol.VerdictBusy})
		return
	}
	e.answerMessage(now, from, pair, attempt)
	e.drainEarly(now, pair)
}

func (e *Engine) answerMessage(now clock.Instant, from *source, pair *dedup.Pair, attempt *protocol.Message) {
	verdict := e.decideMessage(now, from, pair, attempt)
	e.sendVerdict(from, pair, &attempt.Descriptor, attempt.Attempt, verdict)
}

// sendVerdict queues the answer, after it has qualified verdict by the gaps in the relay's memory.
func (e *Engine) sendVerdict(from *source, pair *dedup.Pair, subject *protocol.Descriptor, attempt uint32, verdict protocol.Verdict) {
	answer := protocol.Answer{ID: subject.ID, Sequence: subject.Sequence, Attempt: attempt, Verdict: verdict}
	switch {
	case verdict == protocol.VerdictBarred && subject.SavedAt.Epoch < e.getGaps(from.recipient).CompleteFrom:
		answer.Verdict = protocol.VerdictLost
	case verdict == protocol.VerdictForgotten && !pair.HasReleased(subject):
		answer.Horizon = e.getGaps(from.recipient).Horizon
	}
	e.queueAnswer(from, pair.Watermark, answer)
}

func (e *Engine) decideMessage(now clock.Instant, from *source, pair *dedup.Pair, attempt *protocol.Message) protocol.Verdict {
	verdict := e.classifyMessage(now, pair, &attempt.Descriptor)
	isBlocked := e.refusesSender(from.recipient, from.sender)
	switch {
	case verdict == protocol.VerdictForgotten && pair.HasReleased(&attempt.Descriptor):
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
		e.changePair(now, pair, &attempt.Descriptor, dedup.State{
			Watermark: attempt.Sequence, Accepted: []dedup.Accepted{{Sequence: attempt.Sequence, ID: attempt.ID}},
		})
	case isBlocked:
		e.counters.blocked.Increment()
		e.changePair(now, pair, &attempt.Descriptor, dedup.State{Watermark: attempt.Sequence, Floor: attempt.Floor})
		return protocol.VerdictBlocked
	case e.exceedsStrangerQuota(from.recipient, pair):
		e.counters.strangerQuota.Increment()
		return protocol.VerdictFull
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
	horizon := e.getGaps(e.accounts.all[pair.Recipient]).Horizon
	if pair.IsReplacedBy(descriptor) {
		e.inbox.dropEarly(pair.Key)
		e.changePair(now, pair, descriptor, dedup.State{})
	}
	verdict := pair.Classify(descriptor, horizon)
	if verdict == protocol.VerdictBarred && pair.Newest.Less(descriptor.SavedAt) {
		// The horizon must go on barring the message after the pair is dropped.
		e.changePair(now, pair, descriptor, dedup.State{})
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

// acceptMessage puts a message in the mailbox and advances the watermark, in one record.
func (e *Engine) acceptMessage(now clock.Instant, recipient *account, pair *dedup.Pair, event *record.Event) {
	event.Roles, event.Type, event.Stamp = event.Roles|record.RoleMailbox|record.RoleState, record.TypeMessage, e.events.allocateSequence(recipient)
	e.events.appendEvent(now, recipient, event, pair.Slot, nil)
	e.inbox.pairs.Merge(now, pair, describeAcceptance(event))
	e.counters.received.Increment()
}

// describeAcceptance returns the change that a received message makes to its pair.
func describeAcceptance(event *record.Event) *dedup.State {
	return &dedup.State{
		Lineage: event.Lineage, Watermark: event.Sequence, Floor: event.Floor, Newest: event.SavedAt,
		Accepted: []dedup.Accepted{{Sequence: event.Sequence, ID: event.ID}},
	}
}

// changePair durably applies a change that the request about cause has made.
func (e *Engine) changePair(now clock.Instant, pair *dedup.Pair, cause *protocol.Descriptor, change dedup.State) {
	change.Lineage, change.Newest = cause.Lineage, cause.SavedAt
	recipient := e.accounts.all[pair.Recipient]
	e.events.appendRecord(now, &record.Record{Kind: record.KindPair, Account: recipient.id, Peer: pair.Sender, Pair: change}, true)
	e.inbox.pairs.Merge(now, pair, &change)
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
			e.changePair(now, pair, cancelled, dedup.State{Watermark: cancelled.Sequence})
			verdict = protocol.VerdictBarred
		}
		e.sendVerdict(from, pair, cancelled, 0, verdict)
	}
	e.drainEarly(now, pair)
}
