package forward

import (
	"encoding/binary"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	hintTimeout     = 2 * time.Second
	maxHintAttempts = 4
	// maxSentHints limits the hints of one hintTimeout. Each releases a backlog for the same few
	// accounts, whose relay cannot slow this one down.
	maxSentHints = 5000
	// The window of unanswered hints grows by half in each round trip, or shrinks by a quarter with congestion.
	initialHintWindow = 32
	// hintRequestIDBit is set in the request ID of a hint, and clear in that of a presence check.
	hintRequestIDBit uint64 = 1 << 32
)

// hint tells the relay that hosts sender that target may have a route again. It is routed by
// address, because the path of the failed delivery is minutes old.
type hint struct {
	epochTag       epoch.Tag
	target, sender graph.Index
	requestID      uint64 // 0 once the latest attempt has been answered
	sentAt         clock.Instant
	attemptCount   uint8
}

// hintSender is the Handler of ServiceHint. It sends hints as its window allows, and repeats each until it is acknowledged.
type hintSender struct {
	forwarder    *Forwarder
	window       float64
	flightCount  int // of the hints in sent that have no answer
	unsent, sent deque.Deque[hint]
	firstNumber  uint32 // of the front of sent; a hint's number is the low half of its request ID
}

func (s *hintSender) getCount() int { return s.unsent.Len() + s.sent.Len() }

func (s *hintSender) addHint(added hint) {
	if s.getCount() == 0 {
		s.window = initialHintWindow
	}
	s.unsent.PushBack(added)
}

func (s *hintSender) getSendDeadline() clock.Instant {
	if s.unsent.Len() == 0 || s.sent.Len() == maxSentHints || float64(s.flightCount) >= s.window {
		return clock.Never
	}
	return 0
}

// endFlight records the answer or timeout of an attempt.
func (s *hintSender) endFlight(now clock.Instant, isAcknowledged bool) {
	s.flightCount--
	if s.forwarder.config.GetCongestion(now).IsPresent() {
		s.window = max(s.window-0.25, 1)
	} else if isAcknowledged {
		s.window += 0.5
	}
}

func (s *hintSender) getTimeoutDeadline() clock.Instant {
	if s.sent.Len() == 0 {
		return clock.Never
	}
	return s.forwarder.config.Phase.RoundUp(s.sent.Front().sentAt.Add(hintTimeout), hintTimeout/8)
}

func (s *hintSender) sendDueHints(now clock.Instant) {
	for ; s.getTimeoutDeadline() <= now; s.firstNumber++ {
		expired := s.sent.PopFront()
		if expired.requestID != 0 {
			s.endFlight(now, false)
		}
		if expired.attemptCount < maxHintAttempts {
			s.unsent.PushBack(expired)
		}
	}
	for s.getSendDeadline() <= now {
		s.sendHint(now, s.unsent.PopFront())
	}
}

func (s *hintSender) sendHint(now clock.Instant, next hint) {
	f, isRepeat := s.forwarder, next.attemptCount > 0
	next.requestID = f.config.Random.Uint64()<<32 | hintRequestIDBit | uint64(s.firstNumber+uint32(s.sent.Len()))
	next.sentAt, next.attemptCount = now, next.attemptCount+1
	s.sent.PushBack(next)
	s.flightCount++
	if held := f.findEpoch(next.epochTag); held == nil || !f.Send(now, Request{
		Service: ServiceHint, Epoch: held, Target: next.sender, RequestID: next.requestID,
		Unreliable: !isRepeat, VaryPath: isRepeat, Variation: uint16(next.attemptCount),
		Payload: encodeHint(next.target),
	}) {
		s.finishAttempt(now, next.requestID, false)
	}
}

func encodeHint(target graph.Index) []byte {
	return binary.LittleEndian.AppendUint32(nil, uint32(target))
}

func (s *hintSender) finishAttempt(now clock.Instant, requestID uint64, isAcknowledged bool) {
	index := uint32(requestID) - s.firstNumber
	if requestID == 0 || index >= uint32(s.sent.Len()) || s.sent.At(int(index)).requestID != requestID {
		return
	}
	answered := s.sent.At(int(index))
	s.endFlight(now, isAcknowledged)
	answered.requestID = 0
	if isAcknowledged {
		answered.attemptCount = maxHintAttempts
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
func (s *hintSender) HandleReply(now clock.Instant, requestID uint64, _ []byte) {
	if requestID&hintRequestIDBit == 0 {
		s.forwarder.handlePresenceReply(now, requestID)
		return
	}
	s.finishAttempt(now, requestID, true)
}

// HandleFailure implements Handler.
func (s *hintSender) HandleFailure(now clock.Instant, requestID uint64, _ Failure) {
	s.finishAttempt(now, requestID, false)
}
