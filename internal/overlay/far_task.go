package overlay

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

// farTask fills one level of one slot.
type farTask struct {
	*farLinker
	id         slotID
	level      int
	candidates []contact // best first
}

func (f *farTask) runStep(running *task) bool {
	own := f.slots.getOwner(f.id)
	switch {
	case own == noAccount || f.level >= len(f.selector.offsets):
		return false
	case running.lookupRing == nil:
		return f.tasks.startLookup(running, f.epochRing, forward.Request{Target: f.getLookupTarget(), Unreliable: !f.hasFinished})
	case len(running.tried) == 0:
		f.candidates = f.rankCandidates(running.contacts)
	}
	for _, candidate := range f.candidates {
		if entry, exists := f.table.getEntry(candidate.account); exists && entry.Host != route.Self && f.table.isLive(entry) {
			f.recordSearch(entry.Flags&route.Ring == 0 || len(running.tried) > 0)
			f.table.addFlags(entry, route.Ring)
			return false
		}
		if f.tasks.startLink(running, candidate, linkProposal{linkFar, own, f.id.getSide(), noAccount}) {
			return true // a valid reply makes the entry
		}
	}
	if len(running.tried) > 0 || running.contacts == nil {
		f.missCount += countTrue(f.members.isBulk())
		f.schedulePass(farRefreshDelay) // after a timeout or a refusal
	} else {
		f.recordSearch(false)
	}
	return false
}

// recordSearch keeps later passes from repeating a lookup, until the level has been filled. The first
// pass of a join does not count, because the informants' own entries may have been incomplete.
func (f *farTask) recordSearch(hasGainedEntry bool) {
	if hasGainedEntry {
		f.missCount = 0
	} else if f.members.isBulk() {
		f.missCount++
	}
	if isBackup := f.selector.offsets[f.level] == backupOffset; isBackup || !hasGainedEntry && !f.isFirstPassOfJoin() {
		f.slots.slots[f.id].searchedLevels |= 1 << f.level
	}
}

// getSearchedBand returns the gaps at which the task's level may have its entry.
func (f *farTask) getSearchedBand() band {
	if f.selector.offsets[f.level] != backupOffset {
		return f.selector.bands[f.level]
	}
	_, nearestGap, _ := f.slots.findCandidate(f.id)
	return band{nearestGap + 1, nearestGap, nearestGap + f.selector.estimateGap(maxBackupOffset)}
}

func (f *farTask) getLookupTarget() graph.Index {
	return f.getAccountAtGap(f.slots.getOwner(f.id), min(f.getSearchedBand().idealGap, f.countRanks()), f.id.getSide())
}

// rankCandidates orders the contacts in the band by their deviation from the ideal gap. Accounts on
// the relay of the nearest entry come last, since they would fail together.
func (f *farTask) rankCandidates(contacts []contact) []contact {
	searched, nearestHome := f.getSearchedBand(), f.self
	if nearest, _, exists := f.slots.findCandidate(f.id); exists {
		nearestHome = f.makeContact(nearest).relay
	}
	measureGap := func(candidate contact) int {
		return f.measureGap(f.slots.getOwner(f.id), candidate.account, f.id.getSide())
	}
	measureCost := func(candidate contact) int {
		return searched.measureDeviation(measureGap(candidate)) + countTrue(candidate.relay == nearestHome)*searched.maxGap
	}
	candidates := slices.DeleteFunc(slices.Clone(contacts), func(candidate contact) bool {
		return measureGap(candidate) < searched.minGap || measureGap(candidate) > searched.maxGap
	})
	slices.SortStableFunc(candidates, func(a, b contact) int { return cmp.Compare(measureCost(a), measureCost(b)) })
	return candidates
}
