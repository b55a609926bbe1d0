package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	minRelinkDuration = 500 * time.Millisecond
	maxRelinkDuration = 4 * time.Minute
	// maxCarriedGap bounds the ranks that are compared to carry one slot over.
	maxCarriedGap = 256
)

// relinkPlan spreads the traffic of a new epoch over the time until its activation.
type relinkPlan struct{ exchanges, nearest, far period }

// makeRelinkPlan uses nine tenths of leadTime: a quarter for exchanges, while slower relays load the
// epoch, a quarter for nearest slots and half for far entries.
func makeRelinkPlan(now clock.Instant, leadTime time.Duration) relinkPlan {
	quarter := min(max(leadTime/10*9, minRelinkDuration), maxRelinkDuration) / 4
	return relinkPlan{period{now, quarter}, period{now.Add(quarter), quarter}, period{now.Add(2 * quarter), 2 * quarter}}
}

// relinker builds the ring of a view from that of a base: another view that is already built.
//
// It copies the base's entries, and confirms without traffic each slot that both ends can tell is
// right. The others get a scan, which looks the adjacent accounts up in the base.
type relinker struct {
	*epochState
	selector *ringSelector
	slots    *slotTable
	nearest  *nearestLinker
	repairer *repairer

	// isPunctual is true if the base was built when the epoch arrived, before its activation.
	isPunctual   bool
	memberCount  int // that are relinked; later ones join
	copySource   *slotTable
	copyCursor   uint64 // an angle, or above all of them
	carryRank    int    // of the next member whose slots are carried over
	missingCount int    // slots that could not be
	scanCursor   int    // counts the clockwise slots, then the counterclockwise slots
	schedule     period
}

// copyBase does the work that needs no traffic, and reports whether it has finished.
func (r *relinker) copyBase(base *slotTable) bool {
	for ; r.memberCount < len(r.members.accounts) && r.hasBudget(); r.memberCount++ {
		r.publishMember(r.members.accounts[r.memberCount])
	}
	if r.copySource != base {
		r.copySource, r.copyCursor = base, 0
		r.selector.spacing = base.selector.spacing
		r.selector.updateBands(0)
	}
	for entry := range walkFromCursor(&base.table.routes, r.copyCursor) {
		if !r.hasBudget() {
			return false
		}
		r.copyEntry(base, entry)
		r.copyCursor = uint64(entry.Address.Angle) + 1
	}
	for rank, member := range r.members.listPublished(r.carryRank) {
		if !r.hasBudget() {
			return false
		}
		for direction := range sideCount {
			r.missingCount += countTrue(!r.carrySlot(base, makeSlotID(member, direction)))
		}
		r.carryRank = rank + 1
	}
	return r.hasBudget()
}

// copyEntry carries an entry over, verified or not, so an epoch change needs no new advertisement.
func (r *relinker) copyEntry(base *slotTable, entry route.Entry) {
	r.spendBudget(entryCost)
	if entry.Host == route.Self || base.table.getHost(entry).isForgotten {
		return
	}
	account, exists := r.translateAccount(base.epochRing, entry.Account)
	if !exists {
		return
	}
	isOverLimit := getEntryKind(entry) == entryAdvertised && int(r.table.counts[entryAdvertised]) >= base.getAdvertisedLimit()
	if _, hasEntry := r.table.getStoredEntry(account); !hasEntry && !isOverLimit {
		r.table.insertEntry(account, entry.Host, entry.Flags&^route.Nearest)
	}
}

// carrySlot confirms a slot if no live account can lie between the member and its nearest entry,
// and that entry's relay has one for the member. It reports whether it did.
func (r *relinker) carrySlot(base *slotTable, id slotID) bool {
	own, direction := r.slots.getOwner(id), id.getSide()
	r.spendBudget(3 * entryCost)
	candidate, gap, exists := r.slots.findCandidate(id)
	if !exists || gap > maxCarriedGap {
		return false
	}
	for between := 1; between < gap; between++ {
		r.spendBudget(2 * entryCost)
		account := r.getAccountAtGap(own, between, direction)
		former, existed := base.translateAccount(r.epochRing, account)
		if r.isEnrolled(account) && (!existed || !base.isKnownAbsent(former)) {
			return false
		}
	}
	if candidate.Host == route.Self {
		r.nearest.confirmSilently(id, candidate)
		return true
	}
	if !r.isPunctual || r.table.getHost(candidate).peer.hasLateAgreement {
		return false // the peer may have copied its entries before it had one for this relay
	}
	formerOwn, ownExisted := base.translateAccount(r.epochRing, own)
	formerCandidate, candidateExisted := base.translateAccount(r.epochRing, candidate.Account)
	if !ownExisted || !candidateExisted || !base.members.isMember(formerOwn) {
		return false
	}
	formerSlot := base.slots[base.members.getSlotID(formerOwn, direction)]
	hasAgreed := formerSlot.account == formerCandidate && formerSlot.host == candidate.Host
	wasBackup := candidate.Flags&route.Ring != 0 && base.measureGap(formerOwn, formerCandidate, direction) <= base.selector.getNearReach()
	if !hasAgreed && !wasBackup {
		return false
	}
	r.nearest.confirmSilently(id, candidate)
	if hasAgreed {
		r.slots.slots[id].searchedLevels = formerSlot.searchedLevels
	}
	return true
}

// getMissingShare returns the share of the slots that were not carried over.
func (r *relinker) getMissingShare() float64 {
	return float64(r.missingCount) / float64(max(2*r.memberCount, 1))
}

// startScans queues the slots that were not carried over, and reports whether all have been queued.
// Clockwise slots go first: each one that is confirmed saves its neighbour a scan.
func (r *relinker) startScans() bool {
	for ; r.scanCursor < 2*r.memberCount; r.scanCursor++ {
		r.repairer.startRepairs()
		if !r.repairer.hasCapacity() {
			return false
		}
		r.spendBudget(1)
		id := makeSlotID(r.scanCursor%r.memberCount, side(r.scanCursor/r.memberCount))
		isAgreed := r.slots.slots[id].account != noAccount && r.selector.isSmallGap(r.slots.measureSlotGap(id))
		if r.slots.getOwner(id) == noAccount || isAgreed {
			continue
		}
		if r.role == roleUpcoming && !r.pollTurn(r.schedule, float64(r.scanCursor)/float64(2*r.memberCount)) {
			return false
		}
		if r.selector.estimateGap(2) > maxScannedRanks {
			r.slots.scheduleRepair(id, slotNeedsLookup)
		} else {
			r.slots.scheduleRepair(id, slotNeedsScan)
		}
	}
	return true
}
