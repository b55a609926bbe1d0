package delivery

import (
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const (
	// maxAcceptedPerPair limits the IDs that one pair makes the recipient remember. An honest
	// sender reaches it only if its own commits stall.
	maxAcceptedPerPair = 1 << 16
	// maxTombstonesPerPair leaves most of maxAcceptedPerPair to the pending messages that precede the tombstones.
	maxTombstonesPerPair = maxAcceptedPerPair / 4
	// sweepSlotsPerPair is the work done for each new pair. At most 1/8 of the table is expired.
	sweepSlotsPerPair  = 8
	sweepSlotsWhenFull = 64
	// A table above smallTableSize, about an hour's pairs of a typical relay, does not wait for its
	// epoch to end. Senders whose clocks are over maxClockLag behind then need a second attempt.
	smallTableSize = 1 << 14
	maxClockLag    = time.Hour
)

// openPair returns the pair of an authenticated request, or nil if the table is full.
func (r *receiver) openPair(now clock.Instant, from *source) *dedup.Pair {
	key := dedup.Key{Sender: from.sender, Recipient: from.recipient.Index()}
	if pair := r.state.Pairs().FindPair(now, key); pair != nil {
		return pair
	}
	r.sweepPairs(now, now)
	if r.state.Pairs().Len() >= r.limits.Pairs {
		r.counters.pairsFull.Increment()
		return nil
	}
	return r.state.Pairs().CreatePair(now, key, r.log.End())
}

// sweepPairs drops some idle pairs. Normally their epochs must be gone, so that the horizon cannot
// affect a message that can still arrive. But an epoch lasts for as long as the publishers are
// absent, so a larger table also drops pairs by calendar time, and a nearly full one does so sooner.
// pairTime is now on the clock of the pairs, which differs in a Standby.
func (e *environment) sweepPairs(now, pairTime clock.Instant) {
	retention := e.limits.Retention.Duration
	if e.state.Pairs().Len() < e.limits.Pairs/8*7 || e.epochs.active == nil {
		cutoff := protocol.Timestamp{Epoch: e.epochs.getOldestNumber(), UnixMicro: math.MinInt64}
		if e.state.Pairs().Len() > smallTableSize {
			cutoff.UnixMicro = e.wall(now).Add(-max(retention, maxClockLag)).UnixMicro()
		}
		e.state.Pairs().Sweep(sweepSlotsPerPair, pairTime.Add(-retention), e.limits.AutoRetryPeriod.Duration, cutoff)
		return
	}
	retention = max(retention/4, 2*e.limits.MessageTimeout.Duration)
	cutoff := protocol.Timestamp{Epoch: e.epochs.active.Number, UnixMicro: e.wall(now).Add(-retention).UnixMicro()}
	e.state.Pairs().Sweep(sweepSlotsWhenFull, pairTime.Add(-retention), 0, cutoff)
}

// receiveMessage decides on one authenticated attempt.
func (r *receiver) receiveMessage(now clock.Instant, from *source, attempt *protocol.Message) {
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
func (r *receiver) recordKeyRetention(now clock.Instant, pair *dedup.Pair, keyRetention time.Duration) bool {
	missingSeconds := uint32(protocol.MaxKeyRetention/time.Second - keyRetention/time.Second)
	if missingSeconds <= pair.MissingRetentionSeconds {
		return true
	}
	if !r.hasSpaceInLog(now) {
		return false
	}
	change := dedup.State{Lineage: pair.Lineage, MissingRetentionSeconds: missingSeconds}
	r.appendPairChange(now, record.KindPair, pair, &change)
	return true
}

func (r *receiver) answerMessage(now clock.Instant, from *source, pair *dedup.Pair, attempt *protocol.Message) {
	verdict := r.decideMessage(now, from, pair, attempt)
	r.sendVerdict(now, from, pair, &attempt.Descriptor, attempt.Attempt, verdict)
}

// sendVerdict queues the answer, after it has qualified verdict by the gaps in the relay's memory.
func (r *receiver) sendVerdict(now clock.Instant, from *source, pair *dedup.Pair, subject *protocol.Descriptor, attempt uint32, verdict protocol.Verdict) {
	answer := protocol.Answer{ID: subject.ID, Sequence: subject.Sequence, Attempt: attempt, Verdict: verdict}
	switch {
	case verdict == protocol.VerdictBlocked && r.isFirstAttempt(now, subject, attempt) && !r.mayLackOwnRecord(from, subject): // no other home had a copy
	case verdict.IsRefusal() && r.isInGap(from, subject):
		answer.Verdict = protocol.VerdictLost
	case verdict == protocol.VerdictForgotten && !pair.HasReleased(subject) && !from.recipient.isCreatedAfter(subject):
		if horizon := r.state.GetGaps(&from.recipient.Account).GetHorizon(subject); !horizon.Less(subject.SavedAt) {
			answer.Horizon = horizon
		}
	}
	var watermark protocol.Sequence
	if subject.Lineage == pair.Lineage {
		watermark = pair.Watermark
	}
	r.replier.queueAnswer(now, from, watermark, answer)
}

// isInGap reports whether the relay may lack the record of a message's arrival.
func (r *receiver) isInGap(from *source, subject *protocol.Descriptor) bool {
	return r.mayLackOwnRecord(from, subject) || r.mayReachUnknownHome(from.recipient, subject)
}

// mayLackOwnRecord is isInGap without dedup.Gaps.SharedKey.
func (r *receiver) mayLackOwnRecord(from *source, subject *protocol.Descriptor) bool {
	mayPrecede, _ := r.mayPrecedeCreation(from, subject)
	gaps := r.state.GetGapsAfterLoss(&from.recipient.Account, r.log.DataLossGeneration())
	return mayPrecede || from.recipient.isCreatedAfter(subject) || gaps.IsOpen || subject.SavedAt.Epoch < gaps.CompleteFrom
}

// mayPrecedeCreation is isCreatedAfter for a message of an earlier version, which has no RecipientKey. Only the
// epoch of SavedAt can name that key, so the result is not certain once an epoch before Gaps.ListedFrom is dropped.
func (r *receiver) mayPrecedeCreation(from *source, subject *protocol.Descriptor) (mayPrecede, isCertain bool) {
	if subject.RecipientKey != 0 || from.recipient.Home().Lineage == 0 || subject.SavedAt.Epoch >= from.epochNumber {
		return false, true
	}
	saved := r.epochs.findByNumber(subject.SavedAt.Epoch)
	if listedFrom := from.recipient.Gaps().ListedFrom; saved == nil && listedFrom != 0 && listedFrom <= subject.SavedAt.Epoch {
		return false, true
	}
	return saved == nil || from.recipient.locate(saved).key == nil, saved != nil
}

// mayRepeatFormerArrival reports whether to refuse a message of an earlier version. Automatic retries ordinarily outlast
// their epoch. For them it suffices that the account had a request by then, whose epoch that version stored as CompleteFrom.
func (r *receiver) mayRepeatFormerArrival(from *source, subject *protocol.Descriptor) bool {
	mayPrecede, isCertain := r.mayPrecedeCreation(from, subject)
	if !mayPrecede || isCertain || !subject.HasAutoRetry {
		return mayPrecede
	}
	firstRequestEpoch := from.recipient.Gaps().CompleteFrom
	return firstRequestEpoch == 0 || subject.SavedAt.Epoch < firstRequestEpoch
}

// isCreatedAfter reports whether a message may have arrived under a key that the account has lost.
func (a *account) isCreatedAfter(subject *protocol.Descriptor) bool {
	return subject.RecipientKey != 0 && !slices.ContainsFunc(a.Keys(), func(key *identity.PrivateKey) bool {
		return protocol.NewKeyTag(key.Public()) == subject.RecipientKey
	})
}

func (r *receiver) decideMessage(now clock.Instant, from *source, pair *dedup.Pair, attempt *protocol.Message) protocol.Verdict {
	if pair.IsReplacedBy(&attempt.Descriptor) && !attempt.Previous.IsZero() {
		return protocol.VerdictBusy // the replacement would make an earlier message of a unified lineage forgotten
	}
	verdict := r.classifyMessage(now, pair, &attempt.Descriptor, attempt.FollowsKeyExpiry)
	refusal, refusalCounter := r.findRefusal(from, attempt)
	switch {
	case verdict == protocol.VerdictForgotten && pair.HasReleased(&attempt.Descriptor):
		r.counters.belowFloor.Increment() // normally a late copy, whose sender already has the outcome
	case verdict == protocol.VerdictForgotten && r.state.Pairs().MayRepeatUnsavedSend(now, r.wall(now), pair, &attempt.Descriptor, attempt.FollowsKeyExpiry):
		return r.refusePossibleRepetition(now, pair, attempt)
	case verdict == protocol.VerdictForgotten:
		r.counters.forgotten.Increment()
	case verdict == protocol.VerdictBarred && refusal != 0:
		refusalCounter.Increment()
		return refusal
	case verdict == protocol.VerdictBarred:
		r.counters.barred.Increment()
	case !pair.Watermark.Less(attempt.Sequence):
		r.counters.duplicate.Increment()
	case verdict == 0 && r.mayRepeatFormerArrival(from, &attempt.Descriptor):
		r.counters.forgotten.Increment()
		return protocol.VerdictLost
	case pair.IsFenced(attempt):
		return protocol.VerdictFenced
	case pair.Watermark.Less(attempt.Previous):
		return r.holdEarly(now, from, pair, attempt)
	case !r.hasSpaceForPair(now, pair, attempt.Floor):
		return protocol.VerdictBusy
	case verdict == protocol.VerdictDelivered:
		// The ID arrived under another sequence. Its successors name this one, so it must count.
		r.counters.duplicate.Increment()
		r.changePair(now, pair, &attempt.Descriptor, dedup.State{
			Watermark: attempt.Sequence, Accepted: []dedup.Accepted{dedup.NewAccepted(&attempt.Descriptor)},
		})
	case refusal != 0:
		refusalCounter.Increment()
		r.changePair(now, pair, &attempt.Descriptor, dedup.State{Watermark: attempt.Sequence, Floor: attempt.Floor})
		return refusal
	case r.exceedsStrangerQuota(from, pair):
		r.counters.strangerQuota.Increment()
		return protocol.VerdictFull
	case r.storage.isMailboxFull(from.recipient, pair, len(attempt.Content)):
		r.counters.mailboxIsFull.Increment()
		return protocol.VerdictFull
	default:
		r.acceptMessage(now, from.recipient, &record.Event{
			Descriptor: attempt.Descriptor, Peer: from.sender, PeerHandle: []byte(from.senderHandle),
			Epoch: from.epochNumber, Floor: attempt.Floor, Hops: uint32(from.hops), Content: attempt.Content,
		}, attempt.KeyRetention)
		r.markPossibleRepetition(now, from, attempt)
		return protocol.VerdictDelivered
	}
	return verdict
}

// findRefusal returns the verdict that keeps a new message out of the mailbox for good, or 0.
func (r *receiver) findRefusal(from *source, attempt *protocol.Message) (protocol.Verdict, *counter.Counter) {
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
func (r *receiver) refusePossibleRepetition(now clock.Instant, pair *dedup.Pair, attempt *protocol.Message) protocol.Verdict {
	preceding := protocol.Sequence{Incarnation: attempt.Sequence.Incarnation, Counter: max(attempt.Sequence.Counter, 1) - 1}
	if pair.Watermark.Less(preceding) && !pair.Watermark.Less(attempt.Previous) && !pair.IsFenced(attempt) && r.log.HasFreeSpace() {
		r.changePair(now, pair, &attempt.Descriptor, dedup.State{Watermark: preceding, Floor: attempt.Floor})
	}
	r.counters.forgotten.Increment()
	return protocol.VerdictForgotten
}

// classifyMessage returns the final verdict on a message, or 0 if the pair can still accept it.
func (r *receiver) classifyMessage(now clock.Instant, pair *dedup.Pair, descriptor *protocol.Descriptor, followsKeyExpiry bool) protocol.Verdict {
	recipient := r.getAccount(int(pair.Recipient))
	horizon := r.state.GetGaps(&recipient.Account).GetHorizon(descriptor)
	if pair.IsReplacedBy(descriptor) {
		r.early.dropQueue(pair.Key)
		r.changePair(now, pair, descriptor, dedup.State{})
	}
	verdict := pair.Classify(now, descriptor, horizon, r.limits.Retention.Duration)
	if verdict == protocol.VerdictBarred && pair.HasAcceptedAnySend(descriptor) { // the sender may have lost the record of that retry
		return protocol.VerdictDelivered
	}
	if verdict != protocol.VerdictDelivered && (recipient.isCreatedAfter(descriptor) || r.state.Pairs().MayRepeatUnsavedSend(now, r.wall(now), pair, descriptor, followsKeyExpiry)) {
		return protocol.VerdictForgotten
	}
	if verdict == protocol.VerdictBarred && pair.Newest.Less(descriptor.SavedAt) {
		// The horizon must go on barring the message after the pair is dropped.
		r.changePair(now, pair, descriptor, dedup.State{})
	}
	return verdict
}

func (r *receiver) hasSpaceInLog(now clock.Instant) bool {
	if r.log.HasFreeSpace() {
		return true
	}
	r.counters.noSpace.Increment()
	r.storage.reclaimSpace(now)
	return false
}

func (r *receiver) hasSpaceForPair(now clock.Instant, pair *dedup.Pair, floor protocol.Sequence) bool {
	if !r.hasSpaceInLog(now) {
		return false
	}
	// The floor releases only the IDs of its own incarnation.
	releasedCount := pair.CountAcceptedFrom(protocol.Sequence{Incarnation: floor.Incarnation}) - pair.CountAcceptedFrom(floor)
	ownCount := len(pair.Accepted) - releasedCount
	if pair.CountAcceptedFrom(floor) >= maxAcceptedPerPair || ownCount >= 4*maxAcceptedPerPair ||
		admission.ExceedsShare(ownCount, r.state.Pairs().AcceptedCount()-releasedCount, 2*r.limits.Pairs) {
		r.counters.pairsFull.Increment()
		return false
	}
	return true
}

// acceptMessage puts a message in the mailbox and advances the watermark, in one record.
func (r *receiver) acceptMessage(now clock.Instant, recipient *account, event *record.Event, keyRetention time.Duration) {
	event.Roles, event.Type, event.Stamp = event.Roles|record.RoleMailbox|record.RoleState, record.TypeMessage, r.events.allocateSequence(recipient)
	_, effect := r.events.appendEvent(now, recipient, event, nil)
	effect.Pair.SetKeyValidUntil(event.Sequence, now.Add(keyRetention))
	r.counters.received.Increment()
}

// changePair durably applies a change that the request about cause has made.
func (r *receiver) changePair(now clock.Instant, pair *dedup.Pair, cause *protocol.Descriptor, change dedup.State) {
	change.Lineage, change.HasAutoRetry, change.Newest = cause.Lineage, cause.HasAutoRetry, cause.SavedAt
	r.appendPairChange(now, record.KindPair, pair, &change)
}

func (r *receiver) appendPairChange(now clock.Instant, kind record.Kind, pair *dedup.Pair, change *dedup.State) {
	r.events.appendRecord(now, &record.Record{Kind: kind, Account: r.getAccount(int(pair.Recipient)).ID(), Peer: pair.Sender, Pair: *change}, true)
}

// receiveCancels reports the outcome of each message, and first bars those that could still arrive.
func (r *receiver) receiveCancels(now clock.Instant, from *source, kind protocol.Kind, cancels []protocol.Descriptor) {
	pair := r.openPair(now, from)
	if pair == nil {
		return
	}
	for index := range cancels {
		cancelled := &cancels[index]
		pair.UnifyLineage(cancelled)
		if kind == protocol.KindSelectiveCancel && pair.IsReplacedBy(cancelled) {
			// A tombstone needs the replacement, which would make the earlier pending message of a unified lineage forgotten.
			r.sendVerdict(now, from, pair, cancelled, 0, protocol.VerdictForgotten)
			continue
		}
		verdict := r.classifyMessage(now, pair, cancelled, false)
		if verdict == 0 && !r.log.HasFreeSpace() {
			r.counters.noSpace.Increment()
			break
		}
		if verdict == 0 {
			change := dedup.State{Watermark: cancelled.Sequence}
			if kind == protocol.KindSelectiveCancel {
				if len(pair.Accepted) >= maxTombstonesPerPair || !r.hasSpaceForPair(now, pair, pair.Floor) {
					break
				}
				change = dedup.State{Accepted: []dedup.Accepted{dedup.NewTombstone(cancelled)}}
			}
			r.changePair(now, pair, cancelled, change)
			verdict = protocol.VerdictBarred
		}
		r.sendVerdict(now, from, pair, cancelled, 0, verdict)
	}
	r.drainEarly(now, pair)
}
