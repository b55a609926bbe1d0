package overlay

import (
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

// repairTask gets one slot confirmed.
type repairTask struct {
	*repairer
	id            slotID
	scannedCount  int // ranks next to the member that the scan has passed
	isSearching   bool
	wasRedirected bool // by the last reply
}

func (r *repairTask) runStep(running *task) bool {
	if r.isSearching {
		r.isSearching = false
		delete(r.slots.searches, r.id)
		r.slots.considerContacts(running.contacts)
	}
	if len(running.tried) > 0 && running.result == linkUnanswered {
		r.challengeCandidate(running.candidate.account)
	}
	isLate := running.result == linkUnknownEpoch && r.role == roleUpcoming
	if running.result != linkUnanswered {
		r.wasRedirected = running.result == linkRedirected
	}
	isRemoved := r.slots.getOwner(r.id) == noAccount
	if !isRemoved && !isLate && len(running.tried) < maxRepairSteps && r.startOperation(running) {
		return true
	}
	r.slots.finishRepair(r.id)
	current := &r.slots.slots[r.id]
	switch {
	case isRemoved:
	case isLate:
		current.flags |= slotPassive | slotNeedsScan
		r.slots.deferRepair(r.id, maxFailureCount) // the neighbour links to the member when it has the addresses
	case r.slots.isConfirmed(r.id):
		current.failureCount = 0
	case r.wasRedirected && r.hasSilentNeighbour():
		// The candidate now tests that neighbour, and sends a request itself if it agrees. A lookup would
		// only end at the silent relay, which may be overloaded.
		current.failureCount = min(max(current.failureCount+1, silentFailureCount), maxFailureCount)
		r.slots.deferRepair(r.id, current.failureCount)
	default:
		current.failureCount = min(current.failureCount+1, maxFailureCount)
		// After a redirect the neighbour has yet to notice a failure, or can reach a relay that this one
		// cannot. Lookups would only find that relay again.
		if !r.wasRedirected || !r.members.isBulk() && current.failureCount <= 2 {
			current.flags |= slotNeedsLookup
		}
		r.slots.deferRepair(r.id, current.failureCount)
	}
	return false
}

// hasSilentNeighbour reports whether the slot's last neighbour is suspected and still linked.
func (r *repairTask) hasSilentNeighbour() bool {
	current := r.slots.slots[r.id]
	former := r.hosts.byID[current.host]
	return current.account != noAccount && former != nil && former.peer != nil && former.peer.isSuspected
}

// challengeCandidate requests the claim of a peer that named an account and does not answer for it.
func (r *repairTask) challengeCandidate(account graph.Index) {
	if entry, exists := r.table.getEntry(account); exists && !isVerified(entry) {
		r.challengeEntry(entry)
	}
}

// startOperation tries, in this order, the scan, the hint, a lookup and the nearest table entry.
func (r *repairTask) startOperation(running *task) bool {
	current, own, direction := &r.slots.slots[r.id], r.slots.getOwner(r.id), r.id.getSide()
	candidate, gap, exists := r.slots.findCandidate(r.id)
	if current.flags&slotNeedsScan != 0 {
		if r.continueScan(running, gap) {
			return true
		}
		current.flags &^= slotNeedsScan
	}
	if hint, hasHint := r.slots.hints[r.id]; hasHint {
		if r.measureGap(own, hint.account, direction) < gap && r.requestLink(running, hint) {
			return true // the hint stays until the next step, for the request of the other side
		}
		delete(r.slots.hints, r.id)
	}
	if current.flags&slotNeedsLookup != 0 {
		current.flags &^= slotNeedsLookup
		if r.startSearch(running, candidate, gap) {
			return true
		}
	}
	switch {
	case !exists || r.slots.hasAgreed(r.id, candidate):
		return false
	case candidate.Host == route.Self:
		r.nearest.confirmSilently(r.id, candidate)
		return false
	}
	return r.requestLink(running, r.makeContact(candidate))
}

func (r *repairTask) requestLink(running *task, candidate contact) bool {
	proposal := linkProposal{kind: linkNearest, own: r.slots.getOwner(r.id), direction: r.id.getSide(), beyond: noAccount}
	if hint, exists := r.slots.hints[makeSlotID(r.id.getMember(), r.id.getSide().getOpposite())]; exists {
		proposal.beyond = hint.account
	}
	return r.tasks.startLink(running, candidate, proposal)
}

// startSearch looks up the member, for the accounts inside the slot's gap, if a lookup is worth it.
func (r *repairTask) startSearch(running *task, candidate route.Entry, gap int) bool {
	isRetry := r.slots.slots[r.id].failureCount > 0
	if gap == 1 || isRetry && r.hasSilentNeighbour() || !isRetry && candidate.Host != route.Self && r.selector.isGapWalkable(gap) {
		return false
	}
	if r.isBuilt && !r.searchBudget.Take(r.now, 1) {
		return false
	}
	r.isSearching = r.tasks.startLookup(running, r.epochRing, forward.Request{Target: r.slots.getOwner(r.id), Scatter: isRetry})
	if r.isSearching {
		if r.slots.searches == nil {
			r.slots.searches = map[slotID]*task{}
		}
		r.slots.searches[r.id] = running
	}
	return r.isSearching
}

// continueScan finds the nearest live account without a ring in the task's own epoch. Every relay
// knows which accounts come next in rank, so it looks them up one by one in a built epoch, up to
// the nearest known entry at gap. It reports whether it started a lookup.
func (r *repairTask) continueScan(running *task, gap int) bool {
	own, direction, base := r.slots.getOwner(r.id), r.id.getSide(), r.findBase()
	if r.scannedCount > 0 {
		found, exists := running.findContact(r.getAccountAtGap(own, r.scannedCount, direction))
		if exists && r.dialer.isReachable(found.relayAddress) {
			r.slots.addHint(r.id, found)
			return false
		}
	}
	hasFailed := r.scannedCount > 0 && running.contacts == nil // as further lookups probably would
	for r.scannedCount+1 < gap {
		if base == nil || hasFailed || r.scannedCount >= maxScannedRanks {
			r.slots.slots[r.id].flags |= slotNeedsLookup
			return false
		}
		r.scannedCount++
		account := r.getAccountAtGap(own, r.scannedCount, direction)
		target, exists := base.translateAccount(r.epochRing, account)
		if !exists || !r.isEnrolled(account) {
			continue
		}
		if entry, isKnown := base.table.getEntry(target); isKnown && entry.Host != route.Self && base.table.isLive(entry) {
			r.slots.addHint(r.id, contact{account, base.makeContact(entry).relayAddress})
			return false
		}
		request := forward.Request{Target: target, Unreliable: r.role == roleUpcoming}
		if !base.isKnownAbsent(target) && r.tasks.startLookup(running, base.epochRing, request) {
			return true
		}
	}
	return false
}
