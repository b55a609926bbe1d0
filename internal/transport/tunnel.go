package transport

import (
	"cmp"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// gatewayKeepalive holds the router's mapping open, and bounds the time for which a dead gateway
	// leaves its client unreachable. Keepalives are rounded up to whole seconds, so this is one a second.
	gatewayKeepalive = 500 * time.Millisecond
	// tunnelCheckInterval is the wait for a silent gateway to answer one of its next probes.
	tunnelCheckInterval = 500 * time.Millisecond
	grantTimeout        = 2 * time.Second
	// retryInterval is the wait before the peers that have refused are asked again.
	retryInterval = 5 * time.Second
	// minSearchInterval bounds the searches that new links cause while there is no gateway.
	minSearchInterval = 50 * time.Millisecond
	// The gateway is the nearest of gatewayChoiceCount random peers.
	gatewayChoiceCount = 3
)

// tunnel is the state of a relay that other relays cannot dial, and which therefore has a peer pass
// their datagrams on. It advertises that gateway's endpoint as its own.
type tunnel struct {
	gateway       *session
	candidate     *session // has been asked to replace it
	requestedAt   clock.Instant
	forwardedAt   clock.Instant // when a datagram last came through the gateway
	nextTrialAt   clock.Instant // see isStreamTrial
	nextHelloAt   clock.Instant // see testLostFamily
	isStalled     bool          // the gateway answers, but seems to forward nothing
	checkAt       clock.Instant // when checkTunnel runs next
	refreshBudget ratelimit.Bucket
	checkedAt     clock.Instant

	failedStreamFamily families       // of the latest unanswered request over TCP
	grantedEndpoint    netip.AddrPort // the gateway's own, if its grant named one
}

// getGatewayEndpoint prefers the port in the grant to the gateway's source port. A router that forwards
// a port rewrites the latter if the two relays have dialled each other at once.
func (t *tunnel) getGatewayEndpoint() netip.AddrPort {
	if t.gateway.advertisement.kind == advertisesObserved && t.grantedEndpoint.Addr() == t.gateway.advertised.Addr() {
		return t.grantedEndpoint
	}
	return t.gateway.advertised
}

// scheduleTunnelCheck follows every event that may change the need for a gateway, or the choice of one.
func (t *Transport) scheduleTunnelCheck(now clock.Instant) {
	t.tunnel.checkAt = min(t.tunnel.checkAt, max(now.Add(time.Millisecond), t.tunnel.checkedAt.Add(minSearchInterval)))
}

// noteLinkChange follows a change in the endpoint, advertisement, silence or state of a link.
func (t *Transport) noteLinkChange(now clock.Instant, s *session) {
	if s.role == roleGateway || !t.hasWorkingGateway() && t.needsTunnel() {
		t.scheduleTunnelCheck(now)
	}
}

// checkTunnel finds, replaces or releases the gateway, and then advertises the result.
func (t *Transport) checkTunnel(now clock.Instant) {
	t.recountVotes(now)
	state, isNeeded := &t.tunnel, t.needsTunnel()
	state.checkAt, state.checkedAt = clock.Never, now
	if s := state.gateway; s != nil && (!isNeeded || !t.canBeGateway(s)) {
		t.releaseGateway(now, s)
	}
	if s := state.candidate; s != nil && (!isNeeded || s.state != stateOpen || now.Sub(state.requestedAt) >= grantTimeout) {
		s.hasRefusedTunnel = true
		t.recordStreamFailure(now, s)
		t.releaseGateway(now, s)
	}
	if gateway := state.gateway; isNeeded && !t.hasWorkingGateway() {
		state.checkAt = now.Add(tunnelCheckInterval)
		if state.candidate == nil && (gateway == nil || state.isStalled || now.Sub(gateway.waitingSince) >= tunnelCheckInterval) {
			t.requestTunnel(now)
		}
	}
	t.testLostFamily(now)
	if state.candidate != nil {
		state.checkAt = min(state.checkAt, state.requestedAt.Add(grantTimeout))
	}
	t.updateAdvertisement(now)
}

// canBeGateway requires an IPv4 endpoint, which nearly every relay can dial, unless this relay has
// none itself and could not be dialled at all.
func (t *Transport) canBeGateway(s *session) bool {
	if s.state != stateOpen || s.role == roleClient || s.advertisement.kind == advertisesGateway {
		return false
	}
	return s.advertised.Addr().Is4() || t.workingFamilies == familyIPv6 && !t.isDialable() || t.usesStreams() && t.reachedFamilies == familyIPv6
}

// isPreferredGateway reports whether the direct path of s is likely to work.
func (t *Transport) isPreferredGateway(s *session) bool {
	if t.usesStreams() {
		return !t.prefersIPv6Streams() || !t.getStreamEndpoint(s).Addr().Is4()
	}
	return t.canSendTo(s.endpoint) || t.canSendTo(s.getAlternative())
}

// chooseGateway falls back on any direct path, even a suspected one, because every other path needs a gateway.
func (t *Transport) chooseGateway() *session {
	var nearest, fallback *session
	count := 0
	for s := range t.listLinksFromRandom() {
		hasDirectPath := t.canSendTo(s.endpoint) || t.canSendTo(s.getIPv6Endpoint()) || t.usesStreams()
		if s.role != roleNone || s.hasRefusedTunnel || !hasDirectPath || !t.canBeGateway(s) || s.isSilent && t.canSendTo(s.endpoint) {
			continue
		}
		if !t.isPreferredGateway(s) {
			fallback = cmp.Or(fallback, s)
			continue
		}
		if nearest == nil || s.roundTrip.Smoothed() < nearest.roundTrip.Smoothed() {
			nearest = s
		}
		count++
		if count == gatewayChoiceCount {
			break
		}
	}
	return cmp.Or(nearest, fallback)
}

func (t *Transport) requestTunnel(now clock.Instant) {
	s := t.chooseGateway()
	if s == nil {
		t.tunnel.checkAt = now.Add(retryInterval)
		for refuser := range t.listLinksFromRandom() {
			refuser.hasRefusedTunnel = refuser.hasRefusedTunnel && now.Sub(t.tunnel.requestedAt) < retryInterval
		}
		return
	}
	t.askForTunnel(now, s)
}

func (t *Transport) askForTunnel(now clock.Instant, s *session) {
	switch {
	case t.usesStreams():
		t.moveToStream(now, s)
	case !t.canSendTo(s.endpoint):
		t.changeEndpoint(now, s, s.getIPv6Endpoint())
	}
	s.role, t.tunnel.candidate, t.tunnel.requestedAt = roleGateway, s, now
	t.Hold(now, s.peer, protocolLink, gatewayKeepalive)
	t.sendLinkFrame(now, s, frameTunnelRequest, nil)
}

// releaseGateway ends the role of the gateway or the candidate.
func (t *Transport) releaseGateway(now clock.Instant, s *session) {
	if s == t.tunnel.gateway {
		t.tunnel.gateway = nil
	} else {
		t.tunnel.candidate = nil
	}
	s.endRole(now)
	if s.state == stateOpen {
		t.Release(now, s.peer, protocolLink)
		t.sendLinkFrame(now, s, frameTunnelRelease, nil)
	}
}

func (t *Transport) handleTunnelGrant(now clock.Instant, s *session, reader *wire.Reader) {
	if s != t.tunnel.candidate {
		return
	}
	if former := t.tunnel.gateway; former != nil {
		former.hasRefusedTunnel = t.tunnel.isStalled
		t.releaseGateway(now, former)
	}
	t.tunnel.gateway, t.tunnel.candidate, t.tunnel.nextTrialAt = s, nil, now.Add(minGatewayAge)
	if t.tunnel.grantedEndpoint = reader.Endpoint(); reader.Err() != nil {
		t.tunnel.grantedEndpoint = netip.AddrPort{}
	}
	t.tunnel.recordForwarding(now)
	t.abandonLostPaths()
	t.testLostFamily(now)
	t.counters.tunnelsOpened.Increment()
	t.updateAdvertisement(now)
}

func (t *Transport) handleTunnelRefusal(now clock.Instant, s *session, reader *wire.Reader) {
	if s.role != roleGateway { // a gateway refuses if its grant answered an earlier request, which had timed out
		return
	}
	s.hasRefusedTunnel = true
	t.releaseGateway(now, s)
	t.scheduleTunnelCheck(now)
	var relay identity.RelayID
	reader.Fill(relay[:])
	endpoint := reader.Endpoint()
	if reader.Finish() == nil && t.tunnel.gateway == nil && link.GetScope(endpoint) >= link.GetScope(s.endpoint) {
		t.Connect(now, endpoint, relay)
	}
}

// usesStreams reports whether the relay falls back to TCP: a handshake or link has failed, and UDP does not work.
func (t *Transport) usesStreams() bool {
	return t.workingFamilies == 0 && t.dialer.hasAbandoned && t.canUseStreams()
}

func (t *Transport) canUseStreams() bool { return t.streams != nil && !t.own.configured.IsValid() }
