package transport

import (
	"net/netip"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// This file is a gateway's side of tunnels. It keeps no state for the links that pass through it.

// tunnelRole says what a peer is to this relay.
type tunnelRole uint8

const (
	roleNone    tunnelRole = iota
	roleGateway            // or has been asked to be
	roleClient
)

// tunnelDrainDuration is how long a released tunnel still carries packets to its client. A peer may not get the
// client's new advertisement otherwise: if its handshake is unconfirmed, or if it has left its own gateway too.
const tunnelDrainDuration = downTimeout

func (s *session) endRole(now clock.Instant) {
	s.role, s.formerRole, s.drainUntil = roleNone, s.role, now.Add(tunnelDrainDuration)
}

// isDrainingTunnel reports whether datagram may pass the released tunnel in which the peer had role. No handshake may start there.
func (s *session) isDrainingTunnel(now clock.Instant, role tunnelRole, datagram []byte) bool {
	return s.formerRole == role && now < s.drainUntil && IsLinkDatagram(datagram)
}

// handleTunnelRequest makes the peer a client, or refers it to another relay that it can dial.
func (t *Transport) handleTunnelRequest(now clock.Instant, s *session) {
	// If all its peers use TCP, a relay hears no UDP although it works. That they have dialled it says more.
	isDialled := t.usesStreams() && s.isStreamAccepted && t.tunnel.gateway == nil && !t.own.verdict.IsUnreachable
	canServe := (!t.needsTunnel() || isDialled) && t.clientCount < t.limits.MaxTunnels
	switch {
	case s.role == roleClient:
	case s.role == roleNone && canServe && s.hasFreshDirectPath(now):
		s.role = roleClient
		t.clientCount++
	default:
		t.sendLinkFrame(now, s, frameTunnelRefusal, t.describeOtherGateway(s))
		return
	}
	var body []byte
	if own := t.GetOwnEndpoint(); slices.Contains(t.own.local, own) {
		body = wire.AppendEndpoint(nil, own)
	}
	t.sendLinkFrame(now, s, frameTunnelGrant, body)
}

// describeOtherGateway returns a random peer with an endpoint in the family that client uses, or nil.
// An IPv6-only relay learns such endpoints in no other way.
func (t *Transport) describeOtherGateway(client *session) []byte {
	for s := range t.listLinksFromRandom() {
		if s == client || s.advertisement.kind == advertisesGateway {
			continue
		}
		for _, endpoint := range [...]netip.AddrPort{s.advertised, s.getAlternative()} {
			if endpoint.IsValid() && getFamily(endpoint) == getFamily(client.endpoint) {
				return wire.AppendEndpoint(append([]byte(nil), s.relay[:]...), endpoint)
			}
		}
	}
	return nil
}

func (t *Transport) removeClient(now clock.Instant, s *session) {
	if s.role == roleClient {
		s.endRole(now)
		t.clientCount--
	}
}

func (t *Transport) findClient(tag identity.RelayTag) *session {
	if s := t.peers[t.byTag[tag]]; s != nil && s.role == roleClient {
		return s
	}
	return nil
}

// handleTransit takes a datagram for a client, or for this relay if destination is 0.
func (t *Transport) handleTransit(now clock.Instant, from path, destination identity.RelayTag, datagram []byte) {
	switch client := t.peers[t.byTag[destination]]; {
	case destination == 0:
		t.dispatchDatagram(now, from, datagram)
	case client == nil || client.role != roleClient && !client.isDrainingTunnel(now, roleClient, datagram):
		t.counters.rejectedTunnel.Increment()
	default:
		t.forwardToClient(now, client, from, datagram)
	}
}

func (t *Transport) forwardToClient(now clock.Instant, client *session, from path, datagram []byte) {
	if t.admitTunnelled(now, datagram) {
		var storage [maxTunnelHeaderSize]byte
		t.commitWrapped(client.getDirectPath(), appendLegHeader(storage[:0], kindFromGateway, client, from), datagram)
	}
}

func (t *Transport) forwardFromClient(now clock.Instant, client *session, to path, datagram []byte) {
	switch own := t.GetOwnEndpoint(); {
	case to.endpoint == own:
		t.handleTransit(now, path{endpoint: own, client: client.relay.Tag()}, to.client, datagram) // its router may not loop back
	case t.admitTunnelled(now, datagram):
		var storage [maxTunnelHeaderSize]byte
		t.commitWrapped(path{endpoint: to.endpoint}, appendTransitHeader(storage[:0], to.client, client.relay.Tag()), datagram)
	}
}

// admitTunnelled passes only what could be a relay's datagram, and charges it to the transit budget.
func (t *Transport) admitTunnelled(now clock.Instant, datagram []byte) bool {
	switch {
	case len(datagram) == 0 || !hasValidSize(datagram[0], len(datagram)):
		t.counters.rejectedMalformed.Increment()
	case t.admitTransit != nil && !t.admitTransit(now, len(datagram)):
		t.counters.rejectedTunnelBudget.Increment()
	default:
		t.counters.datagramsTunnelled.Increment()
		return true
	}
	return false
}
