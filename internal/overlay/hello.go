package overlay

import (
	"cmp"
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/link"
)

// greeter writes and reads hellos, by which two relays learn which epochs they share.
type greeter struct {
	*services
	views         *viewSet
	allowDormancy func(link.Peer)
}

func (g *greeter) makeHello(peer *peerState) helloFrame {
	relay := g.links.Info(peer.handle).Relay
	remembered := g.hosts.departed[relay]
	isJoined := g.holder.isJoined && (remembered == nil || !remembered.isInherited()) // to that peer it is a restart, unless they resume
	hello := helloFrame{
		helloIdentity: helloIdentity{isJoined, g.accounts.digest, g.hosts.getRememberedDigest(relay)},
		accountCount:  uint32(g.accounts.countAccounts()),
	}
	if g.views.active != nil {
		hello.activeNumber = g.views.active.epoch.Number
	}
	for _, v := range g.views.views {
		if v.isAnnounced && len(hello.epochs) < maxHelloEpochs {
			held := v.describeEpoch()
			held.isShared = v.table.isBound(peer)
			hello.epochs = append(hello.epochs, held)
		}
	}
	return hello
}

func (g *greeter) prepareGreeting(peer *peerState) {
	own := g.views.describeResumption(g.hosts.departed[g.links.Info(peer.handle).Relay])
	if own.isInherited {
		if withdrawals, isComplete := g.inheritance.listWithdrawals(); isComplete {
			peer.unsentWithdrawals = withdrawals
		} else {
			own.accounts = revisionRange{removed: math.MaxUint64}
		}
	}
	peer.resumption.own, peer.unsentResumption = own, own
}

func (g *greeter) handleRevision(peer *peerState, revision uint64) {
	memory := &peer.host.memory
	memory.heard, memory.gained = revision, cmp.Or(memory.gained, revision)
	g.hosts.heardCount++
}

func (g *greeter) handleHello(peer *peerState, hello helloFrame) {
	isFirst := !peer.isGreeted()
	if isFirst && g.attachPeer(peer, hello.helloIdentity) {
		hello.isJoined = true
	}
	peer.host.accountsDigest = hello.accountsDigest
	g.peers.setJoined(peer, hello.isJoined)
	peer.host.accountCount = int(min(hello.accountCount, math.MaxInt32))
	if max(peer.host.accountCount, g.accounts.countAccounts()) >= minBulkAccountCount {
		g.allowDormancy(peer.handle)
	}
	g.compareEpochs(peer, hello)
	if isFirst {
		g.claims.restoreRecord(peer, func(ring *epochRing) bool { return g.views.findSharedView(peer, ring.epoch.Tag) != nil })
	}
	if !peer.awaitsReferral {
		g.discovery.considerAnchor(peer)
	}
	if isFirst && (peer.wasLost || peer.isSibling) {
		g.views.probeThrough(peer)
	}
}

// attachPeer reports whether peer is a successor that has resumed, and so needs no join.
func (g *greeter) attachPeer(peer *peerState, hello helloIdentity) (hasInherited bool) {
	if peer.isGreetingDeferred {
		g.announcer.greetPeer(peer)
	}
	for _, v := range g.views.views {
		v.provisional.releaseUngreeted(peer)
	}
	if g.hosts.attachPeer(peer, hello) {
		g.counters.linksResumed.Increment()
		hasInherited = peer.resumption.canResume() && peer.resumption.other.isInherited
	}
	for _, v := range g.views.views {
		if v.hasOtherAgreements(peer.host) {
			v.exchanger.inheritExchange(peer.host)
		}
	}
	peer.resumption, peer.wasLost = resumptionFrames{}, peer.wasLost && !hasInherited
	peer.host.address = g.dialer.getPeerAddress(peer)
	if peer.wasLost {
		g.dialer.redialLostNeighbours()
	}
	g.hosts.markChanged(peer.host.id)
	return hasInherited
}

// compareEpochs binds peer in the views that its hello lists, and answers if the peer is mistaken
// about this relay's epochs, or has yet to tell it of one.
func (g *greeter) compareEpochs(peer *peerState, hello helloFrame) {
	peer.otherEpochs = nil
	for _, held := range hello.epochs {
		v := g.views.findView(held.tag)
		switch isAnnounced := v != nil && v.isAnnounced; {
		case !isAnnounced:
			peer.otherEpochs = append(peer.otherEpochs, held)
			if held.isShared {
				g.announcer.repeatHello(peer)
			}
		case !held.isShared:
			g.announcer.updatePeer(peer)
		}
	}
	var newestNumber uint64
	for _, v := range g.views.views {
		index := slices.IndexFunc(hello.epochs, func(held heldEpoch) bool { return held.tag == v.epoch.Tag })
		v.setBound(peer, index >= 0 && g.views.checkDigest(v, hello.epochs[index]))
		if index < 0 && v.role != roleSuperseded {
			g.announcer.updatePeer(peer)
		}
		if v.isAnnounced {
			newestNumber = max(newestNumber, v.epoch.Number)
		}
	}
	if newestNumber > 0 && hello.activeNumber > newestNumber {
		g.views.reportedNumber = hello.activeNumber
		g.announcer.correctAllPeers()
	}
}
