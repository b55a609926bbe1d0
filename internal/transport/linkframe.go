package transport

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// protocolLink is the protocol of the transport's own frames. Their second byte is a kind.
const protocolLink link.Protocol = 0

const (
	frameAdvertisement = iota + 1
	frameTunnelRequest
	frameTunnelGrant   // optionally the gateway's own endpoint
	frameTunnelRefusal // optionally the ID and endpoint of another relay to ask
	frameTunnelRelease
	frameObservation // the endpoint from which the receiver's datagrams come
)

func (t *Transport) sendLinkFrame(now clock.Instant, s *session, kind byte, body []byte) {
	t.Send(now, s.peer, append([]byte{byte(protocolLink), kind}, body...))
}

func (t *Transport) handleLinkFrame(now clock.Instant, s *session, frame []byte) {
	reader := wire.NewReader(frame[1:])
	switch reader.Uint8() {
	case frameAdvertisement:
		s.advertisement = readAdvertisement(&reader)
		s.updateAdvertised()
		t.noteLinkChange(now, s)
	case frameTunnelRequest:
		t.handleTunnelRequest(now, s)
	case frameTunnelGrant:
		t.handleTunnelGrant(now, s, &reader)
	case frameTunnelRefusal:
		t.handleTunnelRefusal(now, s, &reader)
	case frameTunnelRelease:
		t.removeClient(now, s)
	case frameObservation:
		reader.Fill(s.observed[:])
		t.own.hasNewObservation = true
		t.scheduleTunnelCheck(now)
	default:
		t.counters.framesSkipped.Increment()
	}
}
