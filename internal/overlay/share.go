package overlay

import "slices"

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
