package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// A relay probes one of its nearest links and anchors every keepaliveSpacing, within these intervals for
	// each link. A dead link that is not yet found costs a message one detour. At one departure a second
	// among 40,000 relays, that is at most 0.15% of the links.
	keepaliveSpacing     = 2 * time.Second
	keepaliveInterval    = 20 * time.Second
	maxKeepaliveInterval = 2 * time.Minute

	// trimDelay is how long unneeded entries and outdated quotas stay, so that one pass changes many.
	trimDelay = 20 * time.Second

	// joinQuota caps a subscription while the number of held peers, and so the share, is unknown.
	joinQuota = 64
)

// holdLevel is what the overlay asks of the transport for a link.
type holdLevel uint8

const (
	holdNone holdLevel = iota
	holdOpen
	holdKeepalive
)

// linkHolder keeps open the links that ring and follow entries use, and subscribes to the
// advertisements of those peers, each for its share of Limits.AdvertisedEntries.
type linkHolder struct {
	*environment
	peers     *peerSet
	hosts     *hostSet
	accounts  *accountSet
	announcer *announcer
	// getActiveCounts returns the numbers of a host's entries in the active epoch.
	getActiveCounts func(*host) entryCounts

	isJoined      bool
	ringPeerCount int
	// largestPeerSize is the most accounts that any ring peer has had.
	largestPeerSize int
	heldCount       int        // peers whose hold is not holdNone
	small           smallPeers // among the held peers, at the last rebalancing
	rebalanceAt     clock.Instant
	unbalanced      peerQueue
}

// getLimits returns the limits for this relay's size.
func (h *linkHolder) getLimits() Limits {
	return h.limits.Scale(h.accounts.countAccounts(), h.largestPeerSize)
}

// advance reports whether the shares may have changed.
func (h *linkHolder) advance() (isRebalanced bool) {
	for peer := range h.hosts.changed.drainPeers(&h.scheduler) {
		h.updateHold(peer)
	}
	isRebalanced = h.pollTimer(h.rebalanceAt)
	if isRebalanced {
		h.rebalanceAt = clock.Never
		h.countSmallPeers()
	}
	for peer := range h.unbalanced.drainPeers(&h.scheduler) {
		h.rebalancePeer(peer)
	}
	return isRebalanced
}

func (h *linkHolder) scheduleRebalancing() {
	h.rebalanceAt = min(h.rebalanceAt, h.startTimer(trimDelay))
}

// reviewAllHolds moves the keepalives to the nearest neighbours of a new active epoch.
func (h *linkHolder) reviewAllHolds() {
	for peer := range h.peers.listAll() {
		if peer.isGreeted() {
			h.hosts.markChanged(peer.host.id)
		}
	}
}

// updateHold derives the peer's role from its entries.
func (h *linkHolder) updateHold(peer *peerState) {
	counts := peer.host.entryCounts
	isRingPeer, hold := peer.isPinned() || counts[entryNearest]+counts[entryFar] > 0, holdNone
	switch {
	case peer.isPinned() || h.getActiveCounts(peer.host)[entryNearest] > 0:
		hold = holdKeepalive
	case isRingPeer || counts[entryFollow] > 0:
		hold = holdOpen
	}
	if isRingPeer {
		h.largestPeerSize = max(h.largestPeerSize, peer.host.accountCount)
	}
	previous := peer.hold
	h.setRole(peer, isRingPeer, hold)
	switch hold {
	case previous:
	case holdNone:
		h.links.Release(h.now, peer.handle, link.ProtocolOverlay)
	case holdOpen:
		h.links.Hold(h.now, peer.handle, link.ProtocolOverlay, 0)
		h.subscribeTo(peer)
	case holdKeepalive:
		h.startKeepalive(peer)
		h.subscribeTo(peer)
	}
}

func (h *linkHolder) setRole(peer *peerState, isRingPeer bool, hold holdLevel) {
	h.ringPeerCount += countTrue(isRingPeer) - countTrue(peer.isRingPeer)
	if delta := countTrue(hold != holdNone) - countTrue(peer.hold != holdNone); delta != 0 {
		h.heldCount += delta
		h.scheduleRebalancing()
	}
	if hold != holdKeepalive {
		peer.keepaliveSeconds = 0
	}
	peer.isRingPeer, peer.hold = isRingPeer, hold
}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// startKeepalive leaves a peer alone whose interval has not changed, as is true of all peers of a large relay.
func (h *linkHolder) startKeepalive(peer *peerState) {
	linkCount := min(2*h.accounts.countAccounts()+anchorCount, h.ringPeerCount)
	interval := min(max(time.Duration(linkCount)*keepaliveSpacing, keepaliveInterval), maxKeepaliveInterval)
	if seconds := uint8(interval / time.Second); seconds != peer.keepaliveSeconds {
		peer.keepaliveSeconds = seconds
		h.links.Hold(h.now, peer.handle, link.ProtocolOverlay, h.addJitter(interval))
	}
}

func (h *linkHolder) subscribeTo(peer *peerState) {
	quota := h.computeQuota()
	if peer.requestedQuota == 0 && h.announcer.sendFrame(peer, subscribeFrame{uint32(quota)}) {
		peer.requestedQuota = quota
		h.scheduleRebalancing()
	}
}

// renewSubscription asks a held peer for its advertisements again.
func (h *linkHolder) renewSubscription(peer *peerState) {
	peer.requestedQuota = 0
	if peer.hold != holdNone {
		h.subscribeTo(peer)
	}
}

// computeQuota is at least 1, because an advertisement can reveal a nearer ring neighbour.
func (h *linkHolder) computeQuota() int32 {
	if !h.isJoined {
		return int32(min(max(h.computeShare(), 1), joinQuota))
	}
	return int32(min(max(h.computeShare(), 1), maxQuota))
}

// computeShare returns the most advertised entries of one held peer.
func (h *linkHolder) computeShare() int {
	// Departed peers keep their share, so that their absence does not make all others advertise again.
	limit, peerCount := h.getLimits().AdvertisedEntries, h.heldCount+len(h.hosts.departed)
	// Peers that have linked since countSmallPeers can make a small peer large.
	return max(h.small.computeShare(limit, peerCount), smallPeers{}.computeShare(limit, peerCount))
}

// countOffered returns the number of advertised entries that a peer could have.
func (h *linkHolder) countOffered(peer *peerState) int {
	counts := h.getActiveCounts(peer.host)
	return max(peer.host.accountCount-int(counts.sumAll()-counts[entryAdvertised]), 0)
}

// countSmallPeers recomputes the share, and queues every peer for rebalancePeer.
func (h *linkHolder) countSmallPeers() {
	offeredCounts := make([]int, 0, h.heldCount)
	for peer := range h.peers.listAll() {
		if peer.hold != holdNone {
			offeredCounts = append(offeredCounts, h.countOffered(peer))
		}
		if peer.isGreeted() {
			h.unbalanced.pushPeer(peer)
		}
	}
	h.small = findSmallPeers(h.getLimits().AdvertisedEntries, offeredCounts)
	h.spendBudget(h.peers.count)
}

// rebalancePeer adjusts the keepalive and the subscription to the current number of peers.
func (h *linkHolder) rebalancePeer(peer *peerState) {
	if peer.hold == holdKeepalive {
		h.startKeepalive(peer)
	}
	requested, quota := peer.requestedQuota, h.computeQuota()
	hasMoreAccounts := peer.host.accountCount > int(max(requested, h.getActiveCounts(peer.host).sumAll()))
	switch {
	case peer.hold == holdNone, quota > requested+requested/2 && hasMoreAccounts:
		h.renewSubscription(peer)
	default:
		peer.requestedQuota = min(requested, quota)
	}
}
