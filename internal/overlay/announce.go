package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	// trimDelay is how long unneeded entries stay, so that one pass removes many.
	trimDelay = 20 * time.Second
	// joinQuota caps a subscription while the number of ring peers, and so the share, is unknown.
	joinQuota = 64
	// maxQuota and minResubscribeDelay bound the advertisements that one peer can request.
	maxQuota            = 1 << 15
	minResubscribeDelay = trimDelay / 2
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

// subscription is a peer's request for advertisements.
type subscription struct {
	quota       int32
	sentCount   int32
	memberCount int32         // members from which the sent accounts were chosen
	restartAt   clock.Instant // until then a new request only changes quota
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
			v.pace.Charge(o.now, 1)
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
		hostsAccounts: len(o.accounts.ids) > 0, isJoined: o.isJoined,
		observed: o.links.Info(peer.handle).Endpoint, advertised: o.config.Advertise,
	}
	for _, v := range o.views {
		if v.isAnnounced && len(hello.epochs) < maxHelloEpochs {
			hello.epochs = append(hello.epochs, v.describeEpoch())
		}
	}
	return hello
}

// trimPeer adjusts this relay's keepalive and subscription to the current number of ring peers,
// and queues the removal of the peer's surplus entries.
func (o *Overlay) trimPeer(peer *peerState) {
	if peer.hold == holdKeepalive {
		o.startKeepalive(peer)
	}
	switch quota := o.computeQuota(); {
	case !peer.isRingPeer:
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

// hasUsedQuota reports whether a larger quota could make peer advertise more accounts.
func (o *Overlay) hasUsedQuota(peer *peerState) bool {
	return o.active != nil && len(o.active.listPeerAccounts(peer.handle)) >= int(peer.requestedQuota)
}

// computeQuota is at least 1, because an advertisement can reveal a nearer ring neighbour.
func (o *Overlay) computeQuota() int32 {
	share := max(o.limits.ComputeAdvertisedShare(o.peers.ringPeerCount), 1)
	if !o.isJoined {
		return int32(min(share, joinQuota))
	}
	return int32(min(share, maxQuota))
}

func (o *Overlay) subscribeTo(peer *peerState) {
	if quota := o.computeQuota(); peer.requestedQuota == 0 && o.sendFrame(peer, subscribeFrame{uint32(quota)}) {
		peer.requestedQuota = quota
		o.scheduleTrim(false)
	}
}

func (o *Overlay) handleSubscribe(peer *peerState, request subscribeFrame) {
	if o.now >= peer.subscription.restartAt {
		peer.subscription = subscription{restartAt: o.now.Add(minResubscribeDelay)}
	}
	peer.subscription.quota = int32(min(request.quota, maxQuota))
	o.advertiseAccounts(peer)
}

// advertiseAccounts sends peer one frame of the accounts that its subscription lacks. While
// members are still joining, it sends the same fraction of the quota as has joined. The accounts
// are a run of members from a random start, so that different peers learn different accounts.
func (o *Overlay) advertiseAccounts(peer *peerState) {
	state, v := &peer.subscription, o.findAdvertisedView(peer)
	if v == nil || state.sentCount >= state.quota {
		return
	}
	available := v.builder.advertisedCount - int(state.memberCount)
	missing := int((int64(state.quota)*int64(v.builder.advertisedCount)-1)/int64(len(v.members))) + 1 - int(state.sentCount)
	if missing = min(missing, available); missing <= 0 {
		return
	}
	start, count := int(state.memberCount)+o.random.IntN(available-missing+1), min(missing, maxAccountsPerFrame)
	message := advertiseFrame{tag: v.epoch.Tag, accounts: make([]accountAddress, 0, count)}
	for _, account := range v.members[start : start+count] {
		if _, isPublished := v.findPublished(account); isPublished {
			message.accounts = append(message.accounts, v.describeAccount(account))
		}
	}
	o.budget -= count * entryCost
	if !o.sendLossyFrame(peer, message) {
		return
	}
	state.sentCount, state.memberCount = state.sentCount+int32(count), int32(start+count)
	if count < missing {
		o.startPeerPass()
		o.announcer.remainingCount++ // the pass may be at this peer now
	}
}

func (o *Overlay) findAdvertisedView(peer *peerState) *view {
	for _, v := range o.views {
		if v.builder.advertisedCount > 0 && v.isHeldBy(peer.handle) {
			return v
		}
	}
	return nil
}

func (o *Overlay) handleAdvertise(peer *peerState, message advertiseFrame) {
	source := o.findSharedView(peer, message.tag)
	if source == nil {
		return
	}
	for _, claimed := range message.accounts {
		if !o.checkAddress(source, peer, claimed) {
			return
		}
		o.offerEntry(source, peer, claimed.account, 0)
	}
	for _, v := range o.views {
		if v != source && v.isHeldBy(peer.handle) {
			o.scheduleReview(v, peer.handle, peerNeedsCopy)
		}
	}
}

// offerEntry handles peer's statement that it hosts account. The statement displaces no entry:
// a conflict is decided by the hosting claim.
func (o *Overlay) offerEntry(v *view, peer *peerState, account graph.Index, verified route.Flags) {
	if verified == 0 && peer.isDistrusted() {
		return
	}
	existing, exists := v.getEntry(account)
	if _, isMember := v.memberIndexes[account]; isMember || exists && existing.Peer != peer.handle {
		o.requestClaim(v, peer, account)
	} else if !exists {
		o.considerContact(v, o.makeContact(v.makeEntry(account, peer.handle)))
		o.admitEntry(v, peer, account, verified)
	}
}

func (o *Overlay) handleWithdraw(peer *peerState, message withdrawFrame) {
	for _, v := range o.views {
		for _, id := range message.accounts {
			if account, exists := v.epoch.Snapshot.FindID(id); exists {
				o.removeOwnedEntry(v, peer, account)
			}
		}
	}
}

// removeOwnedEntry removes the entry of account if it leads to peer.
func (o *Overlay) removeOwnedEntry(v *view, peer *peerState, account graph.Index) bool {
	entry, exists := v.getEntry(account)
	if exists = exists && entry.Peer == peer.handle; exists {
		o.removeEntry(v, entry)
	}
	return exists
}
