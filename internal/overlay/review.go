package overlay

import (
	"maps"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// maxCompactedEntries is the size of the largest table that one Advance can compact.
const maxCompactedEntries = 1 << 16

// reviewQueue holds the peers whose entries in a view need bulk work. A peer can have 100,000
// entries, so the review of one peer can span many calls of Advance.
type reviewQueue struct {
	peers deque.Deque[link.Peer]

	current        link.Peer // or NoPeer
	reasons        peerFlags
	remainingCount int // entries of current that have not been checked
	copiedCount    int
	removedCount   int // since the table was last compacted
}

func (o *Overlay) scheduleReview(v *view, peer link.Peer, reasons peerFlags) {
	flags := v.getPeerFlags(peer)
	if *flags&peerQueued == 0 {
		v.review.peers.PushBack(peer)
	}
	*flags |= peerQueued | reasons
	o.wakeAt(o.now)
}

func (o *Overlay) advanceReview(v *view) {
	review := &v.review
	for o.budget > 0 && (review.current != link.NoPeer || review.peers.Len() > 0) {
		if review.current == link.NoPeer {
			review.current = review.peers.PopFront()
			flags := v.getPeerFlags(review.current)
			review.reasons, review.remainingCount, review.copiedCount = *flags, len(v.listPeerAccounts(review.current)), 0
			*flags &= peerHoldsEpoch
		}
		peer := o.peers.states[review.current]
		if !v.isHeldBy(review.current) || o.checkEntries(v, peer) && o.copyEntries(v, peer) {
			review.current = link.NoPeer
		}
	}
	for ; o.budget > 0 && int(v.entryCounts[entryAdvertised]) > o.getAdvertisedLimit(v); o.budget -= 2 * entryCost {
		o.evictAdvertisedEntry(v, 0)
		review.removedCount++
	}
	if o.budget > 0 && review.peers.Cap() > 0 {
		review.peers = deque.Deque[link.Peer]{}
		o.compactView(v)
	}
}

// compactView releases the memory of removed entries, which neither the table nor a map does itself.
func (o *Overlay) compactView(v *view) {
	if v.review.removedCount > v.table.Len()/4 && v.table.Len() <= maxCompactedEntries {
		v.table.DeleteFunc(func(route.Entry) bool { return false })
		v.peerEntries = maps.Collect(maps.All(v.peerEntries))
		v.review.removedCount = 0
		o.budget -= v.table.Len() / 4
	}
}

// checkEntries applies the reasons of the review to the peer's entries, and reports whether it finished.
func (o *Overlay) checkEntries(v *view, peer *peerState) bool {
	review := &v.review
	for ; o.budget > 0; o.budget -= entryCost {
		accounts := v.listPeerAccounts(peer.handle)
		if review.remainingCount = min(review.remainingCount, len(accounts)); review.remainingCount == 0 {
			if len(accounts) > 0 && len(accounts) < cap(accounts)/2 {
				v.peerEntries[peer.handle].accounts = append([]graph.Index(nil), accounts...)
			}
			return true
		}
		review.remainingCount--
		entry, _ := v.getEntry(accounts[review.remainingCount])
		if review.reasons&peerLivenessChanged != 0 {
			o.applyLiveness(v, entry)
		}
		if review.reasons&peerNeedsTrim != 0 && !o.retainEntry(v, peer, entry) {
			o.removePeerEntry(v, peer.handle, review.remainingCount)
			review.removedCount++
		}
	}
	return false
}

func (o *Overlay) applyLiveness(v *view, entry route.Entry) {
	if o.isLive(entry) {
		o.considerContact(v, o.makeContact(entry))
		return
	}
	for id := range v.listReferrers(entry.Account) {
		o.repairSlot(v, id)
	}
}

// retainEntry classifies entry under the current limits, and reports whether it is still needed.
func (o *Overlay) retainEntry(v *view, peer *peerState, entry route.Entry) bool {
	if peer.isDistrusted() && entry.Flags&route.Verified == 0 {
		return false
	}
	flags := o.classifyEntry(v, entry, entry.Flags)
	if flags&^route.Verified == 0 && (!peer.isAnchor || len(v.listPeerAccounts(peer.handle)) > 1) {
		return false
	}
	o.setEntryFlags(v, entry, flags)
	return true
}

// copyEntries carries the peer's entries, verified or not, from the view that has most of them
// into v, and reports whether it finished. So an epoch change needs no new advertisement.
func (o *Overlay) copyEntries(v *view, peer *peerState) bool {
	if v.review.reasons&peerNeedsCopy == 0 {
		return true
	}
	var source *view
	var accounts []graph.Index
	for _, other := range o.views {
		if candidates := other.listPeerAccounts(peer.handle); other != v && len(candidates) > len(accounts) {
			source, accounts = other, candidates
		}
	}
	for ; v.review.copiedCount < len(accounts); v.review.copiedCount++ {
		if o.budget -= 2 * entryCost; o.budget <= 0 {
			return false
		}
		entry, _ := source.getEntry(accounts[v.review.copiedCount])
		if account, exists := v.translateAccount(source, entry.Account); exists {
			o.offerEntry(v, peer, account, entry.Flags&route.Verified)
		}
	}
	return true
}
