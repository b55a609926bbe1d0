package overlay

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	// joinQuota caps a subscription while the number of held peers, and so the share, is unknown.
	joinQuota = 64
	// maxQuota and minResubscribeDelay bound the advertisements that one peer can request.
	maxQuota            = 1 << 15
	minResubscribeDelay = trimDelay / 2
)

// subscription is a peer's request for advertisements.
type subscription struct {
	quota       int32
	sentCount   int32
	memberCount int32         // members from which the sent accounts were chosen
	restartAt   clock.Instant // until then a new request only changes quota
}

// hasUsedQuota reports whether a larger quota could make peer advertise more accounts.
func (o *Overlay) hasUsedQuota(peer *peerState) bool {
	return o.active != nil && len(o.active.listPeerAccounts(peer.handle)) >= int(peer.requestedQuota)
}

// computeQuota is at least 1, because an advertisement can reveal a nearer ring neighbour.
func (o *Overlay) computeQuota() int32 {
	share := max(o.computeFullShare(), 1)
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
