package overlay

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// keepaliveInterval costs a relay with keepalivePeerCount nearest peers 10 packets a second, in and out.
	// A relay with more extends it in proportion, and so detects mass failures just as soon.
	keepaliveInterval  = 20 * time.Second
	keepalivePeerCount = 100
	maxKeepaliveFactor = 6

	banDuration = time.Hour
)

type peerSet struct {
	states        []*peerState // indexed by link.Peer; nil where there is no link
	count         int
	ringPeerCount int           // peers with isRingPeer
	heldCount     int           // peers whose hold is not holdNone; each gets a share of the advertised entries
	small         smallPeers    // among the held peers, at the last trim
	roundTrip     time.Duration // smoothed over recent links
}

// holdLevel is what the overlay asks of the transport for a link.
type holdLevel uint8

const (
	holdNone holdLevel = iota
	holdOpen
	holdKeepalive
)

type peerState struct {
	handle      link.Peer
	entryCounts entryCounts // in all views
	hold        holdLevel
	isRingPeer  bool // has a ring entry or is an anchor
	isAnchor    bool
	isSuspected bool // silent for suspicionDelay

	// From the peer's hello.
	greetedVersion uint32
	isGreeted      bool
	hostsAccounts  bool
	isJoined       bool
	advertised     netip.AddrPort // or zero
	otherEpochs    []heldEpoch    // that this relay did not hold then

	awaitsReferral bool
	needsProbe     bool // the link may lead to another ring
	pendingClaims  uint8
	strikeCount    uint8

	requestedQuota    int32 // of this relay's subscription
	subscription      subscription
	helloVersion      uint32 // of the last hello sent reliably
	lossyHelloVersion uint32
	withdrawnCount    int // withdrawals sent, or made before the link existed

	silentSince clock.Instant // or 0
	pingedAt    clock.Instant
	closeAt     clock.Instant // of a bootstrap visitor, or 0
}

// listAll yields every peer in ascending order of handle.
func (s *peerSet) listAll() iter.Seq[*peerState] { return s.listFrom(0) }

// listFrom yields every peer once, starting at the handle start and wrapping around.
func (s *peerSet) listFrom(start int) iter.Seq[*peerState] {
	return func(yield func(*peerState) bool) {
		for offset := range s.states {
			if peer := s.states[(start+offset)%len(s.states)]; peer != nil && !yield(peer) {
				return
			}
		}
	}
}

func (o *Overlay) listPeersFromRandom() iter.Seq[*peerState] {
	return o.peers.listFrom(o.random.IntN(len(o.peers.states) + 1))
}

// findPeer returns nil for a handle whose HandlePeerUp has not arrived.
func (o *Overlay) findPeer(handle link.Peer) *peerState {
	if int(handle) < len(o.peers.states) {
		return o.peers.states[handle]
	}
	return nil
}

// getPeerAddress returns where other relays should dial peer.
func (o *Overlay) getPeerAddress(peer *peerState) relayAddress {
	info := o.links.Info(peer.handle)
	return relayAddress{info.Relay, cmp.Or(peer.advertised, info.Endpoint)}
}

// HandlePeerUp implements link.Handler.
func (o *Overlay) HandlePeerUp(now clock.Instant, handle link.Peer) {
	o.beginInput(now)
	if missing := int(handle) + 1 - len(o.peers.states); missing > 0 {
		o.peers.states = append(o.peers.states, make([]*peerState, missing)...)
		o.announcer.extendPass(missing)
	}
	peer, info := &peerState{handle: handle, withdrawnCount: o.announcer.withdrawnCount}, o.links.Info(handle)
	o.peers.states[handle] = peer
	o.peers.count++
	o.peers.roundTrip += (min(info.RoundTrip, time.Second) - o.peers.roundTrip) / time.Duration(min(o.peers.count, 16))
	o.flushAnnouncements(peer)
	peer.needsProbe = o.detector.markReachable(info)
	o.continueVisit(peer, info)
	o.resumeTasks(info.Relay)
}

// HandlePeerDown implements link.Handler.
func (o *Overlay) HandlePeerDown(now clock.Instant, handle link.Peer) {
	o.beginInput(now)
	peer, info := o.peers.states[handle], o.links.Info(handle)
	if info.Silent && peer.isGreeted {
		o.recordLostRelay(o.getPeerAddress(peer))
	}
	o.removeAnchor(peer)
	for _, v := range o.views {
		if !info.Silent {
			o.hintFormerNeighbours(v, peer)
		}
		o.setEpochHeld(v, peer, false)
	}
	o.peers.states[handle] = nil
	o.peers.count--
	o.resumeTasks(info.Relay)
}

// HandleFrame implements link.Handler.
func (o *Overlay) HandleFrame(now clock.Instant, handle link.Peer, data []byte) {
	o.beginInput(now)
	peer := o.peers.states[handle]
	decoded, err := decodeFrame(data)
	if err != nil {
		o.banPeer(peer, o.counters.malformed)
		return
	}
	switch message := decoded.(type) {
	case helloFrame:
		o.handleHello(peer, message)
	case pingFrame:
	case referralRequest:
		o.handleReferralRequest(peer, message)
	case referralFrame:
		o.handleReferral(peer, message)
	case subscribeFrame:
		o.handleSubscribe(peer, message)
	case advertiseFrame:
		o.handleAdvertise(peer, message)
	case withdrawFrame:
		o.handleWithdraw(peer, message)
	case linkRequest:
		o.handleLinkRequest(peer, message.linkFields)
	case linkReply:
		o.handleLinkReply(peer, message)
	case claimRequest:
		o.handleClaimRequest(peer, message)
	case claimReply:
		o.handleClaimReply(peer, message)
	case movedFrame:
		o.handleMoved(message)
	default:
		o.counters.unknownFrame.Increment()
	}
}

func (o *Overlay) handleHello(peer *peerState, hello helloFrame) {
	if hello.sequence < peer.greetedVersion {
		return
	}
	peer.greetedVersion = hello.sequence
	peer.isGreeted, peer.hostsAccounts, peer.isJoined, peer.otherEpochs = true, hello.hostsAccounts, hello.isJoined, nil
	if !o.config.Advertise.IsValid() {
		o.discovery.voteEndpoint(hello.observed, o.links.Info(peer.handle))
	}
	if o.IsEndpointAllowed(hello.advertised) {
		peer.advertised = hello.advertised
	}
	for _, held := range hello.epochs {
		if o.findView(held.tag) == nil {
			peer.otherEpochs = append(peer.otherEpochs, held)
		}
	}
	for _, v := range o.views {
		index := slices.IndexFunc(hello.epochs, func(held heldEpoch) bool { return held.tag == v.epoch.Tag })
		o.setEpochHeld(v, peer, index >= 0 && o.checkDigest(v, hello.epochs[index]))
	}
	if !peer.awaitsReferral {
		o.considerAnchor(peer)
	}
	if peer.needsProbe {
		peer.needsProbe = false
		o.probeThrough(peer)
	}
	o.advertiseAccounts(peer)
}

// checkDigest reports whether a peer's addresses equal this relay's. A mismatch does not show
// which of the two is wrong, so the link stays, for gossip and replication.
func (o *Overlay) checkDigest(v *view, held heldEpoch) bool {
	if held != v.describeEpoch() {
		o.counters.digestMismatch.Increment()
		return false
	}
	return true
}

func (o *Overlay) setEpochHeld(v *view, peer *peerState, isHeld bool) {
	switch {
	case isHeld == v.isHeldBy(peer.handle):
	case isHeld:
		*v.getPeerFlags(peer.handle) |= peerHoldsEpoch
		if peer.entryCounts != (entryCounts{}) {
			o.scheduleReview(v, peer.handle, peerNeedsCopy)
		}
	default:
		*v.getPeerFlags(peer.handle) &= peerQueued
		o.removePeerEntries(v, peer.handle)
	}
}

// updateHold derives the peer's role from its entries.
func (o *Overlay) updateHold(peer *peerState) {
	isRingPeer := peer.isAnchor || peer.entryCounts[entryNearest]+peer.entryCounts[entryFar] > 0
	if isRingPeer != peer.isRingPeer {
		if peer.isRingPeer = isRingPeer; isRingPeer {
			o.peers.ringPeerCount++
		} else {
			o.peers.ringPeerCount--
		}
	}
	hold := holdNone
	switch {
	case peer.isAnchor || o.active != nil && o.active.countPeerEntries(peer.handle, entryNearest) > 0:
		hold = holdKeepalive
	case isRingPeer || peer.entryCounts[entryFollow] > 0:
		hold = holdOpen
	}
	if hold == peer.hold {
		return
	}
	if peer.hold == holdNone {
		o.peers.heldCount++
		o.subscribeTo(peer)
		o.scheduleTrim(false)
	}
	switch peer.hold = hold; hold {
	case holdKeepalive:
		o.startKeepalive(peer)
	case holdOpen:
		o.links.Hold(o.now, peer.handle, link.ProtocolOverlay, 0)
	case holdNone:
		o.peers.heldCount--
		o.scheduleTrim(false)
		o.links.Release(o.now, peer.handle, link.ProtocolOverlay)
	}
}

func (o *Overlay) startKeepalive(peer *peerState) {
	nearestPeerBound := min(2*len(o.accounts.ids), o.peers.ringPeerCount, maxKeepaliveFactor*keepalivePeerCount)
	interval := keepaliveInterval * time.Duration(max(nearestPeerBound, keepalivePeerCount)) / keepalivePeerCount
	o.links.Hold(o.now, peer.handle, link.ProtocolOverlay, o.addJitter(interval))
}

// banPeer ends the link of a peer that sent what no correct relay sends.
func (o *Overlay) banPeer(peer *peerState, cause *counter.Counter) {
	cause.Increment()
	if peer.strikeCount != bannedStrikeCount {
		peer.strikeCount = bannedStrikeCount
		o.counters.bans.Increment()
		o.config.Logger.Warn("peer banned", "relay", o.links.Info(peer.handle).Relay, "cause", cause.Cause)
		o.links.Close(o.now, peer.handle, banDuration)
	}
}
