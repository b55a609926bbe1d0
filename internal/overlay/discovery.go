package overlay

import (
	"net/netip"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// anchorCount peers are held whatever accounts they host. They give a relay without accounts
	// its links, and give lookups a first hop that does not depend on the ring.
	anchorCount = 4
	// shardAnchorCount applies to each shard of a relay that has several. An added shard has no ring neighbours yet, and
	// its log must name ten peers: with fewer than eight, one absent witness can block the restore of the whole relay.
	shardAnchorCount = 10

	minSearchDelay = 250 * time.Millisecond
	maxSearchDelay = time.Minute
	// A bootstrap relay with many peers becomes an anchor only once the search has backed off to
	// lastResortSearchDelay. Otherwise a cold start would send all first lookups through it.
	lastResortSearchDelay = 8 * time.Second
	// Bootstrap visits back off to maxIsolatedVisitDelay without a peer, and otherwise to maxVisitDelay.
	minVisitDelay         = 750 * time.Millisecond
	maxIsolatedVisitDelay = 12 * time.Second
	maxVisitDelay         = time.Minute

	// A relay concludes that it hosts the only accounts after aloneDelay if no anchor hosts any,
	// and after maxJoinDelay if none of their accounts is in the epoch.
	aloneDelay   = 2 * time.Second
	maxJoinDelay = 20 * time.Second

	maxRememberedEndpoints = 32
)

// discovery finds peers without routing: from bootstrap and remembered endpoints, and by referral.
type discovery struct {
	*environment
	peers     *peerSet
	hosts     *hostSet
	announcer *announcer
	dialer    *dialer
	advertise netip.AddrPort
	// holdsActiveEpoch is also true while this relay has no active epoch.
	holdsActiveEpoch func(*peerState) bool
	// probeThrough reports a peer that was not found through the ring, and so may belong to another.
	probeThrough      func(*peerState)
	isConnectAnswered func(netip.AddrPort) bool

	anchors     []*peerState
	anchoredAt  clock.Instant // when the first anchor was adopted
	searchAt    clock.Instant
	searchDelay time.Duration

	remembered []netip.AddrPort // shuffled, and rotated on use
	fallbacks  []netip.AddrPort // the same in their original order
	visiting   []netip.AddrPort // bootstrap endpoints that are being dialled
	visitAt    clock.Instant
	visitDelay time.Duration
	revisitAt  clock.Instant // as a bootstrap relay requested

	alternatives   []netip.AddrPort // see refreshAlternatives
	rememberedIPv6 []netip.AddrPort // like remembered

	// State of a bootstrap relay.
	nextRevisitAt clock.Instant
	visitors      deque.Deque[*peerState]
}

func (d *discovery) setBootstrap(endpoints []netip.AddrPort) {
	d.dialer.bootstrap = d.shuffleEndpoints(endpoints)
	d.visiting = slices.DeleteFunc(d.visiting, func(endpoint netip.AddrPort) bool { return !slices.Contains(d.dialer.bootstrap, endpoint) })
}

// shuffleEndpoints returns endpoints in random order, without this relay's own if that is known.
func (d *discovery) shuffleEndpoints(endpoints []netip.AddrPort) []netip.AddrPort {
	var shuffled []netip.AddrPort
	for _, index := range d.random.Perm(len(endpoints)) {
		if endpoint := normalizeEndpoint(endpoints[index]); endpoint != normalizeEndpoint(d.advertise) {
			shuffled = append(shuffled, endpoint)
		}
	}
	return shuffled
}

func (d *discovery) listRememberedEndpoints() []netip.AddrPort {
	var endpoints []netip.AddrPort
	for peer := range d.peers.listAll() {
		if peer.hold == holdKeepalive && !peer.isSuspected && !peer.isSibling && len(endpoints) < maxRememberedEndpoints {
			endpoints = append(endpoints, d.dialer.getPeerAddress(peer).endpoint)
		}
	}
	fallbacks := slices.Clone(d.fallbacks) // for a relay that stops while it is cut off
	for _, lost := range d.dialer.lost {
		fallbacks = slices.Insert(fallbacks, 0, lost.endpoint)
	}
	endpoints = appendFallbacks(endpoints, fallbacks)
	d.refreshAlternatives()
	endpoints = slices.DeleteFunc(endpoints, func(endpoint netip.AddrPort) bool { return slices.Contains(d.alternatives, endpoint) })
	for index, endpoint := range d.alternatives { // interleaved, so that a truncated list has both families
		endpoints = slices.Insert(endpoints, min(2*index, len(endpoints)), endpoint)
	}
	return endpoints[:min(len(endpoints), maxRememberedEndpoints)]
}

// refreshAlternatives collects the peers' IPv6 endpoints, which a relay without IPv4 needs to find its first gateway.
// Previous ones fill a short list, so that an outage does not erase them.
func (d *discovery) refreshAlternatives() {
	var endpoints []netip.AddrPort
	for peer := range d.peers.listAll() {
		if endpoint := d.links.Info(peer.handle).Alternative; endpoint.IsValid() && !slices.Contains(endpoints, endpoint) {
			endpoints = append(endpoints, endpoint)
		}
		if len(endpoints) == maxRememberedEndpoints/2 {
			break
		}
	}
	d.alternatives = appendFallbacks(endpoints, d.alternatives)
}

// appendFallbacks extends endpoints to a quarter of maxRememberedEndpoints, without duplicates.
func appendFallbacks(endpoints, fallbacks []netip.AddrPort) []netip.AddrPort {
	for _, endpoint := range fallbacks {
		if len(endpoints) < maxRememberedEndpoints/4 && !slices.Contains(endpoints, endpoint) {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints
}

func (d *discovery) advance() {
	usefulCount := d.countUsefulAnchors()
	visitAt := d.visitAt
	if usefulCount > 0 {
		visitAt = max(visitAt, d.revisitAt)
	}
	if len(d.dialer.bootstrap)+len(d.remembered)+len(d.peers.siblings) > 0 && d.pollTimer(visitAt) {
		d.visitEndpoints(usefulCount == 0)
	}
	if usefulCount >= d.getAnchorTarget() {
		d.searchAt, d.searchDelay = 0, 0
	} else if d.peers.count > len(d.peers.siblings) && d.pollTimer(d.searchAt) {
		d.searchAnchors()
	}
	d.closeVisitors()
}

// visitEndpoints asks the next bootstrap relay for referrals. A relay without anchors also dials
// remembered endpoints; at first only those, so that a restart costs the bootstrap relays nothing.
// If that has found no anchor, a shard asks its siblings, which may be all that it knows.
func (d *discovery) visitEndpoints(isIsolated bool) {
	maxDelay := maxVisitDelay
	if isIsolated {
		maxDelay = maxIsolatedVisitDelay
		d.dialNextEndpoints(d.remembered)
	}
	// IPv4 has two visits first, because a relay that its first peer sees on IPv6 takes a gateway.
	if d.visitDelay > minVisitDelay && d.peers.count == len(d.peers.siblings) {
		d.dialNextEndpoints(d.rememberedIPv6)
	}
	if len(d.anchors) == 0 && d.visitDelay > 0 {
		for _, sibling := range d.peers.siblings {
			d.requestReferrals(sibling, false)
		}
	}
	if d.visitDelay == 0 && len(d.remembered) > 0 {
		d.revisitAt = d.now.Add(time.Duration(d.random.Int64N(int64(maxVisitDelay))))
	} else if len(d.dialer.bootstrap) > 0 && !d.isVisitProgressing() {
		endpoint := rotateEndpoints(d.dialer.bootstrap)
		if peer := d.peers.findPeer(d.links.FindByEndpoint(endpoint)); peer != nil && !peer.isSibling {
			d.requestReferrals(peer, true)
		} else {
			d.links.Connect(d.now, endpoint, identity.RelayID{})
			if !slices.Contains(d.visiting, endpoint) {
				d.visiting = append(d.visiting, endpoint)
			}
		}
	}
	d.visitDelay = doubleDelay(d.visitDelay, minVisitDelay, maxDelay)
	d.visitAt = d.startTimer(d.addJitter(d.visitDelay))
}

func (d *discovery) dialNextEndpoints(endpoints []netip.AddrPort) {
	for range min(len(endpoints), anchorCount) {
		d.links.Connect(d.now, rotateEndpoints(endpoints), identity.RelayID{})
	}
}

// isVisitProgressing reports whether a bootstrap relay is slow rather than down. In a cold start all of them
// are, and visiting the next would multiply their load.
func (d *discovery) isVisitProgressing() bool {
	return slices.ContainsFunc(d.visiting, d.isConnectAnswered)
}

// rotateEndpoints moves the first endpoint to the end and returns it.
func rotateEndpoints(endpoints []netip.AddrPort) netip.AddrPort {
	first := endpoints[0]
	endpoints[copy(endpoints, endpoints[1:])] = first
	return first
}

// continueVisit sends the referral request of a visit whose handshake has succeeded.
func (d *discovery) continueVisit(peer *peerState, info link.Info) {
	if index := slices.Index(d.visiting, info.Endpoint); index >= 0 {
		d.visiting = slices.Delete(d.visiting, index, index+1)
		d.requestReferrals(peer, true)
	}
}

func (d *discovery) searchAnchors() {
	for peer := range d.peers.listFromRandom() {
		if !peer.awaitsReferral {
			d.considerAnchor(peer)
		}
	}
	if anchor := d.pickAnchor(); anchor != nil && d.searchDelay > 0 && d.countUsefulAnchors() < d.getAnchorTarget() {
		d.requestReferrals(anchor, false)
	}
	d.searchDelay = doubleDelay(d.searchDelay, minSearchDelay+2*d.roundTrip, maxSearchDelay)
	d.searchAt = d.startTimer(d.addJitter(d.searchDelay))
}

// isUseful reports whether peer can be the first hop of a lookup in the active epoch.
func (d *discovery) isUseful(peer *peerState) bool {
	return peer.isGreeted() && peer.host.accountCount > 0 && !peer.host.isDistrusted() && d.holdsActiveEpoch(peer)
}

func (d *discovery) getAnchorTarget() int {
	if len(d.peers.siblings) > 0 {
		return shardAnchorCount
	}
	return anchorCount
}

func (d *discovery) countUsefulAnchors() int {
	count := 0
	for _, anchor := range d.anchors {
		if d.isUseful(anchor) {
			count++
		}
	}
	return count
}

// isRingFormed reports whether at least half of the anchors, or of all peers, had joined at their last hello.
func (d *discovery) isRingFormed() bool {
	joinedCount := 0
	for _, anchor := range d.anchors {
		joinedCount += countTrue(anchor.isJoined && anchor.host.accountCount > 0)
	}
	return 2*joinedCount >= len(d.anchors) || 2*d.peers.joinedCount >= max(d.peers.count, 4*anchorCount)
}

// pickFirstHop returns a random peer whose choice does not depend on the ring, or nil.
func (d *discovery) pickFirstHop() *peerState {
	if siblings := d.peers.siblings; len(siblings) > 0 && d.countUsefulAnchors() == 0 {
		return siblings[d.random.IntN(len(siblings))]
	}
	return d.pickAnchor()
}

func (d *discovery) pickAnchor() *peerState {
	if anchors := d.anchors; len(anchors) > 0 {
		return anchors[d.random.IntN(len(anchors))]
	}
	return nil
}

// considerAnchor makes peer an anchor if there is a vacancy, or if it is useful and an anchor is not.
func (d *discovery) considerAnchor(peer *peerState) {
	if peer.isPinned() || !peer.isGreeted() || peer.silentSince != 0 {
		return
	}
	if peer.isBusyBootstrap && d.searchDelay < lastResortSearchDelay {
		return
	}
	if len(d.anchors) >= d.getAnchorTarget() {
		index := slices.IndexFunc(d.anchors, func(anchor *peerState) bool { return !d.isUseful(anchor) })
		if index < 0 || !d.isUseful(peer) {
			return
		}
		d.removeAnchor(d.anchors[index])
	}
	if d.anchoredAt == 0 {
		d.anchoredAt = d.now
	}
	d.anchors, peer.isAnchor = append(d.anchors, peer), true
	d.hosts.markChanged(peer.host.id)
	d.probeThrough(peer)
}

func (d *discovery) removeAnchor(peer *peerState) {
	if index := slices.Index(d.anchors, peer); index >= 0 {
		d.anchors, peer.isAnchor = slices.Delete(d.anchors, index, index+1), false
		d.hosts.markChanged(peer.host.id)
		d.searchAt, d.searchDelay = 0, 0
		if len(d.anchors) == 0 {
			d.visitDelay, d.visitAt = minVisitDelay, min(d.visitAt, d.startTimer(minVisitDelay))
		}
	}
}

// isAlone reports whether a view that has no remote entry should stop waiting for one.
func (d *discovery) isAlone(waitingSince clock.Instant) bool {
	switch since := max(d.anchoredAt, waitingSince); {
	case len(d.anchors) == 0:
		return len(d.dialer.bootstrap) == 0 && (len(d.remembered) == 0 || d.pollTimer(since.Add(aloneDelay)))
	case slices.ContainsFunc(d.anchors, func(anchor *peerState) bool { return anchor.host.accountCount > 0 }):
		return d.pollTimer(since.Add(maxJoinDelay))
	default:
		return d.pollTimer(since.Add(aloneDelay))
	}
}
