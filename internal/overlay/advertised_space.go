package overlay

import (
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

// maxEvictionSearch bounds the entries that are examined to find space for an advertised one.
const maxEvictionSearch = 64

// getAdvertisedLimit returns the most advertised entries of the table. A pinned peer gets one entry
// whatever the limits, or a relay without accounts could not route.
func (e *epochState) getAdvertisedLimit() int {
	limit := e.holder.getLimits().AdvertisedEntries
	if e.isReduced {
		limit = min(limit, e.limits.ReducedAdvertisedEntries)
	}
	return max(limit, anchorCount+len(e.peers.siblings))
}

// getAdvertisedShare returns the most advertised entries of one peer, which may be nil.
func (e *epochState) getAdvertisedShare(peer *peerState) int {
	if peer == nil || peer.requestedQuota == 0 {
		return 0
	}
	return max(e.holder.computeShare(), countTrue(peer.isPinned()))
}

func (e *epochState) isAdvertisedLimitReached() bool {
	return int(e.table.counts[entryAdvertised]) >= e.getAdvertisedLimit()
}

// demoteEntry takes route.Ring from a far entry, and deletes it if there is no space for it then.
func (e *epochState) demoteEntry(entry route.Entry) {
	if entry.Flags&route.Follow == 0 && e.isAdvertisedLimitReached() {
		e.table.deleteEntry(entry)
	} else {
		e.table.setFlags(entry, entry.Flags&^route.Ring)
	}
}

// evictFor reports whether peer may get an advertised entry for account. In a full table it evicts a
// nearby entry of a host that has more than peer would, so the entries stay spread over ring and peers.
func (e *epochState) evictFor(peer *peerState, account graph.Index) bool {
	counts := e.table.getHostCounts(peer.host)
	isRequired := peer.isPinned() && counts.sumAll() == 0
	if !isRequired && int(counts[entryAdvertised]) >= e.getAdvertisedShare(peer) {
		return false
	}
	if !e.isAdvertisedLimitReached() {
		return true
	}
	examinedCount := 0
	for entry := range e.table.walkStored(account, clockwise) {
		owner := e.table.getHost(entry)
		if getEntryKind(entry) == entryAdvertised {
			ownerCount, isPinned := e.table.getHostCounts(owner)[entryAdvertised], owner.peer != nil && owner.peer.isPinned()
			if ownerCount > counts[entryAdvertised]+1 || owner.isForgotten || isRequired && !isPinned {
				e.table.deleteEntry(entry)
				return true
			}
		}
		examinedCount++
		if examinedCount == maxEvictionSearch && !isRequired {
			break
		}
	}
	return false
}
