package receive

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/store"
)

// A tentative message arrives while its sender still commits it. It is either held in memory, and becomes an ordinary
// attempt with its confirmation, or logged at once, so that both commits overlap. Package tentativemodel checks the rules.
//
//	held    --confirmation--> ReceiveMessage
//	logged  --confirmation--> KindConfirmation --synced, and the message committed--> shown and answered
//	either  --timeout, or any other change of the pair--> KindDiscard if logged --committed--> later events are shown

// IsHidden reports whether a tentative message keeps the committed event at stamp from being shown.
func (r *Receiver) IsHidden(recipient *state.Account, stamp protocol.Sequence) bool {
	first := r.tentatives.byMailbox[recipient].first
	return first != nil && !stamp.Less(first.stamp)
}

// GetDeadline returns when ExpireTentativeMessages is next needed.
func (r *Receiver) GetDeadline() clock.Instant {
	if r.tentatives.byExpiry.Len() == 0 {
		return clock.Never
	}
	return r.tentatives.byExpiry.Front().expiresAt
}

func (r *Receiver) receiveTentative(now clock.Instant, from *Source, attempt *protocol.Message) {
	set := &r.tentatives
	if set.byNonce[attempt.Nonce] != nil {
		r.counters.duplicate.Increment()
		return
	}
	if _, isConfirmed := set.earlyNonces.Find(attempt.Nonce); isConfirmed {
		r.ReceiveMessage(now, from, attempt)
		return
	}
	added := &tentative{from: *from, attempt: *attempt}
	switch pair := r.openPair(now, from); {
	case pair != nil && r.shouldLog(now, from, pair, attempt) && r.recordKeyRetention(now, pair, attempt.KeyRetention) && r.isPlainArrival(now, from, pair, &added.attempt):
		event := r.describeArrival(from, &added.attempt)
		event.Roles, event.IsTentative = record.RoleMailbox, true
		r.host.AppendMessage(now, from.recipient, event)
		added.attempt.Content, added.stamp, added.committedEnd = nil, event.Stamp, r.host.GetUrgentEnd()
		set.addLogged(added)
		set.awaitNonce(now, added)
		r.counters.tentativeLogged.Increment()
	case r.holdTentative(now, added):
		r.counters.tentativeHeld.Increment()
	default:
		r.answerTentative(now, added, protocol.VerdictDiscarded)
		r.counters.earlyFull.Increment()
	}
}

// holdTentative keeps added with a copy of its content, if there is space.
func (r *Receiver) holdTentative(now clock.Instant, added *tentative) (isHeld bool) {
	if r.tentatives.heldBytes >= r.limits.EarlyBytes {
		return false
	}
	added.attempt.Content = slices.Clone(added.attempt.Content)
	r.tentatives.heldBytes += state.ComputeCharge(len(added.attempt.Content))
	r.tentatives.awaitNonce(now, added)
	return true
}

// shouldLog reports whether logging gains more than it costs. The message gains up to this relay's commit, and hides
// the mailbox's later events for as long as its sender's commit takes longer.
func (r *Receiver) shouldLog(now clock.Instant, from *Source, pair *dedup.Pair, attempt *protocol.Message) bool {
	isPaused := pair.HasTimedOut || now < r.tentatives.pauseEndsAt && r.tentatives.pausedMailboxes[from.recipient]
	return !isPaused && 2*r.localLog.GetPrimaryRoundTrip() > max(attempt.Lead, time.Millisecond) && r.load.HasSpareCapacity(now)
}

// isPlainArrival reports whether attempt would be accepted once the pair's logged messages are confirmed, and would
// cause no other record.
func (r *Receiver) isPlainArrival(now clock.Instant, from *Source, pair *dedup.Pair, attempt *protocol.Message) bool {
	pair.UnifyLineage(&attempt.Descriptor)
	isInOrder := !pair.Watermark().Less(attempt.Previous)
	if latest := r.tentatives.latestOfPair[pair.Key]; latest != nil {
		if attempt.IsRetry() { // an earlier send of its ID may be among them, and the pair does not have those yet
			return false
		}
		isInOrder = attempt.Previous == latest.attempt.Sequence && attempt.Previous.Incarnation == attempt.Sequence.Incarnation && attempt.Lineage == latest.attempt.Lineage
	}
	needsOtherRecord := attempt.Forgery != nil || pair.IsReplacedBy(&attempt.Descriptor) || r.isRequest(from) || r.isInGap(from, &attempt.Descriptor)
	return isInOrder && !needsOtherRecord && r.decideMessage(now, from, pair, attempt, false).action == actionAccept
}

func (r *Receiver) receiveConfirmation(now clock.Instant, nonce protocol.Nonce) {
	switch confirmed := r.tentatives.byNonce[nonce]; {
	case confirmed == nil && r.unopenedBytes > 0:
		r.tentatives.earlyNonces.Put(nonce, struct{}{}, earlyNonceCount)
	case confirmed == nil:
		r.counters.unknownNonce.Increment()
	case confirmed.stage == stageHeld:
		if r.tentatives.setResolved(confirmed); confirmed.from.recipient.IsServed() {
			r.ReceiveMessage(now, &confirmed.from, &confirmed.attempt)
		}
	case confirmed.previous != nil:
		confirmed.isRevealed = true
	case r.refusesSender(&confirmed.from): // since the message was logged
		r.discardLogged(now, confirmed.getPairKey())
	default:
		pair := r.confirmLogged(now, confirmed)
		for next := confirmed.next; next != nil && next.isRevealed; next = next.next {
			r.confirmLogged(now, next)
		}
		r.drainEarly(now, pair)
	}
}

// confirmLogged accepts the oldest logged message of a pair, which it returns.
func (r *Receiver) confirmLogged(now clock.Instant, confirmed *tentative) *dedup.Pair {
	key, attempt := confirmed.getPairKey(), &confirmed.attempt
	r.record.Kind, r.record.Account, r.record.Peer, r.record.Stamp = record.KindConfirmation, confirmed.from.recipient.ID(), key.Sender, confirmed.stamp
	r.record.Pair = state.DescribeAcceptance(&attempt.Descriptor, attempt.Floor, &r.accepted)
	confirmed.syncedEnd = r.host.AppendConfirmation(now, confirmed.from.recipient, &r.record, &attempt.Descriptor) + 1
	r.replier.confirmationEnd = confirmed.syncedEnd
	r.localLog.ScheduleSync()
	if confirmed.next == nil {
		delete(r.tentatives.latestOfPair, key)
	} else {
		confirmed.next.previous = nil
	}
	confirmed.isAccepted = true
	r.tentatives.setResolved(confirmed)
	pair := r.state.Pairs().FindPair(now, key)
	r.recordAcceptance(now, pair, attempt.Sequence, attempt.KeyRetention)
	return pair
}

// discardLogged discards a pair's unresolved messages, and must precede any other record that changes it. It starts
// with the newest, so that no prefix of the log has a message without its predecessor.
func (r *Receiver) discardLogged(now clock.Instant, key dedup.Key) {
	latest := r.tentatives.latestOfPair[key]
	if latest == nil {
		return
	}
	delete(r.tentatives.latestOfPair, key)
	for discarded := latest; discarded != nil; discarded = discarded.previous {
		r.record.Kind, r.record.Account, r.record.Stamp = record.KindDiscard, discarded.from.recipient.ID(), discarded.stamp
		r.host.AppendRecord(now, &r.record)
		discarded.committedEnd = r.host.GetUrgentEnd()
		r.discardTentative(now, discarded)
	}
}

func (r *Receiver) discardTentative(now clock.Instant, discarded *tentative) {
	r.tentatives.setResolved(discarded)
	r.answerTentative(now, discarded, protocol.VerdictDiscarded)
	r.counters.tentativeDiscarded.Increment()
}

// DiscardTentativeMessages must precede a change of the recipient's home, so that no export or deletion meets one.
func (r *Receiver) DiscardTentativeMessages(now clock.Instant, recipient *state.Account) {
	for logged := r.tentatives.byMailbox[recipient].first; logged != nil; logged = logged.nextInMailbox {
		r.discardLogged(now, logged.getPairKey())
	}
}

// ExpireTentativeMessages discards those whose confirmations are late. A link may still be retransmitting one, so a copy
// of each is held for a second timeout, which delays no other event.
func (r *Receiver) ExpireTentativeMessages(now clock.Instant) {
	for r.GetDeadline() <= now {
		switch expired := r.tentatives.byExpiry.Front(); {
		case expired.isLate:
			r.tentatives.setResolved(expired)
		case expired.stage == stageHeld:
			r.discardTentative(now, expired)
			r.holdTentative(now, &tentative{from: expired.from, attempt: expired.attempt, isLate: true})
		default:
			r.expireLogged(now, expired)
		}
	}
}

// expireLogged discards oldest and its pair's later messages. Until the pair's next accepted one, no more are logged.
func (r *Receiver) expireLogged(now clock.Instant, oldest *tentative) {
	r.state.Pairs().FindPair(now, oldest.getPairKey()).HasTimedOut = true
	r.tentatives.pauseLogging(now, oldest.from.recipient)
	var copies []*tentative
	for logged := oldest; logged != nil; logged = logged.next {
		entry, _ := logged.from.recipient.Mailbox().FindEntry(logged.stamp)
		if event, err := r.host.ReadEvent(entry.Position); err == nil {
			late := &tentative{from: logged.from, attempt: logged.attempt, isRevealed: logged.isRevealed, isLate: true}
			late.attempt.Content, copies = slices.Clone(event.Content), append(copies, late)
		}
	}
	r.discardLogged(now, oldest.getPairKey())
	for _, late := range copies {
		if r.holdTentative(now, late) && late.isRevealed {
			r.receiveConfirmation(now, late.attempt.Nonce)
		}
	}
}

// endTentativeMessages ends those whose resolutions are durable enough.
func (r *Receiver) endTentativeMessages(now clock.Instant, synced, committed store.Position) {
	r.tentatives.resolved = slices.DeleteFunc(r.tentatives.resolved, func(resolved *tentative) bool {
		if synced < resolved.syncedEnd || committed < resolved.committedEnd {
			return false
		}
		resolved.stage = stageDurable
		r.uncoverMailbox(now, resolved.from.recipient)
		return true
	})
}

// uncoverMailbox ends the durable messages at the front of a mailbox. A receipt leaves only once its message can be read.
func (r *Receiver) uncoverMailbox(now clock.Instant, recipient *state.Account) {
	queue := r.tentatives.byMailbox[recipient]
	for ; queue.first != nil && queue.first.stage == stageDurable; queue.first = queue.first.nextInMailbox {
		if queue.first.stage = stageEnded; queue.first.isAccepted {
			r.answerTentative(now, queue.first, protocol.VerdictDelivered)
		}
		for _, receipt := range queue.first.hiddenReceipts {
			r.replier.pushAnswer(&r.replier.interim, receipt)
		}
	}
	if queue.first == nil {
		delete(r.tentatives.byMailbox, recipient)
	} else {
		r.tentatives.byMailbox[recipient] = queue
	}
}

// answerTentative sends a verdict that waits for no commit.
func (r *Receiver) answerTentative(now clock.Instant, answered *tentative, verdict protocol.Verdict) {
	attempt, watermark := &answered.attempt, protocol.Sequence{}
	if verdict == protocol.VerdictDelivered {
		watermark = attempt.Sequence
	}
	if attempt.Nonce != 0 { // a restart has lost the route
		answer := protocol.Answer{ID: attempt.ID, Sequence: attempt.Sequence, Attempt: attempt.Attempt, Verdict: verdict}
		r.replier.pushAnswer(&r.replier.interim, queuedAnswer{route: answered.from.route, answer: answer, watermark: watermark, queuedAt: now})
	}
}

// RestoreTentativeMessage takes an unresolved message of an earlier run. A start passes all of a mailbox in order, and
// then calls DiscardTentativeMessages.
//
// A message is shown only after its confirmation is on the local disk. So a start that has all that was synced may
// discard it. Any other must confirm it. The sender's disk has it, unless that has failed too; so its ID is flagged, and a
// later incarnation that lacks the idempotency key adds no copy.
func (r *Receiver) RestoreTentativeMessage(now clock.Instant, recipient *state.Account, event *record.Event) (isConfirmed bool) {
	restored := &tentative{
		from: Source{recipient: recipient, sender: event.Peer}, attempt: protocol.Message{Descriptor: event.Descriptor, Floor: event.Floor}, stamp: event.Stamp,
	}
	if r.tentatives.addLogged(restored); event.Stamp.Incarnation.GetGeneration() < r.localLog.RestoreGeneration() {
		restored.attempt.MayRepeatLostSend = true
		r.confirmLogged(now, restored)
	}
	return restored.isAccepted
}
