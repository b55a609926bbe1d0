package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const (
	// trimDelay is how long unneeded entries stay, so that one pass removes many.
	trimDelay = 20 * time.Second
)

// announcer is a paced pass over all peers that brings each up to date.
type announcer struct {
	cursor         int
	remainingCount int // peers that the pass has still to visit
	trimCount      int // how many of the next visits also trim
	trimAt         clock.Instant

	helloVersion   uint32               // rises when peers need a new hello
	withdrawals    []identity.AccountID // the most recent; cleared when a pass ends
	withdrawnCount int
}

func (o *Overlay) startPeerPass() {
	o.announcer.remainingCount = len(o.peers.states)
	o.wakeAt(o.now)
}

// extendPass keeps a running pass complete when handleCount handles are added to its cycle.
func (a *announcer) extendPass(handleCount int) {
	if a.remainingCount > 0 {
		a.remainingCount += handleCount
	}
	if a.trimCount > 0 {
		a.trimCount += handleCount
	}
}

func (o *Overlay) announceHello() {
	o.announcer.helloVersion++
	o.startPeerPass()
}

func (o *Overlay) announceWithdrawal(id identity.AccountID) {
	o.announcer.withdrawals = append(o.announcer.withdrawals, id)
	o.announcer.withdrawnCount++
	o.startPeerPass()
}

func (o *Overlay) scheduleTrim(isUrgent bool) {
	delay := trimDelay
	if isUrgent {
		delay = time.Second
	}
	o.announcer.trimAt = min(o.announcer.trimAt, o.startTimer(delay))
}

func (o *Overlay) advanceAnnouncer() {
	pass := &o.announcer
	if o.isDue(pass.trimAt) {
		o.countSmallPeers()
		o.startPeerPass()
		pass.trimAt, pass.trimCount = clock.Never, pass.remainingCount
	}
	for ; pass.remainingCount > 0 && o.budget > 0; o.budget-- {
		if v := o.findPacingView(); v != nil && !o.hasPace(v) {
			break
		}
		if peer := o.peers.states[pass.cursor]; peer != nil {
			o.updatePeer(peer)
			o.advertiseAccounts(peer)
			o.updateHold(peer)
			if pass.trimCount > 0 {
				o.trimPeer(peer)
			}
		}
		pass.cursor = (pass.cursor + 1) % len(o.peers.states)
		pass.remainingCount, pass.trimCount = pass.remainingCount-1, max(pass.trimCount-1, 0)
	}
	if pass.remainingCount == 0 {
		pass.withdrawals = nil
	}
}

// updatePeer sends the announcements that peer lacks. A new epoch alone is announced unreliably: a
// peer that misses it lacks this relay's entries until the next reliable frame or epoch.
func (o *Overlay) updatePeer(peer *peerState) {
	switch pass := &o.announcer; {
	case !o.isJoined || len(o.views) == 1 || len(pass.withdrawals) > 0:
		o.flushAnnouncements(peer)
	case max(peer.helloVersion, peer.lossyHelloVersion) != pass.helloVersion && o.transmitLossyFrame(peer, o.makeHello(peer)):
		peer.lossyHelloVersion = pass.helloVersion
		if v := o.findPacingView(); v != nil {
			v.pace.Charge(linksPerHello)
		}
	}
}

// findPacingView returns the view whose pace limits the announcements, or nil.
func (o *Overlay) findPacingView() *view {
	if len(o.announcer.withdrawals) == 0 && len(o.views) > 1 && o.views[1].isAnnounced && o.isUpcoming(o.views[1]) {
		return o.views[1]
	}
	return nil
}

// flushAnnouncements sends the hello and the withdrawals that peer lacks, and reports success.
func (o *Overlay) flushAnnouncements(peer *peerState) bool {
	pass := &o.announcer
	if peer.helloVersion != pass.helloVersion {
		if !o.transmitFrame(peer, o.makeHello(peer)) {
			return false
		}
		peer.helloVersion = pass.helloVersion
	}
	peer.withdrawnCount = max(peer.withdrawnCount, pass.withdrawnCount-len(pass.withdrawals))
	for peer.withdrawnCount < pass.withdrawnCount {
		missing := pass.withdrawals[len(pass.withdrawals)-(pass.withdrawnCount-peer.withdrawnCount):]
		missing = missing[:min(len(missing), maxAccountsPerFrame)]
		if !o.transmitFrame(peer, withdrawFrame{missing}) {
			return false
		}
		peer.withdrawnCount += len(missing)
	}
	return true
}

func (o *Overlay) makeHello(peer *peerState) helloFrame {
	hello := helloFrame{
		sequence: o.announcer.helloVersion, hostsAccounts: len(o.accounts.ids) > 0, isJoined: o.isJoined,
		observed: o.links.Info(peer.handle).Endpoint, advertised: o.config.Advertise,
	}
	for _, v := range o.views {
		if v.isAnnounced && len(hello.epochs) < maxHelloEpochs {
			hello.epochs = append(hello.epochs, v.describeEpoch())
		}
	}
	return hello
}

// trimPeer adjusts this relay's keepalive and subscription to the current number of peers,
// and queues the removal of the peer's surplus entries.
func (o *Overlay) trimPeer(peer *peerState) {
	if peer.hold == holdKeepalive {
		o.startKeepalive(peer)
	}
	switch quota := o.computeQuota(); {
	case peer.hold == holdNone:
		peer.requestedQuota = 0
	case quota > peer.requestedQuota+peer.requestedQuota/2 && o.hasUsedQuota(peer):
		peer.requestedQuota = 0
		o.subscribeTo(peer)
	default:
		peer.requestedQuota = min(peer.requestedQuota, quota)
	}
	for _, v := range o.views {
		if v.countPeerEntries(peer.handle, entryTransient) > 0 ||
			v.countPeerEntries(peer.handle, entryAdvertised) > o.getAdvertisedShare(v, peer.handle) {
			o.scheduleReview(v, peer.handle, peerNeedsTrim)
		}
	}
	o.budget -= len(o.views)
}
