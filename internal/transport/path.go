package transport

import (
	"encoding/binary"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// mappingLifetime is how long after a peer's datagram its router surely lets a reply in. Routers keep
// an idle UDP mapping for 30 s or more.
const mappingLifetime = 25 * time.Second

// acceptedStreamLifetime is the same for a TCP connection that the peer has opened, and that this relay cannot reopen.
const acceptedStreamLifetime = StreamIdleTimeout - 5*time.Second

// path says how datagrams travel between this relay and a remote one. A relay that cannot be dialled
// is the client of a gateway, which passes datagrams on without being able to read them:
//
//	this relay ---[own gateway]---[remote gateway]--- remote relay
//	             isViaGateway      client != 0
type path struct {
	endpoint     netip.AddrPort    // of the remote relay, or of its gateway
	client       identity.RelayTag // the remote relay, if endpoint is its gateway
	isViaGateway bool              // of this relay
	isStream     bool              // a direct path over TCP
}

func (p path) isDirect() bool { return p.client == 0 && !p.isViaGateway }

func (p path) isDirectUDP() bool {
	return p.isDirect() && !p.isStream
}

// countGateways returns 0, 1 or 2.
func (p path) countGateways() (count uint8) {
	if p.client != 0 {
		count++
	}
	if p.isViaGateway {
		count++
	}
	return count
}

// families is a set of IP versions.
type families uint8

const (
	familyIPv4 families = 1 << iota
	familyIPv6
)

func getFamily(endpoint netip.AddrPort) families {
	if endpoint.Addr().Is4() {
		return familyIPv4
	}
	return familyIPv6
}

// canSendTo reports whether UDP is known to work in the family of endpoint.
func (t *Transport) canSendTo(endpoint netip.AddrPort) bool {
	return endpoint.IsValid() && t.workingFamilies&getFamily(endpoint) != 0
}

// choosePath returns the path of the link's next packet. A direct path to a tunnelled peer is used while
// the peer's own datagrams keep it open, and its gateway otherwise, so no link depends on a keepalive.
func (t *Transport) choosePath(now clock.Instant, s *session) path {
	direct, hasGateway := path{endpoint: s.endpoint, isStream: s.isStream}, t.tunnel.gateway != nil
	switch {
	case t.mayRegainUDP(s) && s.probeCount%4 == 1 && s.endpoint.Addr().Is4() && s.getAlternative().IsValid():
		return path{endpoint: s.getAlternative()} // IPv6 may be all that is left
	case s.isStream && !s.isStreamAccepted && (t.canSendTo(s.endpoint) || t.mayRegainUDP(s)):
		return path{endpoint: s.endpoint}
	case s.role != roleNone:
		return direct
	case s.advertisement.kind == advertisesGateway && !s.hasFreshDirectPath(now):
		gateway := s.advertised
		return path{endpoint: gateway, client: s.relay.Tag(), isViaGateway: hasGateway && !t.canSendTo(gateway)}
	case s.advertisement.kind == advertisesConfigured && s.probeCount%2 == 1 && !s.hasFreshDirectPath(now) && t.canSendTo(s.advertised):
		return path{endpoint: s.advertised} // the router that forwards this port may have forgotten the peer's source
	case s.directAt != 0 && (!s.isStream || !t.hasWorkingGateway()):
		return direct
	case s.isStreamAccepted && s.hasFreshDirectPath(now) && s.probeCount%2 == 0:
		return direct // s.endpoint is a TCP source port, at which a gateway's UDP datagram would be lost
	case hasGateway && s.hasIPv6Stream() && s.advertisement.kind != advertisesGateway:
		return path{endpoint: s.advertised, isViaGateway: true} // the gateway may have no IPv6
	case hasGateway && (s.probeCount%2 == 1) != s.isDirectPathClosed(): // probes alternate between the two paths
	case t.canSendTo(s.endpoint):
		return path{endpoint: s.endpoint}
	case t.canSendTo(s.getAlternative()):
		return path{endpoint: s.getAlternative()}
	}
	isSourceSuspected := s.probeCount%2 == 1 || s.isStream && s.isStreamAccepted
	if stated := s.advertisement.endpoint.unpack(); hasGateway && s.advertisement.kind != advertisesGateway && isSourceSuspected && stated.Addr() == s.endpoint.Addr() {
		return path{endpoint: stated, isViaGateway: true} // the peer's source port may be a TCP port, or open only to a former gateway
	}
	return path{endpoint: s.endpoint, isViaGateway: hasGateway}
}

// maxDirectTrials is the number of flushes on an unconfirmed direct path after which the peer would have followed it.
const maxDirectTrials = 4

// isDirectPathClosed reports whether the peer still writes through a gateway, although this relay has answered directly.
func (s *session) isDirectPathClosed() bool {
	return s.directTrialCount == maxDirectTrials && s.gatewayCounts.received > 0
}

func (s *session) hasFreshDirectPath(now clock.Instant) bool {
	lifetime := mappingLifetime
	if s.isStreamAccepted {
		lifetime = acceptedStreamLifetime
	}
	return s.directAt != 0 && now.Sub(s.directAt) < lifetime
}

// followPath takes the path of the peer's latest authenticated datagram.
func (t *Transport) followPath(now clock.Instant, s *session, from path) {
	if t.awaitsFullSizeEcho(from) {
		return
	}
	s.gatewayCounts.received = from.countGateways()
	t.noteForwarding(now, from)
	// A gateway reports the peer's source, which is the best guess until a direct path is known.
	if from.endpoint != s.endpoint && (from.isDirect() || from.client == 0 && !s.hasFreshDirectPath(now)) {
		isMoved := s.directAt != 0 && from.isDirect() && !from.isStream && from.endpoint.Addr() != s.endpoint.Addr()
		t.changeEndpoint(now, s, from.endpoint)
		if isMoved {
			t.reportObservation(now, s)
		}
	}
	if from.isDirect() && from.endpoint == s.endpoint {
		t.recordDirectPath(now, s, from)
	}
}

// acknowledgeViaNewGateway follows the peer's latest packet, which came on the path from. The advertisement of a new
// gateway is queued behind the segments that the former one has lost, and the peer resends those only after an acknowledgement.
func (t *Transport) acknowledgeViaNewGateway(now clock.Instant, s *session, from path) {
	isRepairing := s.wasPinged || len(s.streams[streamControl].reassembly.ranges) > 0
	if from.client == 0 || from.endpoint == s.advertised || !isRepairing || !s.isAckDue(now) {
		return
	}
	t.sendPacket(now, s, from)
	s.ackAt = now // for the usual path, since a gateway may also send from another endpoint than it advertises
}

func (t *Transport) recordDirectPath(now clock.Instant, s *session, from path) {
	s.directAt, s.isStream, s.indirectCount, s.directTrialCount = now, from.isStream, 0, 0
	s.isStreamAccepted = from.isStream && t.streams.IsAccepted(from.endpoint)
	if from.isDirectUDP() {
		t.recordWorkingFamily(now, from.endpoint)
	}
	if family := getFamily(from.endpoint); t.reachedFamilies&family == 0 {
		t.reachedFamilies |= family
		t.scheduleTunnelCheck(now) // see makeAdvertisement
	}
}

// suspectPath follows a timeout. It gives up a direct path that has a fallback; the peer's next direct
// datagram restores it.
func (s *session) suspectPath() {
	if s.advertisement.kind == advertisesGateway {
		s.directAt = 0
	}
	if s.directAt == 0 && s.probeCount > 1 {
		s.advertisement.isAlternativeSuspected = true
	}
}

// Two tunnelled relays try to punch a hole after punchThreshold flushes through a gateway, and then
// after every punchInterval. Each sends the other a packet directly. The first opens its sender's router,
// and the second passes both, unless a router gives each destination another port.
const punchThreshold, punchInterval = 2, 32

// shouldPunch reports whether a flush on sent is to be followed by an empty packet to s.endpoint.
func (t *Transport) shouldPunch(s *session, sent path) bool {
	return (sent.client != 0 && s.endpoint != sent.endpoint || sent.client == 0 && sent.isViaGateway && s.isDirectPathClosed()) &&
		s.indirectCount%punchInterval == punchThreshold && t.tunnel.gateway != nil && t.canSendTo(s.endpoint)
}

// A tunnelled relay keeps the direct path of a link open for warmDuration after its last frame, with an
// empty packet every refreshInterval. Its budget covers 320 links, at a fifth of an idle relay's CPU limit.
const (
	refreshInterval    = mappingLifetime - 5*time.Second
	warmDuration       = 5 * time.Minute
	refreshesPerSecond = 16
)

// scheduleRefresh follows a flush on the path sent.
func (t *Transport) scheduleRefresh(now clock.Instant, s *session, sent path) {
	if t.tunnel.gateway != nil && sent.isDirect() && !sent.isStream && s.role == roleNone {
		s.refreshAt = t.phase.RoundUp(now.Add(refreshInterval), time.Second)
	}
}

func (t *Transport) refreshPath(now clock.Instant, s *session) {
	s.refreshAt = 0
	if s.directAt == 0 || s.sender != nil || now.Sub(s.lastUsed) > warmDuration || !t.tunnel.refreshBudget.Take(now, 1) {
		return
	}
	t.counters.refreshesSent.Increment()
	t.sendPacket(now, s, s.getDirectPath())
	t.scheduleRefresh(now, s, s.getDirectPath())
}

// commitDatagram sends the datagram that beginDatagram started, inside the header that its path needs.
func (t *Transport) commitDatagram(to path, datagram []byte) {
	var storage [maxTunnelHeaderSize]byte
	switch gateway := t.tunnel.gateway; {
	case to.isDirect():
		t.commitWrapped(to, nil, datagram)
	case !to.isViaGateway:
		t.commitWrapped(path{endpoint: to.endpoint}, appendTransitHeader(storage[:0], to.client, 0), datagram)
	case gateway != nil:
		t.commitWrapped(gateway.getDirectPath(), appendLegHeader(storage[:0], kindToGateway, gateway, to), datagram)
	}
}

func (s *session) getDirectPath() path { return path{endpoint: s.endpoint, isStream: s.isStream} }

// commitWrapped sends header and payload on a direct path. Without a header, payload is the
// reserved buffer. With one, it may be.
func (t *Transport) commitWrapped(to path, header, payload []byte) {
	datagram := payload
	if len(header) > 0 {
		datagram = t.output.Reserve()[:len(header)+len(payload)]
		copy(datagram[len(header):], payload)
		copy(datagram, header)
	}
	t.counters.datagramsSent.Increment()
	t.counters.bytesSent.Add(len(datagram))
	if to.isStream {
		t.streams.SendDatagram(to.endpoint, datagram, t.usesStreams() || t.tunnel.gateway != nil)
	} else {
		t.output.Commit(to.endpoint, len(datagram))
	}
}

func appendTransitHeader(buffer []byte, destination, source identity.RelayTag) []byte {
	buffer = binary.LittleEndian.AppendUint64(append(buffer, kindTransit), uint64(destination))
	return binary.LittleEndian.AppendUint64(buffer, uint64(source))
}

// appendLegHeader names the link between a gateway and its client, and the far end of the path.
func appendLegHeader(buffer []byte, kind byte, leg *session, remote path) []byte {
	endpoint := packEndpoint(remote.endpoint)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, kind), uint32(leg.remoteIndex))
	return binary.LittleEndian.AppendUint64(append(buffer, endpoint[:]...), uint64(remote.client))
}

// unwrapDatagram handles a datagram with a tunnel's header, which came on the direct path from.
func (t *Transport) unwrapDatagram(now clock.Instant, from path, datagram []byte) {
	reader := wire.NewReader(datagram)
	kind := reader.Uint8()
	if kind == kindTransit {
		destination := identity.RelayTag(reader.Uint64())
		from.client = identity.RelayTag(reader.Uint64())
		t.handleTransit(now, from, destination, reader.Rest())
		return
	}
	leg := t.sessions[sessionIndex(reader.Uint32())]
	remote := path{endpoint: packedEndpoint(reader.Next(len(packedEndpoint{}))).unpack(), client: identity.RelayTag(reader.Uint64())}
	switch {
	case leg == nil || leg.state != stateOpen || leg.getDirectPath() != from:
		t.counters.rejectedTunnel.Increment()
	case link.GetScope(remote.endpoint) < max(link.GetScope(t.GetOwnEndpoint()), link.ScopeHost):
		t.counters.rejectedTunnel.Increment() // neither end may direct datagrams into the other's network
	case kind == kindToGateway && leg.role == roleClient:
		t.forwardFromClient(now, leg, remote, reader.Rest())
	case kind == kindFromGateway && (leg.role == roleGateway || leg.isDrainingTunnel(now, roleGateway, datagram[maxTunnelHeaderSize:])):
		remote.isViaGateway = true
		t.dispatchDatagram(now, remote, reader.Rest())
	default:
		t.counters.rejectedTunnel.Increment()
	}
}
