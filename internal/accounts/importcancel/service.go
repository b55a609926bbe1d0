// Package importcancel lets an account's old home ask the destination of an export to promise that it
// has not imported the export, and never will. Only then can another export replace it without a loss.
//
//	subject  = account ID (16), lineage (4), move counter (4), request count (4), export epoch (8)
//	request  = link.ProtocolImportCancellation, 0, subject, signature (64)
//	answer   = link.ProtocolImportCancellation, Answer, subject
//	locate   = link.ProtocolImportCancellation, 3, relay tag (8)
//	location = link.ProtocolImportCancellation, 4, relay ID (32), endpoint
//	query    = link.ProtocolImportCancellation, 6, subject with a nonce as its request count
//
// A query only asks whether the export has been imported, so it has no signature.
// An old home without a link to the destination sends locate to all of its peers, and dials a location.
// The account's key signs the request for one destination. The link authenticates the answer.
package importcancel

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// requestInterval separates the repetitions of a request, since the destination drops those that it cannot queue or answer.
const requestInterval = 500 * time.Millisecond

// Answer is what the destination of an export says about it.
type Answer uint8

// The answers. AnswerNone is not sent, and marks a request instead.
const (
	AnswerNone      Answer = iota
	AnswerCancelled        // the promise is committed
	AnswerImported
	AnswerTransferring = Answer(kindLocation) + 1 // an import is in progress, so the request is repeated
	AnswerNotImported  = Answer(kindQuery) + 1    // only to a query; it promises nothing
	AnswerDataLoss     = AnswerNotImported + 1    // an import may be among the destination's lost records
)

// These frames have a kind in place of an Answer.
const (
	kindLocate = byte(AnswerImported) + 1 + iota
	kindLocation
	kindQuery = byte(AnswerTransferring) + 1
)

// nonceBit is set in the nonce of a query, and in no request count.
const nonceBit = 1 << 31

// locateInterval is the number of repetitions of a request that share one locate frame for each peer.
const locateInterval = 5

// Subject names one export.
type Subject struct {
	Account identity.AccountID
	message.Export
	Destination  identity.RelayTag
	RequestCount uint32 // see record.ImportCancellation
	ExportEpoch  uint64 // see record.MoveState
}

func (s Subject) encodeFrame(answer Answer) []byte {
	frame := append([]byte{byte(link.ProtocolImportCancellation), byte(answer)}, s.Account[:]...)
	for _, field := range [...]uint32{uint32(s.Lineage), s.MoveCounter, s.RequestCount} {
		frame = binary.LittleEndian.AppendUint32(frame, field)
	}
	return binary.LittleEndian.AppendUint64(frame, s.ExportEpoch)
}

func (s Subject) encodeStatement() []byte {
	statement := binary.BigEndian.AppendUint64([]byte("hypermesh renunciation request v1\x00"), uint64(s.Destination))
	return append(statement, s.encodeFrame(AnswerNone)...)
}

// AnswerFunc returns one answer for each subject, or none.
type AnswerFunc func([]Subject) []Answer

// Config connects a Service to its relay. The caller of any function holds no mutex.
type Config struct {
	// SendFrame sends frame on any link to relay, and reports whether there was one.
	SendFrame func(relay identity.RelayTag, frame []byte) bool
	// BroadcastFrame sends frame unreliably to every peer.
	BroadcastFrame func(frame []byte)
	// FindKey returns the key that the active epoch lists for an account, or zero.
	FindKey func(identity.AccountID) identity.PublicKey
	// CancelImports returns an answer for each subject: AnswerNone if it can give no other at present.
	CancelImports AnswerFunc
	// AnswerQueries returns AnswerImported, AnswerNotImported or AnswerNone for each subject.
	AnswerQueries AnswerFunc
	// Go runs work on a goroutine that the relay awaits when it stops.
	Go func(work func())
}

// Service is both ends of the protocol for all shards of a relay. It is safe for concurrent use.
type Service struct {
	config            Config
	waiters           sync.Map // from a Subject to its chan Answer
	requests, queries requestQueue
}

// New returns a Service.
func New(config Config) *Service { return &Service{config: config} }

// RequestCancellation returns the answer of subject.Destination, or once ctx ends AnswerTransferring
// or AnswerNone. key is the account's listed one. The caller excludes concurrent calls for one account.
func (s *Service) RequestCancellation(ctx context.Context, subject Subject, key *identity.PrivateKey) Answer {
	signature := key.Sign(subject.encodeStatement())
	return s.awaitAnswer(ctx, subject, append(subject.encodeFrame(AnswerNone), signature[:]...))
}

// QueryImport returns an answer that subject.Destination has given since the call, or AnswerNone once ctx ends.
func (s *Service) QueryImport(ctx context.Context, subject Subject) Answer {
	subject.RequestCount = nonceBit | rand.Uint32()
	return s.awaitAnswer(ctx, subject, subject.encodeFrame(Answer(kindQuery)))
}

// awaitAnswer repeats frame until subject has a final answer or ctx ends.
func (s *Service) awaitAnswer(ctx context.Context, subject Subject, frame []byte) Answer {
	answers := make(chan Answer, 1)
	s.waiters.Store(subject, answers)
	defer s.waiters.Delete(subject)
	lastAnswer := AnswerNone
	for attemptCount := 0; ctx.Err() == nil; attemptCount++ {
		if !s.config.SendFrame(subject.Destination, frame) && attemptCount%locateInterval == 0 {
			s.config.BroadcastFrame(binary.LittleEndian.AppendUint64([]byte{byte(link.ProtocolImportCancellation), kindLocate}, uint64(subject.Destination)))
		}
		select {
		case lastAnswer = <-answers:
			if lastAnswer != AnswerTransferring {
				return lastAnswer
			}
			clock.Sleep(ctx, requestInterval)
		case <-ctx.Done():
		case <-time.After(requestInterval):
		}
	}
	return lastAnswer
}

func (s *Service) answerRequests(batch []receivedRequest) {
	s.sendAnswers(slices.DeleteFunc(batch, func(request receivedRequest) bool {
		key := s.config.FindKey(request.subject.Account)
		return key.IsZero() || !key.Verify(request.subject.encodeStatement(), request.signature)
	}), s.config.CancelImports)
}

func (s *Service) answerQueries(batch []receivedRequest) {
	s.sendAnswers(batch, s.config.AnswerQueries)
}

func (s *Service) sendAnswers(batch []receivedRequest, computeAnswers AnswerFunc) {
	if len(batch) == 0 {
		return
	}
	subjects := make([]Subject, len(batch))
	for index, request := range batch {
		subjects[index] = request.subject
	}
	for index, answer := range computeAnswers(subjects) {
		if answer != AnswerNone {
			s.config.SendFrame(batch[index].requester, subjects[index].encodeFrame(answer))
		}
	}
}

// NewHandler returns the handler of link.ProtocolImportCancellation for the shard self, whose links are links.
func (s *Service) NewHandler(self identity.RelayID, links link.Links, isEndpointAllowed func(netip.AddrPort) bool) link.Handler {
	return handler{s, self.Tag(), links, isEndpointAllowed}
}

type handler struct {
	service *Service
	self    identity.RelayTag
	links   link.Links

	isEndpointAllowed func(netip.AddrPort) bool
}

func (h handler) HandleFrame(now clock.Instant, peer link.Peer, frame []byte) {
	reader := wire.NewReader(frame[1:])
	switch kind := reader.Uint8(); kind {
	case kindLocate:
		if located := h.links.FindByTag(identity.RelayTag(reader.Uint64())); reader.Finish() == nil && located != link.NoPeer {
			info := h.links.Info(located)
			h.links.SendUnreliable(now, peer, wire.AppendEndpoint(append([]byte{byte(link.ProtocolImportCancellation), kindLocation}, info.Relay[:]...), info.Advertised))
		}
	case kindLocation:
		var relay identity.RelayID
		reader.Fill(relay[:])
		if endpoint := reader.Endpoint(); reader.Finish() == nil && h.service.isAwaiting(relay.Tag()) && h.isEndpointAllowed(endpoint) {
			h.links.Connect(now, endpoint, relay)
		}
	default:
		h.handleSubject(h.links.Info(peer).Relay.Tag(), Answer(kind), &reader)
	}
}

func (s *Service) isAwaiting(destination identity.RelayTag) bool {
	for key := range s.waiters.Range {
		if subject, _ := key.(Subject); subject.Destination == destination {
			return true
		}
	}
	return false
}

// handleSubject takes a request, a query or an answer.
func (h handler) handleSubject(sender identity.RelayTag, answer Answer, reader *wire.Reader) {
	subject := Subject{Destination: sender}
	reader.Fill(subject.Account[:])
	subject.Lineage, subject.MoveCounter, subject.RequestCount = identity.Lineage(reader.Uint32()), reader.Uint32(), reader.Uint32()
	subject.ExportEpoch = reader.Uint64()
	var signature identity.Signature
	if answer == AnswerNone {
		subject.Destination = h.self
		reader.Fill(signature[:])
	}
	switch waiter, _ := h.service.waiters.Load(subject); {
	case reader.Finish() != nil || answer > AnswerDataLoss || subject.MoveCounter == 0 || subject.RequestCount == 0:
	case answer == Answer(kindQuery):
		h.service.queries.enqueueRequest(receivedRequest{requester: sender, subject: subject}, h.service.config.Go, h.service.answerQueries)
	case answer != AnswerNone:
		answers, _ := waiter.(chan Answer)
		select {
		case answers <- answer:
		default: // repeated or late
		}
	default:
		h.service.requests.enqueueRequest(receivedRequest{sender, subject, signature}, h.service.config.Go, h.service.answerRequests)
	}
}

func (handler) HandlePeerUp(clock.Instant, link.Peer)           {}
func (handler) HandlePeerDown(clock.Instant, link.Peer)         {}
func (handler) HandlePeerSilent(clock.Instant, link.Peer, bool) {}
