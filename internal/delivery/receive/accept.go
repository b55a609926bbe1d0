package receive

import (
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

const (
	// MaxAcceptedPerPair limits the IDs that one pair makes the recipient remember. An honest
	// sender reaches it only if its own commits stall.
	MaxAcceptedPerPair = 1 << 16
	// maxTombstonesPerPair leaves most of MaxAcceptedPerPair to the pending messages that precede the tombstones.
	maxTombstonesPerPair = MaxAcceptedPerPair / 4
	// sweepSlotsPerPair is the work done for each new pair. At most 1/8 of the table is expired.
	sweepSlotsPerPair  = 8
	sweepSlotsWhenFull = 64
	// An archived pair counts less towards Limits.Pairs, because it takes only space in the log, and may be there several times.
	archivedPairsPerPair = 4
	// A table above smallTableSize, about an hour's pairs of a typical relay, does not wait for its
	// epoch to end. Senders whose clocks are over maxClockLag behind then need a second attempt.
	smallTableSize = 1 << 14
	maxClockLag    = time.Hour
)

// openPair returns the pair of an authenticated request, or nil if the table is full or the disk has stalled.
func (r *Receiver) openPair(now clock.Instant, from *Source) *dedup.Pair {
	key := dedup.Key{Sender: from.sender, Recipient: from.recipient.Index()}
	if pair := r.state.Pairs().FindPair(now, key); pair != nil {
		return pair
	}
	if r.SweepPairs(now, now); r.host.RestorePair(now, from.recipient, from.sender) != nil {
		return nil
	}
	if pair := r.state.Pairs().FindPair(now, key); pair != nil {
		return pair
	}
	if r.state.Pairs().Len() >= r.limits.Pairs || !r.fitsNewPair(from.recipient) {
		r.counters.pairsFull.Increment()
		return nil
	}
	return r.state.Pairs().CreatePair(now, key, r.log.End())
}

// SweepPairs drops some idle pairs. Normally their epochs must be gone, so that the horizon cannot
// affect a message that can still arrive. But an epoch lasts for as long as the publishers are
// absent, so a larger table also drops pairs by calendar time, and a nearly full one does so sooner.
// pairTime is now on the clock of the pairs, which differs in a Standby.
func (r *Receiver) SweepPairs(now, pairTime clock.Instant) {
	retention, archivedCount := r.limits.Retention, r.state.Archive().CountItems(record.TablePairs)
	if r.state.Pairs().Len()+archivedCount/archivedPairsPerPair < r.limits.Pairs/8*7 || r.epochs.GetActive() == nil {
		cutoff := protocol.Timestamp{Epoch: r.epochs.GetOldestNumber(), UnixMicro: math.MinInt64}
		if r.state.Pairs().Len()+archivedCount > smallTableSize || r.ExceedsPairBudget() {
			cutoff.UnixMicro = r.wall(now).Add(-max(retention, maxClockLag)).UnixMicro()
		}
		r.state.PairArchive().SweepPairs(pairTime, sweepSlotsPerPair, retention, r.limits.AutoRetryPeriod, cutoff)
		return
	}
	retention = max(retention/4, 2*r.limits.MessageTimeout)
	cutoff := protocol.Timestamp{Epoch: r.epochs.GetActive().Number, UnixMicro: r.wall(now).Add(-retention).UnixMicro()}
	r.state.PairArchive().SweepPairs(pairTime, sweepSlotsWhenFull, retention, 0, cutoff)
}

// ReceiveMessage decides on one authenticated attempt.
func (r *Receiver) ReceiveMessage(now clock.Instant, from *Source, attempt *protocol.Message) {
	pair := r.openPair(now, from)
	if pair == nil || !r.recordKeyRetention(now, pair, attempt.KeyRetention) {
		r.replier.queueAnswer(now, from, protocol.Sequence{}, protocol.Answer{ID: attempt.ID, Sequence: attempt.Sequence, Attempt: attempt.Attempt, Verdict: protocol.VerdictBusy})
		return
	}
	pair.UnifyLineage(&attempt.Descriptor)
	if attempt.Forgery != nil {
		r.rewindPair(now, pair, attempt)
	}
	r.answerMessage(now, from, pair, attempt)
	r.drainEarly(now, pair)
}

// recordKeyRetention stores the sender's retention if it is the pair's shortest. It returns false if the log has no space.
func (r *Receiver) recordKeyRetention(now clock.Instant, pair *dedup.Pair, keyRetention time.Duration) bool {
	missingSeconds := uint32(protocol.MaxKeyRetention/time.Second - keyRetention/time.Second)
	if missingSeconds <= pair.MissingRetentionSeconds() {
		return true
	}
	if !r.hasSpaceInLog(now) {
		return false
	}
	change := dedup.State{Lineage: pair.Lineage(), MissingRetentionSeconds: missingSeconds}
	r.appendPairChange(now, record.KindPair, pair, &change)
	return true
}

// sendVerdict queues the answer, after it has qualified verdict by the gaps in the relay's memory.
func (r *Receiver) sendVerdict(now clock.Instant, from *Source, pair *dedup.Pair, subject *protocol.Descriptor, attempt uint32, verdict protocol.Verdict) {
	answer := protocol.Answer{ID: subject.ID, Sequence: subject.Sequence, Attempt: attempt, Verdict: verdict}
	switch {
	case verdict == protocol.VerdictBlocked && r.isFirstAttempt(now, subject, attempt) && !r.mayLackOwnRecord(from, subject): // no other home had a copy
	case verdict.IsRefusal() && r.isInGap(from, subject):
		answer.Verdict = protocol.VerdictLost
	case verdict == protocol.VerdictForgotten && !pair.HasReleased(subject) && !isCreatedAfter(from.recipient, subject):
		if horizon := r.state.GetGaps(from.recipient).GetHorizon(subject); !horizon.Less(subject.SavedAt) {
			answer.Horizon = horizon
		}
	}
	var watermark protocol.Sequence
	if subject.Lineage == pair.Lineage() {
		watermark = pair.Watermark()
	}
	r.replier.queueAnswer(now, from, watermark, answer)
}

// describeArrival returns the event of a message, without its roles. It is valid until the next call.
func (r *Receiver) describeArrival(from *Source, attempt *protocol.Message) *record.Event {
	r.senderHandle = append(r.senderHandle[:0], from.senderHandle...)
	r.record.Event = record.Event{
		Type: record.TypeMessage, Descriptor: attempt.Descriptor, Peer: from.sender, PeerHandle: r.senderHandle,
		Epoch: from.epochNumber, Floor: attempt.Floor, Hops: uint32(from.hops), Content: attempt.Content,
		IsStranger: r.isStranger(from), IsRequest: r.isRequest(from),
	}
	return &r.record.Event
}

// findRefusal returns the verdict that keeps a new message out of the mailbox for good, or 0.
func (r *Receiver) findRefusal(from *Source, attempt *protocol.Message) (protocol.Verdict, *counter.Counter) {
	switch {
	case r.refusesSender(from):
		return protocol.VerdictBlocked, r.counters.blocked
	case attempt.IsUnsupported:
		return protocol.VerdictUnsupported, r.counters.unsupported
	}
	return 0, nil
}

// refusePossibleRepetition advances the pair to just below attempt, so that the ID that it matches expires even if the
// sender has no other message.
func (r *Receiver) refusePossibleRepetition(now clock.Instant, pair *dedup.Pair, attempt *protocol.Message) protocol.Verdict {
	preceding := protocol.Sequence{Incarnation: attempt.Sequence.Incarnation, Counter: max(attempt.Sequence.Counter, 1) - 1}
	if pair.Watermark().Less(preceding) && !pair.Watermark().Less(attempt.Previous) && !pair.IsCutOff(attempt) && r.log.HasFreeSpace() {
		r.ChangePair(now, pair, &attempt.Descriptor, dedup.State{Watermark: preceding, Floor: attempt.Floor})
	}
	r.counters.forgotten.Increment()
	return protocol.VerdictForgotten
}

// classifyMessage returns the final verdict on a message, or 0 if the pair can still accept it. If the disk has stalled, it
// returns protocol.VerdictBusy.
func (r *Receiver) classifyMessage(now clock.Instant, pair *dedup.Pair, descriptor *protocol.Descriptor, followsKeyExpiry bool) protocol.Verdict {
	recipient := r.state.Accounts()[pair.Recipient]
	horizon := r.state.GetGaps(recipient).GetHorizon(descriptor)
	if pair.IsReplacedBy(descriptor) {
		r.early.dropQueue(pair.Key)
		r.ChangePair(now, pair, descriptor, dedup.State{})
	}
	verdict, err := r.state.PairArchive().ClassifyMessage(now, pair, descriptor, horizon, r.limits.Retention, r.readPage)
	if err != nil {
		return protocol.VerdictBusy
	}
	if verdict == protocol.VerdictBarred && pair.HasAcceptedAnySend(descriptor) { // the sender may have lost the record of that retry
		return protocol.VerdictDelivered
	}
	if verdict != protocol.VerdictDelivered && (isCreatedAfter(recipient, descriptor) || r.state.Pairs().MayRepeatUnsavedSend(now, r.wall(now), pair, descriptor, followsKeyExpiry)) {
		return protocol.VerdictForgotten
	}
	if verdict == protocol.VerdictBarred && pair.Newest().Less(descriptor.SavedAt) {
		// The horizon must go on barring the message after the pair is dropped.
		r.ChangePair(now, pair, descriptor, dedup.State{})
	}
	return verdict
}

func (r *Receiver) hasSpaceInLog(now clock.Instant) bool {
	if r.log.HasFreeSpace() {
		return true
	}
	if !r.log.IsLeaving() {
		r.counters.noSpace.Increment()
		r.host.ReclaimSpace(now)
	}
	return false
}

func (r *Receiver) hasSpaceForPair(now clock.Instant, pair *dedup.Pair, floor protocol.Sequence) bool {
	if !r.hasSpaceInLog(now) {
		return false
	}
	// The floor releases only the IDs of its own incarnation.
	releasedCount := pair.CountAcceptedFrom(protocol.Sequence{Incarnation: floor.Incarnation}) - pair.CountAcceptedFrom(floor)
	ownCount := pair.AcceptedCount() - releasedCount
	if pair.CountAcceptedFrom(floor) >= MaxAcceptedPerPair || ownCount >= 4*MaxAcceptedPerPair ||
		ownCount > 0 && admission.ExceedsShare(ownCount, r.state.Pairs().AcceptedCount()-releasedCount, r.getAcceptedBudget()) {
		r.counters.pairsFull.Increment()
		return false
	}
	return true
}

// AcceptMessage puts a message in the mailbox and advances the watermark, in one record. keyRetention is how long its
// sender keeps the idempotency key at least.
func (r *Receiver) AcceptMessage(now clock.Instant, recipient *state.Account, accepted *record.Event, keyRetention time.Duration) {
	event := &r.record.Event
	*event = *accepted
	event.Roles, event.Type, event.IsTentative = event.Roles|record.RoleMailbox|record.RoleState, record.TypeMessage, false
	r.recordAcceptance(now, r.host.AppendMessage(now, recipient, event), event.Sequence, keyRetention)
}

// recordAcceptance updates the volatile state of a pair that has accepted the message at sequence.
func (r *Receiver) recordAcceptance(now clock.Instant, pair *dedup.Pair, sequence protocol.Sequence, keyRetention time.Duration) {
	pair.SetKeyValidUntil(sequence, now.Add(keyRetention))
	r.counters.received.Increment()
}

// ChangePair durably applies a change that the request about cause has made.
func (r *Receiver) ChangePair(now clock.Instant, pair *dedup.Pair, cause *protocol.Descriptor, change dedup.State) {
	change.Lineage, change.HasAutoRetry, change.Newest = cause.Lineage, cause.HasAutoRetry, cause.SavedAt
	r.appendPairChange(now, record.KindPair, pair, &change)
}

func (r *Receiver) appendPairChange(now clock.Instant, kind record.Kind, pair *dedup.Pair, change *dedup.State) {
	r.record.Kind, r.record.Account, r.record.Peer, r.record.Pair = kind, r.state.Accounts()[pair.Recipient].ID(), pair.Sender, *change
	r.host.AppendRecord(now, &r.record)
}

// rewindPair lowers the watermark to just below the sender's oldest pending message, if attempt names it as
// forged. A replay changes nothing: only a message that was saved after SeenAt can reach that watermark again.
func (r *Receiver) rewindPair(now clock.Instant, pair *dedup.Pair, attempt *protocol.Message) {
	isCurrent := attempt.Lineage == pair.Lineage() && attempt.Forgery.Watermark == pair.Watermark() && !attempt.Forgery.SeenAt.Less(pair.Newest())
	if !isCurrent || !attempt.Previous.IsZero() || !attempt.Sequence.Less(pair.Watermark()) || !r.log.HasFreeSpace() {
		return
	}
	rewound := dedup.State{Watermark: attempt.Sequence, Floor: attempt.Origin}
	rewound.Watermark.Counter--
	r.appendPairChange(now, record.KindRewoundPair, pair, &rewound)
	r.early.dropQueue(pair.Key)
	r.counters.rewoundPairs.Increment()
}
