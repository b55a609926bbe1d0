package transport

import (
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// This file notices that a way to reach peers has stopped working: UDP in one family, or the gateway.

// pathFailureTimeout is how long no peer must have answered on a kind of path before one peer's
// timeout counts against that path.
const pathFailureTimeout = downTimeout

// handlePathTimeout follows a handshake, or minProbeCount probes, to endpoint without an answer.
func (t *Transport) handlePathTimeout(now clock.Instant, endpoint netip.AddrPort) {
	switch family := getFamily(endpoint); {
	case now < t.resumingUntil:
	case t.canSendTo(endpoint):
		if now.Sub(t.familyHeardAt[family]) >= pathFailureTimeout {
			t.markFamilyLost(now, family)
		}
	case t.hasWorkingGateway() && now.Sub(t.tunnel.forwardedAt) >= pathFailureTimeout:
		t.tunnel.isStalled = true
		t.scheduleTunnelCheck(now)
	}
}

func (t *Transport) markFamilyLost(now clock.Instant, family families) {
	t.workingFamilies, t.lostFamilies = t.workingFamilies&^family, t.lostFamilies|family
	t.dialer.hasAbandoned = true
	t.scheduleTunnelCheck(now)
}

// recordWorkingFamily follows an authenticated UDP datagram that came straight from endpoint.
func (t *Transport) recordWorkingFamily(now clock.Instant, endpoint netip.AddrPort) {
	family := getFamily(endpoint)
	t.familyHeardAt[family] = now
	if !t.canSendTo(endpoint) {
		t.workingFamilies, t.lostFamilies = t.workingFamilies|family, t.lostFamilies&^family
		t.scheduleTunnelCheck(now)
	}
}

// testLostFamily sends a peer a hello in a lost family, which no link may use any more. Its answer leads to sendEcho.
func (t *Transport) testLostFamily(now clock.Instant) {
	state, untested := &t.tunnel, t.lostFamilies
	if t.usesStreams() { // the relay may have started during the outage
		untested = familyIPv4 | familyIPv6
	}
	if untested == 0 || !t.needsTunnel() {
		return
	}
	if now >= state.nextHelloAt {
		state.nextHelloAt = now.Add(retryInterval)
		for s := range t.listLinksFromRandom() {
			if !s.isSilent && !s.isStreamAccepted && untested&getFamily(s.advertised) != 0 {
				t.sendHello(s, path{endpoint: s.advertised})
				if endpoint := t.getStreamEndpoint(s); t.usesStreams() && endpoint != s.advertised {
					t.sendHello(s, path{endpoint: endpoint})
				}
				break
			}
		}
	}
	state.checkAt = min(state.checkAt, state.nextHelloAt)
}

// mayRegainUDP reports whether this probe is to try UDP, which worked before an outage.
func (t *Transport) mayRegainUDP(s *session) bool {
	return t.lostFamilies&getFamily(s.endpoint) != 0 && s.probeCount >= minProbeCount && s.probeCount%2 == 1
}

// noteForwarding takes the path of an authenticated datagram. One from another client of the gateway proves nothing.
func (t *Transport) noteForwarding(now clock.Instant, from path) {
	if from.isViaGateway && t.tunnel.gateway != nil && from.endpoint != t.tunnel.getGatewayEndpoint() {
		t.tunnel.recordForwarding(now)
	}
}

// A relay without UDP repeats a handshake over TCP from the timeout number streamTrialTimeoutCount on,
// in case its gateway reaches only part of the network. minGatewayAge bounds the changes of gateway
// for a relay that reaches both sides of a partition.
const (
	streamTrialTimeoutCount = 3
	streamTrialInterval     = 5 * time.Second
	minGatewayAge           = 30 * time.Second
)

// isStreamTrial reports whether the handshake of s bypasses a gateway that seems to work.
func (t *Transport) isStreamTrial(now clock.Instant, s *session) bool {
	if s.dial.timeoutCount == streamTrialTimeoutCount && now >= t.tunnel.nextTrialAt {
		s.dial.isStreamTrial, t.tunnel.nextTrialAt = true, now.Add(streamTrialInterval)
	}
	return s.dial.isStreamTrial
}

// recordForwarding follows a new gateway, or an authenticated datagram that came through the gateway.
func (t *tunnel) recordForwarding(now clock.Instant) { t.forwardedAt, t.isStalled = now, false }

func (t *Transport) hasWorkingGateway() bool {
	return t.tunnel.gateway != nil && !t.tunnel.gateway.isSilent && !t.tunnel.isStalled
}

// abandonLostPaths moves the links of a lost family to the gateway.
func (t *Transport) abandonLostPaths() {
	for peer := range t.Peers() {
		if s := t.peers[peer]; t.lostFamilies&getFamily(s.endpoint) != 0 && !s.isStream {
			s.directAt = 0
		}
	}
}
