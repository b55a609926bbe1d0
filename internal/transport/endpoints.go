package transport

import (
	"encoding/binary"
	"iter"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// maxLinksPerEndpoint bounds the relays behind one socket that may link to this one.
const maxLinksPerEndpoint = 256

// endpointIndex finds the open links whose datagrams come from an endpoint. Those of one endpoint
// form a list through session.nextAtEndpoint.
type endpointIndex map[netip.AddrPort]*session

func (x endpointIndex) addLink(s *session) { s.nextAtEndpoint, x[s.endpoint] = x[s.endpoint], s }

func (x endpointIndex) removeLink(s *session) {
	for previous := range x.listLinks(s.endpoint) {
		if previous.nextAtEndpoint == s {
			previous.nextAtEndpoint = s.nextAtEndpoint
			return
		}
	}
	if s.nextAtEndpoint == nil {
		delete(x, s.endpoint)
	} else {
		x[s.endpoint] = s.nextAtEndpoint
	}
}

func (x endpointIndex) listLinks(endpoint netip.AddrPort) iter.Seq[*session] {
	return func(yield func(*session) bool) {
		for s := x[endpoint]; s != nil && yield(s); {
			s = s.nextAtEndpoint
		}
	}
}

func (x endpointIndex) isFull(endpoint netip.AddrPort) bool {
	count := 0
	for range x.listLinks(endpoint) {
		count++
	}
	return count >= maxLinksPerEndpoint
}

// changeEndpoint follows a peer to a new address. The capacity of the new path is unknown.
func (t *Transport) changeEndpoint(s *session, endpoint netip.AddrPort) {
	if t.byEndpoint.isFull(endpoint) {
		return
	}
	t.counters.endpointChanges.Increment()
	t.byEndpoint.removeLink(s)
	s.endpoint = endpoint
	s.dialEndpoint = s.getAdvertised()
	t.byEndpoint.addLink(s)
	s.congestion.Restart()
	s.hasRoundTripSample = false
}

// packedEndpoint is an IPv6 or IPv4-mapped address and a port, all zero for no endpoint.
type packedEndpoint [18]byte

func packEndpoint(endpoint netip.AddrPort) (packed packedEndpoint) {
	*(*[16]byte)(packed[:]) = endpoint.Addr().As16()
	binary.LittleEndian.PutUint16(packed[16:], endpoint.Port())
	return packed
}

func (p packedEndpoint) unpack() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(p[:])).Unmap(), binary.LittleEndian.Uint16(p[16:]))
}

// getAdvertised returns where the peer can be dialled. An advertised address that is more local than
// the peer's own would direct connections into this relay's host or network, so it is ignored.
func (s *session) getAdvertised() netip.AddrPort {
	advertised := s.advertised.unpack()
	minScope := max(link.GetScope(s.endpoint), link.ScopeHost)
	if s.isSibling {
		minScope = link.ScopeHost
	}
	if link.GetScope(advertised) < minScope {
		return s.endpoint
	}
	return advertised
}

// SetAdvertised replaces Config.Advertise, and tells the linked peers.
func (t *Transport) SetAdvertised(now clock.Instant, endpoint netip.AddrPort) {
	packed := packEndpoint(wire.UnmapEndpoint(endpoint))
	if packed == t.advertised {
		return
	}
	t.advertised, t.advertisedAt = packed, now
	for peer := range t.Peers() {
		t.sendAdvertised(now, peer)
	}
}

// protocolLink is the protocol of the transport's own frames. Their second byte is a kind.
const protocolLink link.Protocol = 0

const frameAdvertised = 1 // packedEndpoint

func (t *Transport) sendAdvertised(now clock.Instant, peer link.Peer) {
	t.Send(now, peer, append([]byte{byte(protocolLink), frameAdvertised}, t.advertised[:]...))
}

func (t *Transport) handleLinkFrame(s *session, frame []byte) {
	if len(frame) != 2+len(s.advertised) || frame[1] != frameAdvertised {
		t.counters.rejectedMalformed.Increment()
		return
	}
	s.advertised = packedEndpoint(frame[2:])
	s.dialEndpoint = s.getAdvertised()
}

// appendEndpoints ends a handshake's payload with this relay's advertised endpoint, and the one at
// which it reaches the peer.
func (t *Transport) appendEndpoints(payload []byte, s *session) []byte {
	observed := packEndpoint(s.endpoint)
	return append(append(payload, t.advertised[:]...), observed[:]...)
}

func (s *session) readEndpoints(reader *wire.Reader) {
	reader.Fill(s.advertised[:])
	reader.Fill(s.observed[:])
}

// endpointVote finds the endpoint that most of the latest peers have observed, by the majority vote
// of Boyer and Moore.
type endpointVote struct {
	endpoint netip.AddrPort
	lead     int
}

const maxEndpointLead = 4

// addVote counts an inbound link only while no other has voted, because anyone can open one.
func (v *endpointVote) addVote(observed netip.AddrPort, isInbound bool) {
	if v.lead == 0 {
		v.endpoint = observed
	}
	switch {
	case isInbound:
	case observed == v.endpoint:
		v.lead = min(v.lead+1, maxEndpointLead)
	default:
		v.lead--
	}
}

// GetOwnEndpoint implements link.Links.
func (t *Transport) GetOwnEndpoint() netip.AddrPort {
	if advertised := t.advertised.unpack(); advertised.Port() != 0 {
		return advertised
	}
	return t.observed.endpoint
}
