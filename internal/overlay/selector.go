package overlay

import (
	"math"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	spacingUnit = 256 // the fixed-point form of 1 rank
	// An entry suits a band well if its gap is within 1/toleranceDivisor of the ideal one.
	toleranceDivisor = 5

	// backupOffset is the ring offset of the entry that takes over when the nearest one fails.
	backupOffset = 2
	// maxNearEntries bounds the search for a backup on another relay than the nearest entry.
	maxNearEntries = 4
	// maxBackupOffset is the number of live accounts from which a known entry is too far to be a backup.
	maxBackupOffset = 8

	// reducedFarMembers keep their far entries in a reduced view.
	reducedFarMembers = 8
)

// IsOffsetKept reports whether a hosted account has a ring entry at offset on a side where the next
// hosted account is at segmentLength. Larger offsets are nearer to that account, which covers them.
func IsOffsetKept(offset, segmentLength int) bool {
	if offset <= backupOffset {
		return offset < segmentLength
	}
	return offset <= segmentLength/2+segmentLength/8
}

// band is the range of gaps that one ring offset stands for.
type band struct{ minGap, idealGap, maxGap int }

func (b band) containsGap(gap int) bool { return b.minGap <= gap && gap <= b.maxGap }

func (b band) measureDeviation(gap int) int { return max(gap-b.idealGap, b.idealGap-gap) }

func (b band) isWithinTolerance(gap int) bool {
	return b.measureDeviation(gap) <= b.idealGap/toleranceDivisor
}

// ringSelector decides which entries are ring entries. It is a function of the table alone: on each
// side of a member it selects the nearest live entry, a backup, and one entry in each band.
type ringSelector struct {
	*epochState
	spacing int64  // mean ranks between live accounts, times spacingUnit
	offsets []int  // by level; level 0 is the nearest entry
	bands   []band // by level; zero for the offsets up to backupOffset
}

// estimateGap returns the expected number of ranks that offset live accounts span.
func (s *ringSelector) estimateGap(offset int) int {
	return s.scaleOffset(float64(offset))
}

func (s *ringSelector) scaleOffset(offset float64) int {
	return int(min(offset*float64(s.spacing)/spacingUnit+0.5, math.MaxInt32/8))
}

// isSmallGap reports whether the reply to a link request covers gap, so that it needs no lookup.
func (s *ringSelector) isSmallGap(gap int) bool { return gap <= s.estimateGap(contactsPerSide+1) }

// isGapWalkable reports whether link requests and their redirects cross gap more cheaply than a lookup.
// A bulk relay has a link to most relays that they name.
func (s *ringSelector) isGapWalkable(gap int) bool {
	const maxBulkWalk = 16 // live accounts
	return s.isSmallGap(gap) || s.members.isBulk() && gap <= s.estimateGap(maxBulkWalk)
}

// updateBands adopts the offsets for the number of members, and a measured spacing unless it is near
// the present one: a change moves every band, and the failure of a large relay must not cause that.
func (s *ringSelector) updateBands(measuredSpacing int64) {
	if measuredSpacing > 0 && max(measuredSpacing, s.spacing)*5 > min(measuredSpacing, s.spacing)*8 {
		s.spacing = measuredSpacing
	}
	s.offsets = s.holder.getLimits().ListRingOffsets(s.members.countMembers())
	s.bands = make([]band, len(s.offsets))
	for level, offset := range s.offsets {
		if offset <= backupOffset {
			continue
		}
		previous, next := float64(s.offsets[level-1]), 2*float64(offset)
		if level+1 < len(s.offsets) {
			next = float64(s.offsets[level+1])
		}
		idealGap := s.estimateGap(offset)
		s.bands[level] = band{
			minGap: s.scaleOffset(math.Sqrt(previous * float64(offset))), idealGap: idealGap,
			maxGap: max(s.scaleOffset(math.Sqrt(float64(offset)*next))-1, idealGap),
		}
	}
}

// getReach returns the largest gap of a ring entry, apart from the extended offsets of a small relay.
func (s *ringSelector) getReach() int {
	reach := s.getNearReach()
	if !s.isReduced {
		reach = max(reach, s.bands[min(len(s.bands), len(s.limits.RingOffsets))-1].maxGap)
	}
	return reach
}

func (s *ringSelector) getNearReach() int { return s.estimateGap(maxNearEntries) }

// countLevels returns the number of levels that a member keeps.
func (s *ringSelector) countLevels(own graph.Index) int {
	if s.isReduced && s.members.indexes[own] >= reducedFarMembers {
		return 1
	}
	return len(s.offsets)
}

// seeksBackups reports whether the offsets include backupOffset. Otherwise only a ring entry that
// exists anyway, such as a former nearest one, serves as a backup.
func (s *ringSelector) seeksBackups() bool { return len(s.offsets) > 1 && s.offsets[1] == backupOffset }

// isBandKept reports whether a level has a band within a segment of segmentLength ranks.
func (s *ringSelector) isBandKept(level, segmentLength int) bool {
	kept := s.bands[level]
	return kept.idealGap > 0 && IsOffsetKept(kept.idealGap, segmentLength) && kept.idealGap <= s.countRanks()/2
}

// appendNearEntries appends the nearest entry and its backups on one side of a member, with the ring
// flags that they should have. A verified nearest entry stays one until a nearer one is verified too.
// Without a backup on another relay, a relay could have the only entry for an account, and no retry
// could avoid that relay.
func (s *ringSelector) appendNearEntries(selected []route.Entry, own graph.Index, direction side) []route.Entry {
	var nearest route.Entry
	count, needsVerified, needsBackup := 0, true, s.countLevels(own) > 1
	for entry := range s.table.walkLive(own, direction) {
		if entry.Host == route.Self || count == maxNearEntries || !needsVerified && !needsBackup {
			break
		}
		if count == 0 {
			nearest = entry
		}
		switch {
		case count == 0, needsVerified && isVerified(entry) && entry.Flags&route.Nearest != 0:
			selected = append(selected, replaceFlags(entry, nearestFlags))
		case needsBackup && (entry.Flags&route.Ring != 0 || s.seeksBackups() && s.measureGap(nearest.Account, entry.Account, direction) <= s.estimateGap(maxBackupOffset)):
			selected = append(selected, replaceFlags(entry, route.Ring))
		}
		count++
		needsVerified, needsBackup = needsVerified && !isVerified(entry), needsBackup && s.table.getHost(entry).failsWith(s.table.getHost(nearest))
	}
	return selected
}

func replaceFlags(entry route.Entry, flags route.Flags) route.Entry {
	entry.Flags = flags
	return entry
}

// findBandEntry returns the best live entry in a band on one side of the member at ownRank, and its gap. An entry
// that is not yet a ring entry counts only within the tolerance, and replaces none that is within it.
func (s *ringSelector) findBandEntry(ownRank int, direction side, searched band) (best route.Entry, bestGap int) {
	s.spendBudget(entryCost)
	bestCost := math.MaxInt
	for entry := range s.table.walkLiveAfter(s.getAngleAtRank(s.addGap(ownRank, searched.minGap-1, direction)), direction) {
		gap := s.measureGapInBand(ownRank, entry, direction, searched)
		if !searched.containsGap(gap) || entry.Host == route.Self {
			break
		}
		cost, isRing := searched.measureDeviation(gap), entry.Flags&route.Ring != 0
		switch isClose := searched.isWithinTolerance(gap); {
		case isClose && isRing:
		case isClose:
			cost += searched.maxGap
		case isRing:
			cost += 2 * searched.maxGap
		default:
			continue
		}
		if cost < bestCost {
			best, bestGap, bestCost = entry, gap, cost
		}
	}
	return best, bestGap
}

// appendRingEntries appends all ring entries on one side of a published member, with their flags.
func (s *ringSelector) appendRingEntries(selected []route.Entry, own graph.Index, direction side) []route.Entry {
	s.spendBudget(2 * entryCost)
	selected = s.appendNearEntries(selected, own, direction)
	ownRank := s.epoch.Addresses.Rank(own)
	segmentLength := s.members.measureSegment(ownRank, direction)
	for level := range s.countLevels(own) {
		if !s.isBandKept(level, segmentLength) {
			continue
		}
		if entry, gap := s.findBandEntry(ownRank, direction, s.bands[level]); gap > 0 {
			selected = append(selected, replaceFlags(entry, route.Ring))
		}
	}
	return selected
}

// classifyOffer returns the ring flags that an entry for the account at rank would get, or 0. It fills
// a band only within maxDeviation ranks of the ideal gap.
func (s *ringSelector) classifyOffer(rank int, offered *host, maxDeviation int) (flags route.Flags) {
	around, exists := s.members.findAround(rank)
	if !exists {
		return 0
	}
	for direction, member := range around {
		if member.gap <= s.getNearReach() {
			flags |= s.classifyNearOffer(rank, offered, member.account, side(direction))
		}
	}
	nearer := side(countTrue(around[counterclockwise].gap < around[clockwise].gap))
	segmentLength := around[clockwise].gap + around[counterclockwise].gap
	if flags == 0 && s.improvesBand(around[nearer], nearer.getOpposite(), segmentLength, maxDeviation) {
		return route.Ring
	}
	return flags
}

// classifyNearOffer is classifyOffer for the near entries of own, which lies in direction from rank.
func (s *ringSelector) classifyNearOffer(rank int, offered *host, own graph.Index, direction side) route.Flags {
	s.spendBudget(entryCost)
	var nearerCount int
	var nearerHost *host
	for entry := range s.table.walkLiveAfter(s.getAngleAtRank(rank), direction) {
		if entry.Host == route.Self {
			break
		}
		if nearerCount > 0 && (!s.table.getHost(entry).failsWith(nearerHost) || offered.failsWith(nearerHost)) {
			return 0
		}
		nearerCount, nearerHost = nearerCount+1, s.table.getHost(entry)
	}
	switch {
	case nearerCount == 0:
		return nearestFlags
	case nearerCount < maxNearEntries && s.seeksBackups() && s.countLevels(own) > 1:
		return route.Ring
	}
	return 0
}

// improvesBand reports whether an entry at own.gap from own would fill a band, or replace a poor entry.
func (s *ringSelector) improvesBand(own adjacentMember, direction side, segmentLength, maxDeviation int) bool {
	gap := own.gap
	for level, offered := range s.bands {
		if !offered.containsGap(gap) {
			continue
		}
		if offered.measureDeviation(gap) > maxDeviation || !s.isBandKept(level, segmentLength) || level >= s.countLevels(own.account) {
			return false
		}
		_, presentGap := s.findBandEntry(own.rank, direction, offered)
		return presentGap == 0 || !offered.isWithinTolerance(presentGap) && offered.isWithinTolerance(gap)
	}
	return false
}
