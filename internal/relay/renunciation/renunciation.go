// Package renunciation lets an account's old home ask the destination of an export to promise that it
// has not imported the export, and never will. Only then can another export replace it without a loss.
//
//	request = link.ProtocolRenunciation, 0, account ID (16), lineage (4), move counter (4), signature (64)
//	answer  = link.ProtocolRenunciation, Answer, account ID (16), lineage (4), move counter (4)
//
// The account's key signs the request for one destination. The link authenticates the answer.
package renunciation

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// requestInterval separates the repetitions of a request, since the destination drops those that arrive while it is busy.
const requestInterval = 500 * time.Millisecond

// Answer is what the destination of an export says about it.
type Answer uint8

// The answers. AnswerNone is not sent, and marks a request instead.
const (
	AnswerNone      Answer = iota
	AnswerRenounced        // the promise is committed
	AnswerImported
	answerLimit
)

// Subject names one export.
type Subject struct {
	Account identity.AccountID
	message.Export
	Destination identity.RelayTag
}

func (s Subject) encodeFrame(answer Answer) []byte {
	frame := append([]byte{byte(link.ProtocolRenunciation), byte(answer)}, s.Account[:]...)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(frame, uint32(s.Lineage)), s.MoveCounter)
}

func (s Subject) encodeStatement() []byte {
	statement := binary.BigEndian.AppendUint64([]byte("hypermesh renunciation request v1\x00"), uint64(s.Destination))
	return append(statement, s.encodeFrame(AnswerNone)...)
}

// Config connects a Service to its relay. The caller of either function holds no mutex.
type Config struct {
	// SendFrame sends frame on any link to relay, and does nothing without one.
	SendFrame func(relay identity.RelayTag, frame []byte)
	// FindKey returns the key that the active epoch lists for an account, or zero.
	FindKey func(identity.AccountID) identity.PublicKey
	// Renounce returns AnswerNone if it can give no other answer at present.
	Renounce func(Subject) Answer
	// Go runs work on a goroutine that the relay awaits when it stops.
	Go func(work func())
}

// Service is both ends of the protocol for all shards of a relay. It is safe for concurrent use.
type Service struct {
	config      Config
	waiters     sync.Map // from a Subject to its chan Answer
	isAnswering atomic.Bool
}

// New returns a Service.
func New(config Config) *Service { return &Service{config: config} }

// RequestRenunciation returns the answer of subject.Destination, or AnswerNone once ctx ends. key is the
// account's listed one. The caller excludes concurrent calls for one account.
func (s *Service) RequestRenunciation(ctx context.Context, subject Subject, key *identity.PrivateKey) Answer {
	answers := make(chan Answer, 1)
	s.waiters.Store(subject, answers)
	defer s.waiters.Delete(subject)
	signature := key.Sign(subject.encodeStatement())
	for {
		s.config.SendFrame(subject.Destination, append(subject.encodeFrame(AnswerNone), signature[:]...))
		select {
		case answer := <-answers:
			return answer
		case <-ctx.Done():
			return AnswerNone
		case <-time.After(requestInterval):
		}
	}
}

func (s *Service) answerRequest(requester identity.RelayTag, subject Subject, signature identity.Signature) {
	defer s.isAnswering.Store(false)
	if key := s.config.FindKey(subject.Account); key.IsZero() || !key.Verify(subject.encodeStatement(), signature) {
		return
	}
	if answer := s.config.Renounce(subject); answer != AnswerNone {
		s.config.SendFrame(requester, subject.encodeFrame(answer))
	}
}

// NewHandler returns the handler of link.ProtocolRenunciation for the shard self, whose links are links.
func (s *Service) NewHandler(self identity.RelayID, links link.Links) link.Handler {
	return handler{s, self.Tag(), links}
}

type handler struct {
	service *Service
	self    identity.RelayTag
	links   link.Links
}

func (h handler) HandleFrame(_ clock.Instant, peer link.Peer, frame []byte) {
	reader := wire.NewReader(frame[1:])
	answer, sender := Answer(reader.Uint8()), h.links.Info(peer).Relay.Tag()
	subject := Subject{Destination: sender}
	reader.Fill(subject.Account[:])
	subject.Lineage, subject.MoveCounter = identity.Lineage(reader.Uint32()), reader.Uint32()
	var signature identity.Signature
	if answer == AnswerNone {
		subject.Destination = h.self
		reader.Fill(signature[:])
	}
	switch waiter, _ := h.service.waiters.Load(subject); {
	case reader.Finish() != nil || answer >= answerLimit || subject.MoveCounter == 0:
	case answer != AnswerNone:
		answers, _ := waiter.(chan Answer)
		select {
		case answers <- answer:
		default: // repeated or late
		}
	case h.service.isAnswering.CompareAndSwap(false, true):
		h.service.config.Go(func() { h.service.answerRequest(sender, subject, signature) })
	}
}

func (handler) HandlePeerUp(clock.Instant, link.Peer)           {}
func (handler) HandlePeerDown(clock.Instant, link.Peer)         {}
func (handler) HandlePeerSilent(clock.Instant, link.Peer, bool) {}
