package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
)

// intake collects the packets of one step, so that the prefetcher sees them together. It delays nothing,
// because the results of a packet leave the relay only in an Advance.
type intake struct {
	receiver      *receive.Receiver
	dispatcher    *dispatcher
	prefetcher    *prefetcher
	transferAgent *transferAgent

	requests []forward.Arrival
	replies  []queuedReply
	payloads []byte // backs those of requests and replies
}

type queuedReply struct {
	correlationID uint64
	payload       []byte
}

// maxIntakeBytes ends a batch of large packets early, and bounds what an intake retains.
const maxIntakeBytes = 32 << 10

// HandleRequest implements forward.Handler.
func (i *intake) HandleRequest(now clock.Instant, arrival forward.Arrival) {
	arrival.Payload = i.copyPayload(arrival.Payload)
	i.requests = append(i.requests, arrival)
	i.handleIfFull(now)
}

// HandleReply implements forward.Handler.
func (i *intake) HandleReply(now clock.Instant, correlationID uint64, payload []byte) {
	if i.transferAgent.handleReply(now, correlationID, payload) {
		return
	}
	i.replies = append(i.replies, queuedReply{correlationID, i.copyPayload(payload)})
	i.handleIfFull(now)
}

// HandleFailure implements forward.Handler.
func (i *intake) HandleFailure(now clock.Instant, correlationID uint64, failure forward.Failure) {
	i.handlePackets(now) // an earlier reply must not undo the report
	i.dispatcher.handleFailure(now, correlationID, failure)
}

func (i *intake) copyPayload(payload []byte) []byte {
	i.payloads = append(i.payloads, payload...)
	return i.payloads[len(i.payloads)-len(payload):]
}

func (i *intake) hasPackets() bool { return len(i.requests)+len(i.replies) > 0 }

func (i *intake) handleIfFull(now clock.Instant) {
	if max(len(i.requests), len(i.replies)) == message.PrefetchCount || len(i.payloads) >= maxIntakeBytes {
		i.handlePackets(now)
	}
}

// handlePackets empties the intake.
func (i *intake) handlePackets(now clock.Instant) {
	i.prefetcher.prefetchReplies(i.replies)
	for _, reply := range i.replies {
		i.dispatcher.handleReply(now, reply.correlationID, reply.payload)
	}
	i.prefetcher.prefetchRequests(i.requests)
	for _, arrival := range i.requests {
		i.receiver.HandleRequest(now, arrival)
	}
	clear(i.requests)
	i.requests, i.replies, i.payloads = i.requests[:0], i.replies[:0], i.payloads[:0]
}

// ParseSender is forward.Config.ParseSender.
func ParseSender(payload []byte) (graph.Index, error) {
	sender, _, err := sealing.ParseRequest(payload)
	return sender, err
}
