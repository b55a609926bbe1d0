package forward

import (
	"encoding/binary"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	hintTimeout     = 2 * time.Second
	maxHintAttempts = 4
	// maxSentHints limits the hints of one hintTimeout. Each releases a backlog for the same few
	// accounts, whose relay cannot slow this one down.
	maxSentHints = 5000
	// The pacer would take ten round trips to reach a thousand origins of one popular account. So
	// up to maxInitialHints of them get their hints at once.
	maxInitialHints = 1024
)

// hint tells the relay that hosts sender that target may have a route again. It is routed by
// address, because the path of the failed delivery is minutes old.
type hint struct {
	epochTag       epoch.Tag
	target, sender graph.Index
	token          uint64 // 0 once the latest attempt has been answered
	sentAt         clock.Instant
	attemptCount   uint8
}

// hintSender is the Handler of ServiceHint. It paces hints, and repeats each until it is acknowledged.
type hintSender struct {
	forwarder    *Forwarder
	pacer        ratelimit.Pacer
	unsent, sent deque.Deque[hint]
	firstNumber  uint32 // of the front of sent; a hint's number is the low half of its token
}

func (s *hintSender) getCount() int { return s.unsent.Len() + s.sent.Len() }

func (s *hintSender) getPacer(now clock.Instant) *ratelimit.Pacer {
	return s.pacer.Update(now, s.forwarder.config.GetCongestion(now))
}

func (s *hintSender) getSendDeadline() clock.Instant {
	if s.unsent.Len() == 0 || s.sent.Len() == maxSentHints {
		return clock.Never
	}
	return s.pacer.Deadline()
}

func (s *hintSender) getTimeoutDeadline() clock.Instant {
	if s.sent.Len() == 0 {
		return clock.Never
	}
	return s.sent.Front().sentAt.Add(hintTimeout).RoundUp(hintTimeout / 8)
}

func (s *hintSender) sendDueHints(now clock.Instant) {
	for ; s.getTimeoutDeadline() <= now; s.firstNumber++ {
		if expired := s.sent.PopFront(); expired.attemptCount < maxHintAttempts {
			s.unsent.PushBack(expired)
		}
	}
	for s.getSendDeadline() <= now && s.getPacer(now).Take(0) {
		s.sendHint(now, s.unsent.PopFront())
	}
}

func (s *hintSender) sendHint(now clock.Instant, next hint) {
	f, isRepeat := s.forwarder, next.attemptCount > 0
	next.token = (f.config.Random.Uint64()|1)<<32 | uint64(s.firstNumber+uint32(s.sent.Len()))
	next.sentAt, next.attemptCount = now, next.attemptCount+1
	s.sent.PushBack(next)
	if held := f.findEpoch(next.epochTag); held == nil || !f.Send(now, Request{
		Service: ServiceHint, Epoch: held, Target: next.sender, Token: next.token,
		Unreliable: !isRepeat, VaryPath: isRepeat, Variation: uint16(next.attemptCount),
		Payload: binary.LittleEndian.AppendUint32(nil, uint32(next.target)),
	}) {
		s.finishAttempt(now, next.token, false)
	}
}

func (s *hintSender) finishAttempt(now clock.Instant, token uint64, isAcknowledged bool) {
	index := uint32(token) - s.firstNumber
	if token == 0 || index >= uint32(s.sent.Len()) || s.sent.At(int(index)).token != token {
		return
	}
	answered := s.sent.At(int(index))
	s.getPacer(now).Refund()
	if answered.token = 0; isAcknowledged {
		answered.attemptCount = maxHintAttempts
		s.pacer.RecordSuccess()
	}
	s.sent.Set(int(index), answered)
}

// HandleRequest implements Handler.
func (s *hintSender) HandleRequest(now clock.Instant, arrival Arrival) {
	f, reader := s.forwarder, wire.NewReader(arrival.Payload)
	target := graph.Index(reader.Uint32())
	if reader.Finish() != nil || !isAccount(arrival.Epoch, target) {
		f.counters.malformed.Increment()
		return
	}
	if f.config.HandleRouteChange != nil {
		f.config.HandleRouteChange(now, arrival.Epoch, target)
	}
	f.Reply(now, arrival.Return, nil)
}

// HandleReply implements Handler.
func (s *hintSender) HandleReply(now clock.Instant, token uint64, _ []byte) {
	s.finishAttempt(now, token, true)
}

// HandleFailure implements Handler.
func (s *hintSender) HandleFailure(now clock.Instant, token uint64, _ Failure) {
	s.finishAttempt(now, token, false)
}
