package transport

import (
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// This file finds the endpoint at which peers see this relay.

// countVote takes what the peer of a new link observed in a handshake on the path used.
func (a *ownAddress) countVote(s *session, used path) {
	switch observed := s.observed.unpack(); {
	case !used.isDirect() || used.isStream || link.GetScope(observed) == link.ScopeNone:
	case getFamily(observed) != getFamily(used.endpoint): // the peer made the initiation for the gateway, and repeated it here
	case observed.Addr().Is4():
		a.observed4.addVote(observed, s.isInbound)
	default:
		a.observed6.addVote(observed, s.isInbound)
	}
}

// endpointVote finds the endpoint that most of the latest peers have observed, by the majority vote
// of Boyer and Moore.
type endpointVote struct {
	endpoint        netip.AddrPort
	lead            int
	hasOutboundVote bool // until then, every peer has dialled this relay
	hasSeveralPorts bool // of one address have been observed
}

const maxEndpointLead = 4

// addVote counts an inbound link only while no other has voted, because anyone can open one.
func (v *endpointVote) addVote(observed netip.AddrPort, isInbound bool) {
	if isInbound && v.hasOutboundVote {
		return
	}
	v.hasSeveralPorts = v.hasSeveralPorts || observed.Addr() == v.endpoint.Addr() && observed != v.endpoint
	if v.lead == 0 {
		v.endpoint = observed
	}
	v.hasOutboundVote = !isInbound
	switch {
	case isInbound:
	case observed == v.endpoint:
		v.lead = min(v.lead+1, maxEndpointLead)
	default:
		v.lead--
	}
}

func (a *ownAddress) isObserved(address netip.Addr) bool {
	return address == a.observed4.endpoint.Addr() || address == a.observed6.endpoint.Addr()
}

// reportObservation tells the peer that its datagrams now come from another address. Its links
// follow such a change without a handshake, so it would not learn of it otherwise.
func (t *Transport) reportObservation(now clock.Instant, s *session) {
	observed := packEndpoint(s.endpoint)
	t.sendLinkFrame(now, s, frameObservation, observed[:])
}

// recountVotes replaces an observed address if most of the recently used outbound links report another.
// Inbound links count only if there is no outbound one, because anyone can open one.
func (t *Transport) recountVotes(now clock.Instant) {
	if !t.own.hasNewObservation {
		return
	}
	t.own.hasNewObservation = false
	hasOutboundLink := len(t.byTag) > t.inboundCount
	for family, vote := range map[families]*endpointVote{familyIPv4: &t.own.observed4, familyIPv6: &t.own.observed6} {
		counts, total := map[netip.Addr]int{}, 0
		var leader netip.AddrPort
		for peer := range t.Peers() {
			s := t.peers[peer]
			observed := s.observed.unpack()
			isVoter := s.hasFreshDirectPath(now) && !s.isStream && (!s.isInbound || !hasOutboundLink)
			if !isVoter || getFamily(s.endpoint) != family || getFamily(observed) != family || link.GetScope(observed) == link.ScopeNone {
				continue
			}
			counts[observed.Addr()]++
			total++
			if counts[observed.Addr()] > counts[leader.Addr()] {
				leader = observed
			}
		}
		if count := counts[leader.Addr()]; 2*count > total && count >= min(2, len(t.byTag)) && leader.Addr() != vote.endpoint.Addr() {
			vote.endpoint, vote.lead = leader, min(count, maxEndpointLead)
		}
	}
}
