package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/send"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
)

// intake collects the packets of one step, so that their state is prefetched together. It delays nothing,
// because the results of a packet leave the relay only in an Advance.
type intake struct {
	receiver *receive.Receiver
	sender   *send.Sender
	mover    *hosting.Mover

	requests []forward.Arrival
	replies  []send.Reply
	payloads []byte // backs those of requests and replies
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
	if i.mover.HandleReply(now, correlationID, payload) {
		return
	}
	i.replies = append(i.replies, send.Reply{CorrelationID: correlationID, Payload: i.copyPayload(payload)})
	i.handleIfFull(now)
}

// HandleFailure implements forward.Handler.
func (i *intake) HandleFailure(now clock.Instant, correlationID uint64, failure forward.Failure) {
	i.handlePackets(now) // an earlier reply must not undo the report
	i.sender.HandleFailure(now, correlationID, failure)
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
	i.sender.PrefetchReplies(i.replies)
	for _, reply := range i.replies {
		i.sender.HandleReply(now, reply)
	}
	i.sender.PrefetchRequests(i.requests)
	for _, arrival := range i.requests {
		i.receiver.HandleRequest(now, arrival)
	}
	clear(i.requests)
	i.requests, i.replies, i.payloads = i.requests[:0], i.replies[:0], i.payloads[:0]
}

// GetDeferralReply is forward.Config.GetDeferralReply.
func GetDeferralReply(payload []byte) []byte {
	if len(payload) == 0 || !sealing.IsDeferrable(payload) {
		return nil
	}
	return sealing.NewDeferralReply()
}

// ParseSender is forward.Config.ParseSender.
func ParseSender(payload []byte) (graph.Index, error) {
	sender, _, err := sealing.ParseRequest(payload)
	return sender, err
}
