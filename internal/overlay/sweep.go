package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	// sweepIntervalPerEntry keeps routine sweeps below 1% of a core: an entry of a large table takes 3 to 7 µs.
	sweepIntervalPerEntry = time.Millisecond
	entriesPerSweepStep   = 256
	// maxCompactedEntries is the size of the largest table that one Advance can compact.
	maxCompactedEntries = 1 << 16
)

// sweeper walks over a whole table, a few entries at a time. It gives each entry the flags that the
// ringSelector and the follow selection call for, and deletes the entries that fit no limit.
// It leaves the entries of suspected and departed hosts as they are, until those are forgotten, except for outdated follows.
type sweeper struct {
	*epochState
	selector *ringSelector
	slots    *slotTable
	nearest  *nearestLinker
	follows  *followSelection
	// handleLoss reports that a sweep has deleted entryCount far entries of forgotten hosts.
	handleLoss func(entryCount int)

	startAt      clock.Instant
	endedAt      clock.Instant // of the last sweep
	isRunning    bool
	cursor       uint64      // an angle
	quotas       []thinQuota // by route.Host
	lostCount    int         // far entries of forgotten hosts, in this sweep
	deletedCount int         // since the table was last compacted
}

// thinQuota keeps keptCount of a host's totalCount advertised entries, spread evenly over the ring.
// credit starts at random, or every host would keep its entry with the largest angle.
type thinQuota struct{ keptCount, totalCount, credit int32 }

// scheduleSweep starts a routine sweep after delay, or later in a large table.
func (s *sweeper) scheduleSweep(delay time.Duration) {
	interval := s.scalePassInterval(time.Duration(s.table.routes.Len()) * sweepIntervalPerEntry)
	if s.startAt == clock.Never {
		s.startAt = s.startTimer(max(delay, s.endedAt.Add(interval).Sub(s.now)))
	}
}

func (s *sweeper) sweepNow() { s.startAt = s.startTimer(0) }

func (s *sweeper) advance() {
	if !s.isRunning && s.hasBudget() && s.pollTimer(s.startAt) {
		s.startAt, s.isRunning, s.cursor = clock.Never, true, 0
		s.computeQuotas()
	}
	for s.isRunning && s.hasBudget() {
		s.sweepEntries()
	}
}

// computeQuotas applies the shares of the peers, and scales them down if their sum exceeds the limit.
func (s *sweeper) computeQuotas() {
	s.quotas = make([]thinQuota, len(s.table.hostCounts))
	var keptSum, remainder int64
	for id, counts := range s.table.hostCounts {
		if owner := s.hosts.byID[id]; counts[entryAdvertised] > 0 && owner.peer != nil {
			kept := min(int(counts[entryAdvertised]), s.getAdvertisedShare(owner.peer))
			s.quotas[id] = thinQuota{keptCount: int32(kept), totalCount: counts[entryAdvertised]}
			keptSum += int64(kept)
		}
	}
	for id := 0; id < len(s.quotas) && keptSum > int64(s.getAdvertisedLimit()); id++ {
		remainder += int64(s.quotas[id].keptCount) * int64(s.getAdvertisedLimit())
		s.quotas[id].keptCount, remainder = int32(remainder/keptSum), remainder%keptSum
	}
	for id, quota := range s.quotas {
		if quota.keptCount < quota.totalCount {
			s.quotas[id].credit = s.random.Int32N(quota.totalCount)
		}
	}
	s.spendBudget(len(s.quotas) / 4)
}

func (s *sweeper) sweepEntries() {
	entries := make([]route.Entry, 0, entriesPerSweepStep)
	for entry := range walkFromCursor(&s.table.routes, s.cursor) {
		entries = append(entries, entry)
		if len(entries) == cap(entries) {
			break
		}
	}
	if len(entries) == 0 {
		s.finishSweep()
		return
	}
	s.cursor = uint64(entries[len(entries)-1].Address.Angle) + 1
	s.spendBudget(len(entries))
	selected := make([]route.Entry, 0, 2*(maxRingLevels+maxNearEntries))
	for index, entry := range entries {
		if entry.Host == route.Self {
			continue
		}
		if index == 0 || entries[index-1].Host == route.Self {
			selected = s.selectSegment(selected[:0], entry.Account)
		}
		s.reviewEntry(entry, selected)
	}
}

// selectSegment appends the ring entries between the two members around account.
func (s *sweeper) selectSegment(selected []route.Entry, account graph.Index) []route.Entry {
	if around, exists := s.members.findAround(s.epoch.Addresses.Rank(account)); exists {
		for direction, member := range around {
			selected = s.selector.appendRingEntries(selected, member.account, side(direction).getOpposite())
		}
	}
	return selected
}

func (s *sweeper) reviewEntry(entry route.Entry, selected []route.Entry) {
	owner := s.table.getHost(entry)
	flags := entry.Flags&route.Verified | s.follows.getFlags(entry)
	for _, ringEntry := range selected {
		if ringEntry.Account == entry.Account {
			flags |= ringEntry.Flags
		}
	}
	switch {
	case owner.isForgotten:
		s.lostCount += countTrue(getEntryKind(entry) == entryFar)
		s.deleteEntry(entry)
	case owner.isDistrusted() && !isVerified(entry):
		s.nearest.releaseEntry(entry)
		s.deleteEntry(entry)
		s.slots.reviewFacingSlots(entry.Account, slotNeedsLookup)
	case !s.table.isLive(entry) && getEntryKind(entry) == entryFollow && flags&route.Follow == 0:
		s.deleteEntry(entry)
	case !s.table.isLive(entry):
		s.table.setFlags(entry, entry.Flags&(flags|^route.Follow))
	case flags&^route.Verified != 0 || s.takeQuota(entry, owner.peer):
		s.table.setFlags(entry, flags)
		if flags&^entry.Flags&route.Nearest != 0 {
			s.slots.reviewFacingSlots(entry.Account, 0)
		}
	case owner.peer.isPinned() && s.table.getHostCounts(owner).sumAll() == 1: // its only entry keeps its kind
	default:
		s.deleteEntry(entry)
	}
}

// takeQuota reports whether entry may stay as an advertised entry.
func (s *sweeper) takeQuota(entry route.Entry, peer *peerState) bool {
	counts := s.table.getHostCounts(peer.host)
	isRequired := peer.isPinned() && counts.sumAll() == 1
	if getEntryKind(entry) != entryAdvertised {
		return !s.isAdvertisedLimitReached() && (isRequired || int(counts[entryAdvertised]) < s.getAdvertisedShare(peer))
	}
	if isRequired {
		return true
	}
	if int(entry.Host) >= len(s.quotas) { // it arrived during the sweep
		return true
	}
	quota := &s.quotas[entry.Host]
	quota.credit += quota.keptCount
	if quota.credit < quota.totalCount {
		return false
	}
	quota.credit -= quota.totalCount
	return true
}

func (s *sweeper) deleteEntry(entry route.Entry) {
	s.table.deleteEntry(entry)
	s.spendBudget(entryCost)
	s.deletedCount++
}

func (s *sweeper) finishSweep() {
	if s.lostCount > 0 {
		s.handleLoss(s.lostCount)
	}
	s.isRunning, s.endedAt, s.quotas, s.lostCount = false, s.now, nil, 0
	if routes := &s.table.routes; s.deletedCount > routes.Len()/4 && routes.Len() <= maxCompactedEntries {
		routes.DeleteFunc(func(route.Entry) bool { return false }) // merges sparse chunks
		s.deletedCount = 0
		s.spendBudget(routes.Len() / 4)
	}
	s.wakeAt(s.startAt)
}
