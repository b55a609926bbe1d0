package transport

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

type advertisementKind uint8

const (
	advertisesObserved   advertisementKind = iota // what peers observe, which may be out of date or unknown
	advertisesConfigured                          // by the operator, or as a forwarded port
	advertisesGateway
)

// advertisement tells peers where to dial a relay. It is part of the handshake, and of a frame after a change.
type advertisement struct {
	kind        advertisementKind
	endpoint    packedEndpoint
	alternative packedEndpoint // on IPv6, for peers without IPv4

	isAlternativeSuspected bool // by the receiver, after timeouts; not encoded
}

const advertisementSize = 1 + 2*len(packedEndpoint{})

func (a advertisement) appendTo(buffer []byte) []byte {
	return append(append(append(buffer, byte(a.kind)), a.endpoint[:]...), a.alternative[:]...)
}

func readAdvertisement(reader *wire.Reader) (a advertisement) {
	a.kind = advertisementKind(reader.Uint8())
	reader.Fill(a.endpoint[:])
	reader.Fill(a.alternative[:])
	return a
}

// checkScope returns the zero endpoint for one that is more local than the peer's own source. It would
// direct connections into this relay's host or network.
func (s *session) checkScope(packed packedEndpoint) netip.AddrPort {
	endpoint := packed.unpack()
	if link.GetScope(endpoint) < max(link.GetScope(s.endpoint), link.ScopeHost) {
		return netip.AddrPort{}
	}
	return endpoint
}

// updateAdvertised follows a change of the peer's advertisement or source.
func (s *session) updateAdvertised() {
	advertised := s.checkScope(s.advertisement.endpoint)
	isSourceBetter := s.advertisement.kind == advertisesObserved && getFamily(s.endpoint) == getFamily(advertised)
	if !advertised.IsValid() || isSourceBetter {
		advertised = s.endpoint
	}
	s.advertised = advertised
}

func (s *session) getIPv6Endpoint() netip.AddrPort { return s.checkScope(s.advertisement.alternative) }

// getAlternative returns the peer's IPv6 endpoint, unless suspectPath has given it up for UDP.
func (s *session) getAlternative() netip.AddrPort {
	if s.advertisement.isAlternativeSuspected {
		return netip.AddrPort{}
	}
	return s.getIPv6Endpoint()
}

// findServer implements link.Info.Server.
func (t *Transport) findServer(s *session) netip.AddrPort {
	switch advertised := s.advertised; {
	case s.advertisement.kind == advertisesGateway:
		return netip.AddrPort{}
	case t.workingFamilies == familyIPv6 && advertised.Addr().Is4():
		return s.getAlternative()
	case t.usesStreams() && (t.tunnel.gateway == nil || t.tunnel.gateway.hasIPv6Stream()):
		return t.getStreamEndpoint(s)
	default:
		return advertised
	}
}

// Verdict is the result of a test in which a peer dials this relay from another port. The zero value says nothing.
type Verdict struct {
	Reached       netip.AddrPort // where that succeeded
	IsUnreachable bool
}

// ownAddress is what a relay knows of how others can reach it.
type ownAddress struct {
	configured           netip.AddrPort
	local                []netip.AddrPort // see Config.LocalEndpoints
	observed4, observed6 endpointVote
	verdict              Verdict
	dialledCount         int  // see TakeDialledCount
	hasNewObservation    bool // a peer has reported another address since the last recountVotes

	advertisement advertisement
	advertisedAt  clock.Instant // of its last change
}

// getObserved prefers IPv4.
func (a *ownAddress) getObserved() *endpointVote {
	if a.observed4.endpoint.IsValid() {
		return &a.observed4
	}
	return &a.observed6
}

// isForwardedBySymmetricNAT reports whether some peers observe another port than the forwarded one, whichever leads the vote.
func (a *ownAddress) isForwardedBySymmetricNAT() bool {
	return a.observed4.hasSeveralPorts && a.verdict.Reached.Addr().Is4() && !slices.Contains(a.local, a.verdict.Reached)
}

// isDialable reports whether other relays can probably open links to the relay's own endpoint. Until
// a test says otherwise, they can unless the endpoint that they observe is a router's.
func (t *Transport) isDialable() bool {
	own, observed := &t.own, t.own.getObserved()
	switch {
	case own.configured.IsValid():
		return true
	case t.usesStreams() || t.lostFamilies == familyIPv4 && t.workingFamilies == familyIPv6:
		return false
	case own.verdict != Verdict{}:
		return !own.verdict.IsUnreachable
	}
	return !observed.hasOutboundVote || len(own.local) == 0 || observed.endpoint.Addr().IsLoopback() || slices.Contains(own.local, observed.endpoint)
}

// needsTunnel does not take an IPv6 endpoint for a lack of IPv4 if the machine has a public IPv4 address:
// the first peers may all have been reached over IPv6, and inside a tunnel no peer would observe the other.
func (t *Transport) needsTunnel() bool {
	isPublicIPv4 := func(local netip.AddrPort) bool { return local.Addr().Is4() && link.GetScope(local) == link.ScopePublic }
	direct := t.getDirectEndpoint() // unknown if all handshakes went over TCP
	isIPv6 := direct.Addr().Is6() || !direct.IsValid() && t.workingFamilies == familyIPv6
	return !t.isDialable() || isIPv6 && (t.own.configured.IsValid() || !slices.ContainsFunc(t.own.local, isPublicIPv4))
}

func (t *Transport) getDirectEndpoint() netip.AddrPort {
	if t.own.configured.IsValid() {
		return t.own.configured
	}
	observed := t.own.getObserved().endpoint
	if reached := t.own.verdict.Reached; reached.Addr().Is4() && observed.Addr().Is4() {
		return netip.AddrPortFrom(observed.Addr(), reached.Port()) // a router may give outbound datagrams other ports than the one that it forwards
	}
	return observed
}

// GetOwnEndpoint implements link.Links.
func (t *Transport) GetOwnEndpoint() netip.AddrPort {
	if t.own.advertisement.kind == advertisesGateway {
		return t.own.advertisement.endpoint.unpack()
	}
	return t.getDirectEndpoint()
}

// SetAdvertised replaces Config.Advertise, and tells the linked peers.
func (t *Transport) SetAdvertised(now clock.Instant, endpoint netip.AddrPort) {
	t.own.configured = wire.UnmapEndpoint(endpoint)
	t.checkTunnel(now)
}

// SetLocalEndpoints replaces Config.LocalEndpoints.
func (t *Transport) SetLocalEndpoints(now clock.Instant, local []netip.AddrPort) {
	t.own.local = local
	t.scheduleTunnelCheck(now)
}

// SetVerdict reports whether a peer could dial this relay. It is ignored while Config.Advertise is set.
func (t *Transport) SetVerdict(now clock.Instant, verdict Verdict) {
	t.own.verdict = verdict
	t.scheduleTunnelCheck(now)
}

// TakeDialledCount returns the number of links since its last call that peers opened unasked, by UDP, to an
// address of this machine. Each is evidence that the relay can be dialled.
func (t *Transport) TakeDialledCount() (count int) {
	count, t.own.dialledCount = t.own.dialledCount, 0
	return count
}

// countIfDialled takes a link that is about to open on the path used.
func (t *Transport) countIfDialled(s *session, used path) {
	isUnasked := s.isInbound && t.dialer.byEndpoint[s.endpoint] == 0 && t.byEndpoint[s.endpoint] == nil
	if isUnasked && used.isDirect() && !used.isStream && t.tunnel.gateway == nil && slices.Contains(t.own.local, s.observed.unpack()) {
		t.own.dialledCount++
	}
}

func (t *Transport) makeAdvertisement() advertisement {
	if t.tunnel.gateway != nil {
		return advertisement{kind: advertisesGateway, endpoint: packEndpoint(t.tunnel.getGatewayEndpoint())}
	}
	var made advertisement
	switch direct := t.getDirectEndpoint(); {
	case t.own.configured.IsValid() || direct != t.own.getObserved().endpoint || t.own.isForwardedBySymmetricNAT():
		made = advertisement{kind: advertisesConfigured, endpoint: packEndpoint(direct)}
	case t.isDialable() && (t.reachedFamilies&familyIPv6 != 0 || slices.Contains(t.own.local, t.own.observed4.endpoint)):
		// A peer on IPv6 does not see it, and one behind a gateway may see a port that the gateway's router has rewritten.
		made.endpoint = packEndpoint(t.own.observed4.endpoint)
	}
	for _, local := range t.own.local {
		if local.Addr().Is6() && link.GetScope(local) > max(link.GetScope(made.alternative.unpack()), link.ScopeHost) {
			made.alternative = packEndpoint(local)
		}
	}
	return made
}

func (t *Transport) updateAdvertisement(now clock.Instant) {
	made := t.makeAdvertisement()
	if made == t.own.advertisement {
		return
	}
	t.own.advertisement, t.own.advertisedAt = made, now
	for peer := range t.Peers() {
		t.sendAdvertisement(now, t.peers[peer])
	}
}

func (t *Transport) sendAdvertisement(now clock.Instant, s *session) {
	t.sendLinkFrame(now, s, frameAdvertisement, t.own.advertisement.appendTo(nil))
}

// appendOffer ends a handshake's payload with this relay's advertisement, the endpoint at
// which it reaches the peer, and its features.
func (t *Transport) appendOffer(payload []byte, s *session) []byte {
	observed := packEndpoint(s.endpoint)
	payload = append(t.own.advertisement.appendTo(payload), observed[:]...)
	return binary.LittleEndian.AppendUint64(payload, uint64(t.offeredFeatures))
}

func (s *session) readOffer(reader *wire.Reader) {
	s.advertisement = readAdvertisement(reader)
	reader.Fill(s.observed[:])
	s.features = link.Features(reader.Uint64()) & link.SupportedFeatures
}
