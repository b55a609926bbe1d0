package transport

import (
	"encoding/binary"
	"iter"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/clock"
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

// findRemoteIndex returns the link that the peer at endpoint calls index, or nil.
func (x endpointIndex) findRemoteIndex(endpoint netip.AddrPort, index sessionIndex) *session {
	for s := range x.listLinks(endpoint) {
		if s.remoteIndex == index {
			return s
		}
	}
	return nil
}

func (x endpointIndex) isFull(endpoint netip.AddrPort) bool {
	count := 0
	for range x.listLinks(endpoint) {
		count++
	}
	return count >= maxLinksPerEndpoint
}

// changeEndpoint follows a peer to a new address. The capacity of the new path is unknown.
func (t *Transport) changeEndpoint(now clock.Instant, s *session, endpoint netip.AddrPort) {
	if endpoint == s.endpoint || t.byEndpoint.isFull(endpoint) {
		return
	}
	t.counters.endpointChanges.Increment()
	t.byEndpoint.removeLink(s)
	s.endpoint, s.directAt, s.isStream = endpoint, 0, false
	s.updateAdvertised()
	t.byEndpoint.addLink(s)
	s.congestion.Restart()
	s.hasRoundTripSample = false
	t.noteLinkChange(now, s)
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
