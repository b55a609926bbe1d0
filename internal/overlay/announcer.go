package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	minLossyPeerCount = 16
	// minHelloInterval separates the hellos that a peer's packets can cause.
	minHelloInterval = time.Second
	// minCorrectionInterval separates the hellos to all peers that a peer's hello can cause.
	minCorrectionInterval = time.Minute
)

// announcer sends frames, each after the hello and the withdrawals that its receiver lacks.
//
// Most changes of the hello are sent to nobody until a frame needs them. In particular peers presume
// that a relay which holds an epoch gets the next one too, and only a late relay tells them otherwise.
type announcer struct {
	*environment
	peers     *peerSet
	makeHello func(*peerState) helloFrame
	statement *ShardStatement // see Config
	// prepareGreeting sets what precedes and follows the first hello.
	prepareGreeting func(*peerState)
	revisions       revisionRange

	helloVersion   uint32
	correctedAt    clock.Instant
	withdrawals    []identity.AccountID // the most recent; cleared when every peer has had them
	withdrawnCount int
	outdated       peerQueue // peers that are updated without waiting for a frame
	areAllOutdated bool      // so that removing many accounts visits the peers once
	buffer         []byte
}

// greetPeer sends the first hello of a link.
func (a *announcer) greetPeer(peer *peerState) bool {
	a.areAllOutdated, peer.isGreetingDeferred = false, false
	peer.withdrawnCount, peer.firstHello = a.withdrawnCount, a.makeHello(peer).helloIdentity
	if peer.canResume {
		a.prepareGreeting(peer)
	}
	return a.flushAnnouncements(peer)
}

// invalidateHello makes a new hello precede the next frame to each peer.
func (a *announcer) invalidateHello() {
	a.helloVersion++
	a.revisions.latest++
}

// updatePeer sends peer what it lacks in the next Advance.
func (a *announcer) updatePeer(peer *peerState) {
	if !peer.isGreetingDeferred {
		a.outdated.pushPeer(peer)
		a.wakeAt(a.now)
	}
}

func (a *announcer) updateAllPeers() {
	if a.areAllOutdated {
		return
	}
	for peer := range a.peers.listAll() {
		a.updatePeer(peer)
	}
	a.areAllOutdated = true
}

// repeatHello sends peer a hello even if it has had the current one.
func (a *announcer) repeatHello(peer *peerState) {
	peer.helloVersion = 0
	a.updatePeer(peer)
}

// correctAllPeers tells every peer which epochs this relay holds, because their presumption is wrong.
func (a *announcer) correctAllPeers() {
	if a.correctedAt == 0 || a.now.Sub(a.correctedAt) >= minCorrectionInterval {
		a.correctedAt = a.now
		a.invalidateHello()
		a.updateAllPeers()
	}
}

func (a *announcer) announceWithdrawal(id identity.AccountID) {
	a.invalidateHello()
	a.revisions.removed = a.revisions.latest
	a.updateAllPeers()
	a.withdrawals = append(a.withdrawals, id)
	a.withdrawnCount++
}

func (a *announcer) advance() {
	a.areAllOutdated = false
	for peer := range a.outdated.drainPeers(&a.scheduler) {
		a.flushAnnouncements(peer)
	}
	if a.outdated.isEmpty() {
		a.withdrawals = nil
	}
}

// flushAnnouncements sends the hello and the withdrawals that peer lacks, and reports success.
func (a *announcer) flushAnnouncements(peer *peerState) bool {
	if peer.isGreetingDeferred {
		return a.greetPeer(peer)
	}
	if a.statement != nil && !peer.isStatementSent {
		if peer.isStatementSent = a.transmitFrame(peer, a.statement); !peer.isStatementSent {
			return false
		}
	}
	if peer.unsentResumption != nil {
		if !a.transmitFrame(peer, peer.unsentResumption) {
			return false
		}
		peer.unsentResumption = nil
	}
	if peer.helloVersion != a.helloVersion {
		if !a.transmitFrame(peer, a.makeHello(peer)) {
			return false
		}
		peer.helloVersion, peer.helloSentAt = a.helloVersion, a.now
	}
	if len(peer.unsentWithdrawals) > 0 && !a.transmitFrame(peer, withdrawFrame{peer.unsentWithdrawals}) {
		return false
	}
	peer.unsentWithdrawals = nil
	peer.withdrawnCount = max(peer.withdrawnCount, a.withdrawnCount-len(a.withdrawals))
	for peer.withdrawnCount < a.withdrawnCount {
		missing := a.withdrawals[len(a.withdrawals)-(a.withdrawnCount-peer.withdrawnCount):]
		missing = missing[:min(len(missing), maxAccountsPerFrame)]
		if !a.transmitFrame(peer, withdrawFrame{missing}) {
			return false
		}
		peer.withdrawnCount += len(missing)
	}
	if peer.canResume && peer.sentRevision != a.revisions.latest {
		if !a.transmitFrame(peer, revisionFrame{a.revisions.latest}) {
			return false
		}
		peer.sentRevision = a.revisions.latest
	}
	return true
}

// sendFrame sends message reliably, after the announcements on which it may depend.
func (a *announcer) sendFrame(peer *peerState, message frame) bool {
	return a.flushAnnouncements(peer) && a.transmitFrame(peer, message)
}

// sendLossyFrame is sendFrame for a message whose loss costs only an optional entry or a retry. It
// saves the acknowledgement, unless the link needs one anyway. So message never overtakes a reliable
// frame. A relay with few peers depends on each, and sends reliably.
func (a *announcer) sendLossyFrame(peer *peerState, message frame) bool {
	if !a.flushAnnouncements(peer) {
		return false
	}
	isLossy := a.links.Backlog(peer.handle) == 0 && !peer.isPinned() && a.peers.count > minLossyPeerCount
	return isLossy && a.transmitUnreliably(peer, message) || a.transmitFrame(peer, message)
}

// transmitUnreliably reports whether message is small enough to be sent that way.
func (a *announcer) transmitUnreliably(peer *peerState, message frame) bool {
	a.buffer = encodeFrame(a.buffer[:0], message)
	if len(a.buffer) > link.MaxUnreliableFrameSize || peer.isClosed {
		return false
	}
	a.spendBudget(frameCost)
	a.links.SendUnreliable(a.now, peer.handle, a.buffer)
	return true
}

// transmitFrame sends a message that depends on no announcement.
func (a *announcer) transmitFrame(peer *peerState, message frame) bool {
	a.spendBudget(frameCost)
	a.buffer = encodeFrame(a.buffer[:0], message)
	return !peer.isClosed && a.links.Send(a.now, peer.handle, a.buffer)
}
