package overlay

import (
	"sort"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	angleBlockSize = 256
	// A relay caches angles only if it has a member in every maxRanksPerMember ranks, so that it uses most of each block.
	maxRanksPerMember = 512
)

// angleCache holds the angles by rank while a large relay builds its ring. The route table is ordered by angle and
// bands are ranges of ranks, but the address table is ordered by account, so each conversion through it is a cache
// miss. A join makes about a hundred for each member, in rising order of rank. The zero value is disabled.
type angleCache struct {
	angles        []geometry.Angle
	isBlockFilled []bool
}

func newAngleCache(rankCount int) angleCache {
	return angleCache{make([]geometry.Angle, rankCount), make([]bool, rankCount/angleBlockSize+1)}
}

// enableAngleCache does nothing unless the members are many and dense.
func (s *memberSet) enableAngleCache() {
	if count := s.ring.countRanks(); s.ring.angles == nil && s.isBulk() && s.countMembers() >= count/maxRanksPerMember {
		s.ring.angleCache = newAngleCache(count)
	}
}

func (r *epochRing) getAngleAtRank(rank int) geometry.Angle {
	if r.angles == nil {
		return r.getAddress(r.epoch.Addresses.AccountAtRank(rank)).Angle
	}
	if block := rank / angleBlockSize; !r.isBlockFilled[block] {
		start := block * angleBlockSize
		r.epoch.Addresses.ReadAngles(start, r.angles[start:min(start+angleBlockSize, len(r.angles))])
		r.isBlockFilled[block] = true
	}
	return r.angles[rank]
}

// measureGapInBand returns the gap from ownRank to entry, or any gap outside the band if entry lies outside it.
func (r *epochRing) measureGapInBand(ownRank int, entry route.Entry, direction side, searched band) int {
	if r.angles == nil || searched.maxGap >= len(r.angles) {
		return r.subtractRanks(ownRank, r.epoch.Addresses.Rank(entry.Account), direction)
	}
	firstAngle := r.getAngleAtRank(r.addGap(ownRank, searched.minGap, direction))
	distance := subtractAngles(firstAngle, entry.Address.Angle, direction)
	return searched.minGap + sort.Search(searched.maxGap-searched.minGap+1, func(offset int) bool {
		return subtractAngles(firstAngle, r.getAngleAtRank(r.addGap(ownRank, searched.minGap+offset, direction)), direction) >= distance
	})
}

func subtractAngles(from, to geometry.Angle, direction side) geometry.Angle {
	if direction == counterclockwise {
		return from - to
	}
	return to - from
}
