package overlay

import (
	"math"
	"slices"
)

// smallPeers sums up the peers that offer fewer advertised entries than an equal share. The other
// peers divide the rest of the limit equally.
type smallPeers struct{ count, entryCount int }

// findSmallPeers sorts offeredCounts, which has one element per peer.
func findSmallPeers(limit int, offeredCounts []int) (small smallPeers) {
	slices.Sort(offeredCounts)
	for _, offered := range offeredCounts {
		if offered >= small.computeShare(limit, len(offeredCounts)) || small.count == len(offeredCounts)-1 {
			break
		}
		small = smallPeers{small.count + 1, small.entryCount + offered}
	}
	return small
}

func (s smallPeers) computeShare(limit, peerCount int) int {
	largeCount := max(peerCount-s.count, 1)
	return (limit - s.entryCount + largeCount - 1) / largeCount
}

// ComputeAdvertisedShare returns the most advertised entries that a relay takes from one of its
// ring and follow peers. It sorts offeredCounts, the number of accounts of each. The share is
// rounded up; AdvertisedEntries still bounds the total.
func (l Limits) ComputeAdvertisedShare(offeredCounts []int) int {
	return findSmallPeers(l.AdvertisedEntries, offeredCounts).computeShare(l.AdvertisedEntries, len(offeredCounts))
}

// countSmallPeers assumes that a peer that has used its quota has any number of accounts.
func (o *Overlay) countSmallPeers() {
	offeredCounts := make([]int, 0, o.peers.heldCount)
	for peer := range o.peers.listAll() {
		switch {
		case peer.hold == holdNone:
		case o.active == nil || o.hasUsedQuota(peer):
			offeredCounts = append(offeredCounts, math.MaxInt)
		default:
			offeredCounts = append(offeredCounts, o.active.countPeerEntries(peer.handle, entryAdvertised))
		}
	}
	o.peers.small = findSmallPeers(o.limits.AdvertisedEntries, offeredCounts)
	o.budget -= len(offeredCounts)
}

// computeFullShare is the share of a held peer in a view that is not reduced.
func (o *Overlay) computeFullShare() int {
	limit, peerCount := o.limits.AdvertisedEntries, o.peers.heldCount
	// Peers that have linked since countSmallPeers can make a small peer large.
	return max(o.peers.small.computeShare(limit, peerCount), smallPeers{}.computeShare(limit, peerCount))
}
