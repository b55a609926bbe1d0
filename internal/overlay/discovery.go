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

	minSearchDelay = 250 * time.Millisecond
	maxSearchDelay = time.Minute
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
	anchors     []*peerState
	anchoredAt  clock.Instant // when the first anchor was adopted
	searchAt    clock.Instant
	searchDelay time.Duration

	bootstrap, remembered []netip.AddrPort // shuffled, and rotated on use
	visiting              []netip.AddrPort // bootstrap endpoints that are being dialled
	visitAt               clock.Instant
	visitDelay            time.Duration
	revisitAt             clock.Instant // as a bootstrap relay requested

	ownEndpoint netip.AddrPort // Config.Advertise, or else as most peers observe it
	ownVotes    int

	// State of a bootstrap relay.
	nextRevisitAt clock.Instant
	visitors      deque.Deque[*peerState]
}

// shuffleEndpoints returns endpoints in random order, without this relay's own if that is known.
func (o *Overlay) shuffleEndpoints(endpoints []netip.AddrPort) []netip.AddrPort {
	var shuffled []netip.AddrPort
	for _, index := range o.random.Perm(len(endpoints)) {
		if endpoint := normalizeEndpoint(endpoints[index]); endpoint != normalizeEndpoint(o.config.Advertise) {
			shuffled = append(shuffled, endpoint)
		}
	}
	return shuffled
}

// IsBootstrap reports whether endpoint is one of the bootstrap endpoints.
func (o *Overlay) IsBootstrap(endpoint netip.AddrPort) bool {
	return slices.Contains(o.discovery.bootstrap, endpoint)
}

// SetBootstrap replaces Config.Bootstrap, for example after its names were resolved again.
func (o *Overlay) SetBootstrap(now clock.Instant, endpoints []netip.AddrPort) {
	o.beginInput(now)
	state := &o.discovery
	state.bootstrap = o.shuffleEndpoints(endpoints)
	state.visiting = slices.DeleteFunc(state.visiting, func(endpoint netip.AddrPort) bool { return !slices.Contains(state.bootstrap, endpoint) })
}

// ListRememberedEndpoints returns a few endpoints for Config.Remembered of the relay's next run.
// The result rarely changes while the links do not.
func (o *Overlay) ListRememberedEndpoints() []netip.AddrPort {
	var endpoints []netip.AddrPort
	for peer := range o.peers.listAll() {
		if peer.hold == holdKeepalive && !peer.isSuspected && len(endpoints) < maxRememberedEndpoints {
			endpoints = append(endpoints, o.getPeerAddress(peer).endpoint)
		}
	}
	fallbacks := slices.Clone(o.config.Remembered) // for a relay that stops while it is cut off
	for _, lost := range o.detector.lost {
		fallbacks = slices.Insert(fallbacks, 0, lost.endpoint)
	}
	for _, endpoint := range fallbacks {
		if len(endpoints) < maxRememberedEndpoints/4 && !slices.Contains(endpoints, endpoint) {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints
}

func (o *Overlay) advanceDiscovery() {
	state, usefulCount := &o.discovery, o.countUsefulAnchors()
	visitAt := state.visitAt
	if usefulCount > 0 {
		visitAt = max(visitAt, state.revisitAt)
	}
	if len(state.bootstrap)+len(state.remembered) > 0 && o.isDue(visitAt) {
		o.visitEndpoints(usefulCount == 0)
	}
	if usefulCount == anchorCount {
		state.searchAt, state.searchDelay = 0, 0
	} else if o.peers.count > 0 && o.isDue(state.searchAt) {
		o.searchAnchors()
	}
	o.closeVisitors()
}

// visitEndpoints asks the next bootstrap relay for referrals. A relay without anchors also dials
// remembered endpoints; at first only those, so that a restart costs the bootstrap relays nothing.
func (o *Overlay) visitEndpoints(isIsolated bool) {
	state, maxDelay := &o.discovery, maxVisitDelay
	if isIsolated {
		maxDelay = maxIsolatedVisitDelay
		for range min(len(state.remembered), anchorCount) {
			o.links.Connect(o.now, rotateEndpoints(state.remembered), identity.RelayID{})
		}
	}
	if state.visitDelay == 0 && len(state.remembered) > 0 {
		state.revisitAt = o.now.Add(time.Duration(o.random.Int64N(int64(maxVisitDelay))))
	} else if len(state.bootstrap) > 0 {
		endpoint := rotateEndpoints(state.bootstrap)
		if peer := o.findPeer(o.links.FindByEndpoint(endpoint)); peer != nil {
			o.requestReferrals(peer, true)
		} else {
			o.links.Connect(o.now, endpoint, identity.RelayID{})
			if !slices.Contains(state.visiting, endpoint) {
				state.visiting = append(state.visiting, endpoint)
			}
		}
	}
	state.visitDelay = doubleDelay(state.visitDelay, minVisitDelay, maxDelay)
	state.visitAt = o.startTimer(o.addJitter(state.visitDelay))
}

// rotateEndpoints moves the first endpoint to the end and returns it.
func rotateEndpoints(endpoints []netip.AddrPort) netip.AddrPort {
	first := endpoints[0]
	endpoints[copy(endpoints, endpoints[1:])] = first
	return first
}

// continueVisit sends the referral request of a visit whose handshake has succeeded.
func (o *Overlay) continueVisit(peer *peerState, info link.Info) {
	if index := slices.Index(o.discovery.visiting, info.Endpoint); index >= 0 {
		o.discovery.visiting = slices.Delete(o.discovery.visiting, index, index+1)
		o.requestReferrals(peer, true)
	}
}

func (o *Overlay) searchAnchors() {
	state := &o.discovery
	for peer := range o.listPeersFromRandom() {
		if !peer.awaitsReferral {
			o.considerAnchor(peer)
		}
	}
	if anchor := o.pickAnchor(); anchor != nil && state.searchDelay > 0 && o.countUsefulAnchors() < anchorCount {
		o.requestReferrals(anchor, false)
	}
	state.searchDelay = doubleDelay(state.searchDelay, minSearchDelay+2*o.peers.roundTrip, maxSearchDelay)
	state.searchAt = o.startTimer(o.addJitter(state.searchDelay))
}

// isUseful reports whether peer can be the first hop of a lookup in the active epoch.
func (o *Overlay) isUseful(peer *peerState) bool {
	return peer.hostsAccounts && !peer.isDistrusted() && (o.active == nil || o.active.isHeldBy(peer.handle))
}

func (o *Overlay) countUsefulAnchors() int {
	count := 0
	for _, anchor := range o.discovery.anchors {
		if o.isUseful(anchor) {
			count++
		}
	}
	return count
}

func (o *Overlay) areAnchorsJoined() bool {
	balance := 0
	for _, anchor := range o.discovery.anchors {
		if anchor.isJoined && anchor.hostsAccounts {
			balance++
		} else {
			balance--
		}
	}
	return balance >= 0
}

func (o *Overlay) pickAnchor() *peerState {
	if anchors := o.discovery.anchors; len(anchors) > 0 {
		return anchors[o.random.IntN(len(anchors))]
	}
	return nil
}

// considerAnchor makes peer an anchor if there is a vacancy, or if it is useful and an anchor is not.
func (o *Overlay) considerAnchor(peer *peerState) {
	state := &o.discovery
	if peer.isAnchor || !peer.isGreeted || peer.silentSince != 0 {
		return
	}
	if len(state.anchors) == anchorCount {
		index := slices.IndexFunc(state.anchors, func(anchor *peerState) bool { return !o.isUseful(anchor) })
		if index < 0 || !o.isUseful(peer) {
			return
		}
		o.removeAnchor(state.anchors[index])
	}
	if state.anchoredAt == 0 {
		state.anchoredAt = o.now
	}
	state.anchors, peer.isAnchor = append(state.anchors, peer), true
	o.updateHold(peer)
	o.probeThrough(peer)
}

func (o *Overlay) removeAnchor(peer *peerState) {
	state := &o.discovery
	if index := slices.Index(state.anchors, peer); index >= 0 {
		state.anchors, peer.isAnchor = slices.Delete(state.anchors, index, index+1), false
		o.updateHold(peer)
		state.searchAt, state.searchDelay = 0, 0
		if len(state.anchors) == 0 {
			state.visitDelay, state.visitAt = minVisitDelay, min(state.visitAt, o.startTimer(minVisitDelay))
		}
	}
}

// isAlone reports whether a view that has no remote entry should stop waiting for one.
func (o *Overlay) isAlone(v *view) bool {
	state := &o.discovery
	switch since := max(state.anchoredAt, v.builder.startedAt); {
	case len(state.anchors) == 0:
		return len(state.bootstrap) == 0 && (len(state.remembered) == 0 || o.isDue(since.Add(aloneDelay)))
	case slices.ContainsFunc(state.anchors, func(anchor *peerState) bool { return anchor.hostsAccounts }):
		return o.isDue(since.Add(maxJoinDelay))
	default:
		return o.isDue(since.Add(aloneDelay))
	}
}
