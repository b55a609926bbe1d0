package overlay

import (
	"slices"
	"time"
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
)

func (d *discovery) requestReferrals(peer *peerState, isBootstrap bool) {
	peer.awaitsReferral = d.announcer.sendFrame(peer, referralRequest{isBootstrap})
}

func (d *discovery) handleReferralRequest(peer *peerState, request referralRequest) {
	referral := referralFrame{relays: d.samplePeers(peer)}
	if request.isBootstrap {
		d.nextRevisitAt = min(max(d.nextRevisitAt, d.now).Add(revisitSpacing), d.now.Add(maxRevisitDelay))
		referral.revisitMillis = uint32(d.nextRevisitAt.Sub(d.now).Milliseconds())
		if peer.closeAt == 0 && d.peers.count > busyPeerCount {
			peer.closeAt = d.startTimer(visitDuration)
			d.visitors.PushBack(peer)
		}
	}
	d.counters.referrals.Increment()
	d.announcer.sendFrame(peer, referral)
}

// samplePeers returns random live peers other than requester, preferring those that host accounts.
func (d *discovery) samplePeers(requester *peerState) []relayAddress {
	var sample []relayAddress
	if requester.isSibling {
		sample = d.sampleAlternatives()
	}
	addRandomPeer := func(mustBeUseful bool) bool {
		for peer := range d.peers.listFromRandom() {
			if peer == requester || !peer.isGreeted() || peer.silentSince != 0 || mustBeUseful && !d.isUseful(peer) {
				continue
			}
			address := d.dialer.getPeerAddress(peer)
			if requester.isSibling && (peer.isSibling || !d.dialer.isAllowed(address.endpoint)) { // see dialReferred
				continue
			}
			if address.endpoint.IsValid() && !slices.Contains(sample, address) {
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

// sampleAlternatives returns the IPv6 addresses of random live peers, which a shard without IPv4 needs to find
// its first gateway. They take at most half of that shard's dials, because IPv4 may work too.
func (d *discovery) sampleAlternatives() (sample []relayAddress) {
	for peer := range d.peers.listFromRandom() {
		if info := d.links.Info(peer.handle); peer.isGreeted() && peer.silentSince == 0 && d.dialer.isAllowed(info.Alternative) {
			sample = append(sample, relayAddress{info.Relay, info.Alternative})
		}
		if len(sample) == anchorCount/2 {
			break
		}
	}
	return sample
}

func (d *discovery) closeVisitors() {
	for d.visitors.Len() > 0 && d.hasBudget() && d.pollTimer(d.visitors.Front().closeAt) {
		visitor := d.visitors.PopFront()
		visitor.closeAt = 0
		if !visitor.isClosed && !d.links.Info(visitor.handle).Held {
			d.links.Close(d.now, visitor.handle, 0)
			d.spendBudget(frameCost)
		}
	}
}

func (d *discovery) handleReferral(peer *peerState, referral referralFrame) {
	if !peer.awaitsReferral {
		d.counters.unsolicitedReply.Increment()
		return
	}
	peer.awaitsReferral = false
	if slices.Contains(d.dialer.bootstrap, d.links.Info(peer.handle).Endpoint) && referral.revisitMillis > 0 {
		peer.isBusyBootstrap = len(referral.relays) == maxReferrals
		d.revisitAt = d.now.Add(min(time.Duration(referral.revisitMillis)*time.Millisecond, maxRevisitDelay))
	}
	d.probeThrough(peer)
	if len(referral.relays) < anchorCount {
		d.considerAnchor(peer)
	}
	missingCount := d.getAnchorTarget() - d.countUsefulAnchors()
	for _, address := range referral.relays {
		if missingCount > 0 && d.peers.findRelay(address.relay) == nil && d.dialer.isReachable(address) && d.dialReferred(peer, address) {
			missingCount--
		}
	}
}

// dialReferred leaves the check of the endpoint to a referrer that is a sibling, because
// a shard without peers or bootstrap endpoints does not know the network's scope.
func (d *discovery) dialReferred(referrer *peerState, address relayAddress) bool {
	if !referrer.isSibling {
		return d.dialer.dialRelay(address)
	}
	d.links.Connect(d.now, address.endpoint, address.relay)
	return true
}
