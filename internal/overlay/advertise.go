package overlay

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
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

// advertiser serves the subscriptions of peers, and takes their advertisements and withdrawals.
type advertiser struct {
	*services
	views    *viewSet
	unserved peerQueue
}

func (a *advertiser) handleSubscribe(peer *peerState, request subscribeFrame) {
	if a.now >= peer.subscription.restartAt {
		peer.subscription = subscription{restartAt: a.now.Add(minResubscribeDelay)}
	}
	peer.subscription.quota = int32(min(request.quota, maxQuota))
	a.queuePeer(peer)
}

func (a *advertiser) queuePeer(peer *peerState) {
	if peer.subscription.sentCount < peer.subscription.quota {
		a.unserved.pushPeer(peer)
		a.wakeAt(a.now)
	}
}

func (a *advertiser) queueAllPeers() {
	for peer := range a.peers.listAll() {
		a.queuePeer(peer)
	}
}

func (a *advertiser) advance() {
	for peer := range a.unserved.drainPeers(&a.scheduler) {
		a.advertiseAccounts(peer)
	}
}

// advertiseAccounts sends peer one frame of the accounts that its subscription lacks. While
// members are still joining, it sends the same fraction of the quota as has joined. The accounts
// are a run of members from a random start, so that different peers learn different accounts.
func (a *advertiser) advertiseAccounts(peer *peerState) {
	index := slices.IndexFunc(a.views.views, func(v *view) bool { return v.joiner.advertisedCount > 0 && v.table.isBound(peer) })
	if index < 0 {
		return
	}
	state, v := &peer.subscription, a.views.views[index]
	available := v.joiner.advertisedCount - int(state.memberCount)
	due := int((int64(state.quota)*int64(v.joiner.advertisedCount)-1)/int64(len(v.members.accounts))) + 1
	missing := min(due-int(state.sentCount), available)
	if missing <= 0 {
		return
	}
	start, count := int(state.memberCount)+a.random.IntN(available-missing+1), min(missing, maxAccountsPerFrame)
	message := advertiseFrame{tag: v.epoch.Tag, accounts: make([]accountAddress, 0, count)}
	for _, account := range v.members.accounts[start : start+count] {
		if account != noAccount { // every advertised member is published
			message.accounts = append(message.accounts, v.describeAccount(account))
		}
	}
	a.spendBudget(count)
	if !a.announcer.sendLossyFrame(peer, message) {
		return
	}
	state.sentCount, state.memberCount = state.sentCount+int32(count), int32(start+count)
	if count < missing {
		a.queuePeer(peer)
	}
}

// handleAdvertise offers the accounts to the frame's view and to every other full one.
func (a *advertiser) handleAdvertise(peer *peerState, message advertiseFrame) {
	source := a.views.findSharedView(peer, message.tag)
	if source == nil {
		return
	}
	for _, claimed := range message.accounts {
		if !source.checkAddress(peer, claimed) {
			return
		}
		for _, v := range a.views.views {
			if v != source && (v.isReduced && v.table.getHostCounts(peer.host).sumAll() > 0 || !v.table.isBound(peer)) {
				continue
			}
			if account, exists := v.translateAccount(source.epochRing, claimed.account); exists {
				v.offerEntry(peer, account, 0, true)
			}
		}
	}
}

func (a *advertiser) handleWithdraw(peer *peerState, message withdrawFrame) {
	peer.host.hasWithdrawn = true
	for _, v := range a.views.views {
		for _, id := range message.accounts {
			if account, exists := v.epoch.Snapshot.FindID(id); exists {
				v.removeOwnedEntry(peer, account)
				v.exchanger.matcher.recordWithdrawal(peer, account)
				v.nearest.handleWithdrawal(peer, account)
			}
		}
	}
}
