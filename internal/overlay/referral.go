package overlay

import (
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// revisitSpacing is the interval that a bootstrap relay leaves between the routine visits of
	// different relays, so its load does not depend on the size of the network.
	revisitSpacing  = 50 * time.Millisecond
	maxRevisitDelay = time.Hour

	// A bootstrap relay with more than busyPeerCount links closes a visitor's after visitDuration,
	// unless either end holds it.
	busyPeerCount = 64
	visitDuration = 3 * time.Second

	maxEndpointVotes = 4
)

func (o *Overlay) requestReferrals(peer *peerState, isBootstrap bool) {
	peer.awaitsReferral = o.sendFrame(peer, referralRequest{isBootstrap})
}

func (o *Overlay) handleReferralRequest(peer *peerState, request referralRequest) {
	state, referral := &o.discovery, referralFrame{relays: o.samplePeers(peer)}
	if request.isBootstrap {
		state.nextRevisitAt = min(max(state.nextRevisitAt, o.now).Add(revisitSpacing), o.now.Add(maxRevisitDelay))
		referral.revisitMillis = uint32(state.nextRevisitAt.Sub(o.now).Milliseconds())
		if peer.closeAt == 0 && o.peers.count > busyPeerCount {
			peer.closeAt = o.startTimer(visitDuration)
			state.visitors.PushBack(peer)
		}
	}
	o.counters.referrals.Increment()
	o.sendFrame(peer, referral)
}

// samplePeers returns random live peers other than requester, preferring those that host accounts.
func (o *Overlay) samplePeers(requester *peerState) []relayAddress {
	var sample []relayAddress
	addRandomPeer := func(mustBeUseful bool) bool {
		for peer := range o.listPeersFromRandom() {
			if peer == requester || !peer.isGreeted || peer.silentSince != 0 || mustBeUseful && !o.isUseful(peer) {
				continue
			}
			if address := o.getPeerAddress(peer); !slices.Contains(sample, address) {
				sample = append(sample, address)
				return true
			}
		}
		return false
	}
	for _, mustBeUseful := range [...]bool{true, false} {
		for hasMore := true; hasMore && len(sample) < maxReferrals; {
			hasMore = addRandomPeer(mustBeUseful)
		}
	}
	return sample
}

func (o *Overlay) closeVisitors() {
	for visitors := &o.discovery.visitors; visitors.Len() > 0 && o.budget > 0 && o.isDue(visitors.Front().closeAt); {
		visitor := visitors.PopFront()
		if visitor.closeAt = 0; o.peers.states[visitor.handle] == visitor && !o.links.Info(visitor.handle).Held {
			o.links.Close(o.now, visitor.handle, 0)
			o.budget -= frameCost
		}
	}
}

func (o *Overlay) handleReferral(peer *peerState, referral referralFrame) {
	if !peer.awaitsReferral {
		o.counters.unsolicitedReply.Increment()
		return
	}
	peer.awaitsReferral = false
	if o.IsBootstrap(o.links.Info(peer.handle).Endpoint) && referral.revisitMillis > 0 {
		o.discovery.revisitAt = o.now.Add(min(time.Duration(referral.revisitMillis)*time.Millisecond, maxRevisitDelay))
	}
	o.probeThrough(peer)
	if len(referral.relays) < anchorCount { // so a bootstrap relay anchors only its first few visitors
		o.considerAnchor(peer)
	}
	missingCount := anchorCount - o.countUsefulAnchors()
	for _, address := range referral.relays {
		if missingCount > 0 && o.findRelay(address) == nil && o.isReachable(address) && o.dialRelay(address) {
			missingCount--
		}
	}
}

// dialRelay starts a handshake with a relay that a peer named, unless the endpoint is forbidden.
func (o *Overlay) dialRelay(address relayAddress) bool {
	if !o.IsEndpointAllowed(address.endpoint) {
		o.counters.forbiddenEndpoint.Increment()
		o.markUnreachable(address)
		return false
	}
	o.budget -= signatureCost
	o.links.Connect(o.now, address.endpoint, address.relay)
	return true
}

// voteEndpoint runs a majority vote on this relay's endpoint. Anyone can open inbound links, so
// they count only while no other peer has voted. No peer can observe an endpoint that is more local
// than its own.
func (d *discovery) voteEndpoint(observed netip.AddrPort, voter link.Info) {
	if classifyAddress(observed.Addr()) < classifyAddress(voter.Endpoint.Addr()) {
		return
	}
	if d.ownVotes == 0 {
		d.ownEndpoint = observed
	}
	switch {
	case voter.Inbound:
	case observed == d.ownEndpoint:
		d.ownVotes = min(d.ownVotes+1, maxEndpointVotes)
	default:
		d.ownVotes--
	}
}
