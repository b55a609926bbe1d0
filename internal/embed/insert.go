package embed

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/fixed"
)

// insertAccounts adds the (angle, account) keys to the ring. In order of those, each account takes
// the first free angle from its own.
func (u *Updater) insertAccounts(keys []sortKey) {
	slices.Sort(keys)
	var wrapped []sortKey
	accepted, rank, angle := keys[:0], 0, uint64(0)
	for _, key := range keys {
		angle = max(angle, uint64(key.getValue()))
		for ; rank < len(u.ring) && uint64(u.ring[rank].getValue()) <= angle; rank++ {
			angle = max(angle, uint64(u.ring[rank].getValue())+1)
		}
		if angle == fullTurn {
			wrapped = append(wrapped, newSortKey(0, key.getPayload()))
			continue
		}
		u.states[key.getPayload()].angle = uint32(angle)
		accepted = append(accepted, newSortKey(uint32(angle), key.getPayload()))
		angle++
	}
	u.ring = mergeKeys(u.ring, accepted)
	if len(wrapped) > 0 {
		u.insertAccounts(wrapped)
	}
}

// mergeKeys merges two ascending lists into the first.
func mergeKeys(keys, added []sortKey) []sortKey {
	unmergedCount := len(keys)
	keys = resize(keys, len(keys)+len(added))
	for index, key := range slices.Backward(added) {
		position, _ := slices.BinarySearch(keys[:unmergedCount], key)
		copy(keys[position+index+1:], keys[position:unmergedCount])
		keys[position+index], unmergedCount = key, position
	}
	return keys
}

// limitPassiveAccounts sends the accounts of keys to the overflow arc that would make a run of
// passive accounts on the ring too long, so that free accounts cannot surround a chosen one.
func (u *Updater) limitPassiveAccounts(keys []sortKey, nodeCount int) []sortKey {
	if nodeCount == 0 {
		return keys
	}
	slices.Sort(keys)
	capacity, overflow := computeGapCapacity(len(u.states)-nodeCount, nodeCount), u.totals.overflow
	acceptedCounts := map[uint32]int{} // by the node before the run
	for index, key := range keys {
		rank, _ := slices.BinarySearch(u.ring, newSortKey(key.getValue(), ^uint32(0)))
		before, after := u.countPassiveRun(rank-1, -1, capacity), u.countPassiveRun(rank, 1, capacity)
		node := u.getRingAccount(rank - 1 - before)
		if before+after+acceptedCounts[node] < capacity {
			acceptedCounts[node]++
		} else {
			keys[index] = newSortKey(overflow.start+uint32(fixed.Hash(uint64(key.getPayload()))%uint64(overflow.length)), key.getPayload())
		}
	}
	return keys
}

// countPassiveRun counts at most limit consecutive passive accounts from rank, in the direction of step.
func (u *Updater) countPassiveRun(rank, step, limit int) (count int) {
	for count < limit && u.totals.followCounts[u.getRingAccount(rank+count*step)] == 0 {
		count++
	}
	return count
}

// getRingAccount accepts any rank from -len(u.ring).
func (u *Updater) getRingAccount(rank int) uint32 {
	return u.ring[(rank+len(u.ring))%len(u.ring)].getPayload()
}
