package overlay

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	farRepairDelay  = 2 * time.Second  // after the loss of a far entry; nearest neighbours are repaired first
	farRefreshDelay = 10 * time.Second // after a change of nearest neighbour, or a failed task
	// farRepairsPerSecond bounds the tasks of later passes. Many relays lose the same peers at once.
	farRepairsPerSecond = 8
	// maxReplacedPeers is the most suspected peers whose far entries are replaced while their links last.
	maxReplacedPeers = 8
	// bulkFarLookupsPerSecond is what the window allows at 80 ms. It bounds the first pass where round trips
	// are short, as between the nodes of one process.
	bulkFarLookupsPerSecond = 128
	// On a bulk relay, each lookup in a row that finds nothing doubles the number of empty levels that are skipped
	// before the next. Where exchanges have filled the table, the accounts that are left are absent.
	toleratedMissCount = 4
	maxSkipExponent    = 10
	// passIntervalPerMember keeps the passes of a large relay to about 1% of a core: a member takes 20 to 60 µs.
	passIntervalPerMember = 4 * time.Millisecond
	// overloadedFarInterval separates the tasks while links are overloaded, which may be for good.
	overloadedFarInterval = time.Second

	stableRingDelay   = 250 * time.Millisecond
	maxStableRingWait = 20 * time.Second
)

// farStage is the state of a farLinker.
type farStage uint8

const (
	farIdle farStage = iota
	// farWaiting delays the first pass until the nearest neighbours stop changing, since entries chosen
	// while other relays join would be replaced.
	farWaiting
	farFilling
)

// farLinker looks up the backups and band entries that the table lacks, in passes over all members.
//
// A pass takes one level and side at a time. Each level's lookups then travel over the previous
// level, and the second side is mostly filled by the requests of other relays.
type farLinker struct {
	*epochState
	selector        *ringSelector
	slots           *slotTable
	nearest         *nearestLinker
	sweeper         *sweeper
	repeatExchanges func()

	group       taskGroup
	stage       farStage
	hasFinished bool          // at least one pass
	startAt     clock.Instant // of the next pass
	startedAt   clock.Instant
	schedule    period // of the first pass
	nextTaskAt  clock.Instant
	missCount   int // lookups in a row that found nothing
	skipCount   int // empty levels skipped since the last task

	level     int
	direction side
	rank      int // of the next member
}

func (f *farLinker) schedulePass(delay time.Duration) {
	if f.isBuilt {
		earliest := f.startedAt.Add(f.scalePassInterval(time.Duration(f.members.countMembers()) * passIntervalPerMember))
		f.startAt = min(f.startAt, f.startTimer(max(delay, earliest.Sub(f.now))))
	}
}

func (f *farLinker) advance() {
	if f.stage == farIdle && f.pollTimer(f.startAt) {
		f.stage, f.startAt, f.startedAt = farWaiting, clock.Never, f.now
	}
	if f.stage == farWaiting && (f.hasFinished || f.pollStableRing()) {
		f.beginPass()
	}
	if f.stage == farFilling && f.fillLevels() {
		if !f.hasFinished {
			f.schedulePass(farRefreshDelay)
		}
		f.stage, f.hasFinished = farIdle, true
		f.wakeAt(f.startAt)
	}
}

func (f *farLinker) pollStableRing() bool {
	stableAt := f.nearest.changedAt.Add(f.computeTimeout(stableRingDelay, 2*roundPauseRoundTrips))
	return f.pollTimer(min(stableAt, f.startedAt.Add(maxStableRingWait)))
}

// beginPass first adopts the measured spacing. A bulk relay does that once for each epoch, since it
// then needs new exchanges, for which the pass waits.
func (f *farLinker) beginPass() {
	formerBands, formerSpacing, measuredSpacing := f.selector.bands, f.selector.spacing, f.slots.measureSpacing()
	if f.hasFinished && f.members.isBulk() {
		measuredSpacing = formerSpacing
	}
	f.selector.updateBands(measuredSpacing)
	if !slices.Equal(formerBands, f.selector.bands) {
		f.sweeper.scheduleSweep(trimDelay)
	}
	if f.selector.spacing != formerSpacing && f.members.isBulk() && !f.isReduced {
		f.repeatExchanges()
		f.wakeAt(f.now)
		return
	}
	f.members.enableAngleCache()
	f.stage, f.level, f.direction, f.rank = farFilling, 1, clockwise, 0
}

// fillLevels reports whether the pass has ended.
func (f *farLinker) fillLevels() bool {
	for f.level < len(f.selector.offsets) {
		for rank, member := range f.members.listPublished(f.rank) {
			f.rank = rank
			f.spendBudget(1)
			isKept := !f.isReduced || member < reducedFarMembers
			if !f.hasBudget() || isKept && !f.fillSlot(makeSlotID(member, f.direction)) {
				return false
			}
		}
		f.rank = f.countRanks()
		if f.group.runningCount > 0 {
			return false
		}
		f.level, f.direction, f.rank = f.level+int(f.direction), f.direction.getOpposite(), 0
	}
	return true
}

// fillSlot starts a task if the slot needs one at the current level. It returns false if that must wait.
func (f *farLinker) fillSlot(id slotID) bool {
	searchedLevels, levelBit := &f.slots.slots[id].searchedLevels, uint16(1)<<f.level
	switch {
	case f.claimKnownEntry(id, f.level):
		*searchedLevels &^= levelBit
	case *searchedLevels&levelBit != 0:
	case f.skipCount+1 < 1<<min(max(f.missCount-toleratedMissCount, 0), maxSkipExponent):
		f.skipCount++
	case !f.pollTurn(f.schedule, f.getProgress()) || !f.pollCapacity():
		return false
	default:
		f.startTask(id)
	}
	return true
}

// getProgress returns the share of the pass that is done.
func (f *farLinker) getProgress() float64 {
	turnCount := float64(2*(f.level-1)+int(f.direction)) + float64(f.rank)/float64(f.countRanks())
	return turnCount / float64(2*(len(f.selector.offsets)-1))
}

func (f *farLinker) pollCapacity() bool {
	return f.slots.queue.Len() == 0 && f.tasks.hasCapacity(&f.group, backgroundWindow) && f.pollBatch(f.nextTaskAt)
}

func (f *farLinker) startTask(id slotID) {
	f.skipCount = 0
	switch {
	case f.isOverloaded():
		f.nextTaskAt = f.now.Add(overloadedFarInterval + batchInterval)
	case f.hasFinished:
		f.nextTaskAt = max(f.nextTaskAt, f.now).Add(time.Second / farRepairsPerSecond)
	case f.members.isBulk():
		f.nextTaskAt = max(f.nextTaskAt, f.now).Add(time.Second / bulkFarLookupsPerSecond)
	}
	state := farTask{farLinker: f, id: id, level: f.level}
	f.tasks.startTask(&f.group, state.runStep)
}

// claimKnownEntry makes a suitable table entry a ring entry for one level of the slot at f.rank. It reports
// whether that level is now filled, or needs no entry.
func (f *farLinker) claimKnownEntry(id slotID, level int) bool {
	direction := id.getSide()
	f.spendBudget(entryCost)
	if f.selector.offsets[level] == backupOffset {
		return f.claimBackup(id)
	}
	if !f.selector.isBandKept(level, f.members.measureSegment(f.rank, direction)) {
		return true
	}
	entry, gap := f.selector.findBandEntry(f.rank, direction, f.selector.bands[level])
	if gap == 0 {
		return f.isBandReserved(f.slots.getOwner(id), direction, f.selector.bands[level])
	}
	// A join leaves former nearest entries at random gaps, which a small relay can afford to replace.
	if f.isFirstPassOfJoin() && !f.members.isBulk() && !f.selector.bands[level].isWithinTolerance(gap) {
		return false
	}
	f.table.addFlags(entry, route.Ring)
	return true
}

// awaitsReturn reports whether entry is a ring entry that is not replaced while its host is remembered.
// A bulk relay has too many entries, and is the host of too many, for an outage that is usually short. So are
// many peers that are silent at once, which suggests a partition, until their links end.
func (f *farLinker) awaitsReturn(entry route.Entry) bool {
	if entry.Host == route.Self || entry.Flags&route.Ring == 0 {
		return false
	}
	owner := f.table.getHost(entry)
	isInMassFailure := owner.peer != nil && f.peers.suspectedCount > maxReplacedPeers
	return !owner.isForgotten && (f.members.isBulk() || owner.isBulk() || isInMassFailure)
}

// isBandReserved reports whether a band without a live entry has one that awaitsReturn.
func (f *farLinker) isBandReserved(own graph.Index, direction side, searched band) bool {
	for entry := range f.table.walkStored(f.getAccountAtGap(own, searched.minGap-1, direction), direction) {
		if !searched.containsGap(f.measureGap(own, entry.Account, direction)) {
			break
		}
		if f.awaitsReturn(entry) {
			return true
		}
	}
	return false
}

func (f *farLinker) isFirstPassOfJoin() bool { return !f.hasFinished && f.schedule == period{} }

// claimBackup accepts the second live entry, or a member, if it directly follows the nearest one.
// If ranks lie between, only the nearest entry's relay can tell. A bulk relay does without that
// lookup for a short gap, which its exchanges have covered. While an entry before the second awaitsReturn,
// any that is near enough stands in.
func (f *farLinker) claimBackup(id slotID) bool {
	nearest, _, exists := f.slots.findCandidate(id)
	if !exists || nearest.Host == route.Self {
		return true
	}
	second, exists := f.table.findNeighbour(nearest.Account, id.getSide())
	if !exists {
		return true
	}
	maxGap := 1
	if f.members.isBulk() {
		maxGap = f.selector.getNearReach()
	}
	for _, failed := range f.listFailedEntries(id, second) {
		if f.awaitsReturn(failed) {
			maxGap = f.selector.estimateGap(maxBackupOffset)
		} else if getEntryKind(failed) == entryFar && !f.members.isBulk() { // the backup that an earlier search found
			f.slots.slots[id].searchedLevels &^= backupLevelBit
			f.demoteEntry(failed)
		}
	}
	isAccepted := f.measureGap(nearest.Account, second.Account, id.getSide()) <= maxGap
	if isAccepted && second.Host != route.Self {
		f.table.addFlags(second, route.Ring)
	}
	return isAccepted
}

// listFailedEntries returns the entries between the member of a slot and last that are not live.
func (f *farLinker) listFailedEntries(id slotID, last route.Entry) (failed []route.Entry) {
	for entry := range f.table.walkStored(f.slots.getOwner(id), id.getSide()) {
		if entry.Account == last.Account {
			break
		}
		if !f.table.isLive(entry) {
			failed = append(failed, entry)
		}
	}
	return failed
}
