package transport

import (
	"net/netip"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// This file chooses the IP version in which a relay without UDP dials its gateway over TCP,
// and in which one without a gateway dials its former peers.

// maxIPv6Endpoints is the generation size of dialer.ipv6Endpoints.
const maxIPv6Endpoints = 512

// prefersIPv6Streams decides by the machine's addresses, then by the latest unanswered tunnel request, and then
// by the families that have ever worked. An address alone proves nothing, since it may have no route.
func (t *Transport) prefersIPv6Streams() bool {
	hasIPv6 := t.hasLocalAddress(familyIPv6)
	switch {
	case !hasIPv6 || !t.hasLocalAddress(familyIPv4):
		return hasIPv6
	case t.tunnel.failedStreamFamily != 0:
		return t.tunnel.failedStreamFamily == familyIPv4
	}
	return t.reachedFamilies == familyIPv6
}

func (t *Transport) hasLocalAddress(family families) bool {
	return slices.ContainsFunc(t.own.local, func(local netip.AddrPort) bool {
		return getFamily(local) == family && link.GetScope(local) > link.ScopeHost
	})
}

// getStreamEndpoint returns where to dial the peer of s over TCP.
func (t *Transport) getStreamEndpoint(s *session) netip.AddrPort {
	if endpoint := s.getIPv6Endpoint(); endpoint.IsValid() && s.advertised.Addr().Is4() && t.prefersIPv6Streams() {
		return endpoint
	}
	return s.advertised
}

// hasIPv6Stream reports whether the direct path of s is a TCP connection that this relay has dialled over IPv6.
func (s *session) hasIPv6Stream() bool {
	return s.isStream && !s.isStreamAccepted && s.endpoint.Addr().Is6()
}

// moveToStream makes TCP the direct path of s.
func (t *Transport) moveToStream(now clock.Instant, s *session) {
	if s.hasIPv6Stream() && s.hasFreshDirectPath(now) && !s.isSilent {
		return
	}
	advertised := s.advertised // the peer's advertisement may omit it, because it equals the peer's IPv4 source
	t.changeEndpoint(now, s, t.getStreamEndpoint(s))
	s.advertised, s.isStream, s.isStreamAccepted = advertised, true, t.streams.IsAccepted(s.endpoint)
}

// recordStreamFailure follows a tunnel request to s that got no answer. The next one tries the other family.
func (t *Transport) recordStreamFailure(now clock.Instant, s *session) {
	if s.isStream {
		t.tunnel.failedStreamFamily = getFamily(s.endpoint)
	}
	if s.hasIPv6Stream() && s.state == stateOpen && t.reachedFamilies&familyIPv4 != 0 { // see mayRegainUDP
		t.changeEndpoint(now, s, s.advertised)
	}
}

// findAlternative implements link.Info.Alternative.
func (t *Transport) findAlternative(s *session) netip.AddrPort {
	if t.reachedFamilies&familyIPv6 == 0 || !s.advertised.Addr().Is4() || t.canSendTo(s.advertised) {
		return netip.AddrPort{}
	}
	return s.getIPv6Endpoint()
}

// ListIPv6Endpoints returns the IPv6 endpoints of the peers that advertise one of the IPv4 ones in advertised, in ascending order.
func (t *Transport) ListIPv6Endpoints(advertised []netip.AddrPort) (endpoints []netip.AddrPort) {
	for peer := range t.Peers() {
		s := t.peers[peer]
		if endpoint := s.getIPv6Endpoint(); endpoint.IsValid() && s.advertised.Addr().Is4() && slices.Contains(advertised, s.advertised) {
			endpoints = append(endpoints, endpoint)
		}
	}
	slices.SortFunc(endpoints, netip.AddrPort.Compare)
	return slices.Compact(endpoints)
}

// rememberIPv6Endpoint takes a link that closes. Callers of Connect know only its IPv4 endpoint.
func (t *Transport) rememberIPv6Endpoint(s *session) {
	if t.needsTunnel() && s.advertised.Addr().Is4() && s.getIPv6Endpoint().IsValid() {
		t.dialer.ipv6Endpoints.Put(packEndpoint(s.advertised), s.advertisement.alternative, maxIPv6Endpoints)
	}
}

// chooseDialEndpoint gives every second attempt to a former peer's IPv6 endpoint, while IPv4 may need a gateway and none works.
func (t *Transport) chooseDialEndpoint(s *session) netip.AddrPort {
	if s.dial.timeoutCount%2 == 1 || t.canSendTo(s.endpoint) || t.hasWorkingGateway() {
		return s.endpoint
	}
	if packed, found := t.dialer.ipv6Endpoints.Find(packEndpoint(s.endpoint)); found && (t.reachedFamilies == familyIPv6 || t.prefersIPv6Streams()) {
		return packed.unpack()
	}
	return s.endpoint
}
