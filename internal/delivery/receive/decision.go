package receive

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

// action is what the recipient does with an attempt before it answers.
type action uint8

const (
	actionNone action = iota
	actionAccept
	actionRefuse           // advances the pair past the message
	actionCountRepetition  // the ID arrived under another sequence. Its successors name this one, so it must count.
	actionRefuseRepetition // see refusePossibleRepetition, which gives the verdict
	actionHold             // see holdEarly, which gives the verdict
)

type decision struct {
	action  action
	verdict protocol.Verdict
	counter *counter.Counter // may be nil
}

// decideMessage returns the first rule that matches. isEarly says that the message's predecessor has not arrived.
func (r *Receiver) decideMessage(now clock.Instant, from *Source, pair *dedup.Pair, attempt *protocol.Message, isEarly bool) decision {
	if pair.IsReplacedBy(&attempt.Descriptor) && !attempt.Previous.IsZero() {
		return decision{verdict: protocol.VerdictBusy} // the replacement would make an earlier message of a unified lineage forgotten
	}
	verdict := r.classifyMessage(now, pair, &attempt.Descriptor, attempt.FollowsKeyExpiry)
	refusal, refusalCounter := r.findRefusal(from, attempt)
	switch {
	case verdict == protocol.VerdictBusy:
		return decision{verdict: verdict}
	case verdict == protocol.VerdictForgotten && pair.HasReleased(&attempt.Descriptor): // normally a late copy, whose sender already has the outcome
		return decision{actionNone, verdict, r.counters.belowFloor}
	case verdict == protocol.VerdictForgotten && r.state.Pairs().MayRepeatUnsavedSend(now, r.wall(now), pair, &attempt.Descriptor, attempt.FollowsKeyExpiry):
		return decision{action: actionRefuseRepetition}
	case verdict == protocol.VerdictForgotten:
		return decision{actionNone, verdict, r.counters.forgotten}
	case verdict == protocol.VerdictBarred && refusal != 0:
		return decision{actionNone, refusal, refusalCounter}
	case verdict == protocol.VerdictBarred && r.refusals.findVerdict(pair, attempt) != 0:
		return decision{actionNone, r.refusals.findVerdict(pair, attempt), r.counters.barred}
	case verdict == protocol.VerdictBarred:
		return decision{actionNone, verdict, r.counters.barred}
	case !pair.Watermark().Less(attempt.Sequence):
		return decision{actionNone, verdict, r.counters.duplicate}
	case verdict == 0 && r.mayRepeatFormerArrival(from, &attempt.Descriptor):
		return decision{actionNone, protocol.VerdictLost, r.counters.forgotten}
	case pair.IsCutOff(attempt):
		return decision{verdict: protocol.VerdictCutOff}
	case isEarly:
		return decision{action: actionHold}
	case !r.hasSpaceForPair(now, pair, attempt.Floor):
		return decision{verdict: protocol.VerdictBusy}
	case verdict == protocol.VerdictDelivered:
		return decision{actionCountRepetition, verdict, r.counters.duplicate}
	case refusal != 0:
		return decision{actionRefuse, refusal, refusalCounter}
	case r.exceedsStrangerQuota(from, pair):
		return decision{actionNone, protocol.VerdictFull, r.counters.strangerQuota}
	case r.host.IsMailboxFull(from.recipient, pair, len(attempt.Content)):
		return decision{actionNone, protocol.VerdictFull, r.counters.mailboxIsFull}
	}
	return decision{action: actionAccept, verdict: protocol.VerdictDelivered}
}

// answerMessage carries out the decision on attempt, and queues the answer.
func (r *Receiver) answerMessage(now clock.Instant, from *Source, pair *dedup.Pair, attempt *protocol.Message) {
	decided := r.decideMessage(now, from, pair, attempt, pair.Watermark().Less(attempt.Previous))
	if decided.counter != nil {
		decided.counter.Increment()
	}
	switch decided.action {
	case actionAccept:
		if r.AcceptMessage(now, from.recipient, r.describeArrival(from, attempt), attempt.KeyRetention); r.isRequest(from) {
			r.recordRequest(now, from)
		}
		r.markPossibleRepetition(now, from, attempt)
	case actionRefuse:
		r.refusals.addVerdict(pair, attempt, decided.verdict)
		r.ChangePair(now, pair, &attempt.Descriptor, dedup.State{Watermark: attempt.Sequence, Floor: attempt.Floor})
	case actionCountRepetition:
		r.ChangePair(now, pair, &attempt.Descriptor, dedup.State{Watermark: attempt.Sequence, Accepted: []dedup.Accepted{dedup.NewAccepted(&attempt.Descriptor)}})
	case actionRefuseRepetition:
		decided.verdict = r.refusePossibleRepetition(now, pair, attempt)
	case actionHold:
		decided.verdict = r.holdEarly(now, from, pair, attempt)
	}
	r.sendVerdict(now, from, pair, &attempt.Descriptor, attempt.Attempt, decided.verdict)
}
