package overlay

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	maxRepairSteps = 24 // link requests of one task

	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 30 * time.Second
	// lateNeighbourDelay is how long a member of an upcoming epoch waits for a neighbour that is
	// still computing the addresses. That neighbour links to the member when it has them.
	lateNeighbourDelay = time.Minute
)

// repairQueue holds the nearest slots of a view that need a task.
type repairQueue struct {
	queue        deque.Deque[slotID]
	pendingCount int                // slots with slotPending
	hints        map[slotID]contact // the nearest contact of pending slots
	searches     map[slotID]*task   // the tasks that wait for a lookup of their member

	deferred      []slotID // slots whose task gave up; those without slotDeferred have recovered since
	deferredCount int
	retryAt       clock.Instant
	retryDelay    time.Duration
}

func (q *repairQueue) retryNow() {
	if q.retryAt != clock.Never {
		q.retryAt, q.retryDelay = 0, 0
	}
}

// considerContact makes candidate the hint of each member that knows nothing nearer to it,
// and reports whether there was such a member.
func (o *Overlay) considerContact(v *view, candidate contact) bool {
	if _, isMember := v.memberIndexes[candidate.account]; isMember {
		return false
	}
	isNearer := false
	for direction := range sideCount {
		id, exists := o.findFacingSlot(v, candidate.account, direction)
		if exists && v.getSlot(id).account != candidate.account && o.isReachable(candidate.relayAddress) {
			isNearer = o.addHint(v, id, candidate) || isNearer
		}
	}
	return isNearer
}

// findFacingSlot returns the nearest slot that faces account, if its neighbour in direction is an
// active member.
func (o *Overlay) findFacingSlot(v *view, account graph.Index, direction side) (slotID, bool) {
	entry, exists := o.findNeighbour(v, account, direction)
	if !exists || entry.Peer != link.NoPeer {
		return 0, false
	}
	id := makeSlotID(0, int(v.memberIndexes[entry.Account]), direction.getOpposite())
	return id, v.getSlot(id).flags&slotPassive == 0
}

func (o *Overlay) considerContacts(v *view, contacts []contact) bool {
	isNearer := false
	for _, candidate := range contacts {
		isNearer = o.considerContact(v, candidate) || isNearer
	}
	return isNearer
}

// addHint reports whether candidate is nearer than the slot's earlier hint, which it then replaces.
func (o *Overlay) addHint(v *view, id slotID, candidate contact) bool {
	own, direction := v.members[id.getMember()], id.getSide()
	gap := v.measureGap(own, candidate.account, direction)
	if hint, exists := v.repair.hints[id]; exists && gap >= v.measureGap(own, hint.account, direction) {
		return false
	}
	if v.repair.hints == nil {
		v.repair.hints = map[slotID]contact{}
	}
	v.repair.hints[id] = candidate
	o.scheduleRepair(v, id, 0)
	if running := v.repair.searches[id]; running != nil && v.isSmallGap(gap) {
		running.endOperation() // the lookup may be lost, and its timeout takes seconds
	}
	return true
}

// hintFormerNeighbours makes the repairs that follow the end of a link try the same peer first. One
// that ended the link itself has probably restarted, or timed out while this relay was paused.
func (o *Overlay) hintFormerNeighbours(v *view, peer *peerState) {
	for _, account := range v.listPeerAccounts(peer.handle) {
		for id := range v.listReferrers(account) {
			if id.getLevel() == 0 {
				o.addHint(v, id, contact{account, o.getPeerAddress(peer)})
			}
		}
	}
}

// isSmallGap reports whether the reply to a link request covers gap, so that it needs no lookup.
func (v *view) isSmallGap(gap int) bool { return gap <= v.far.estimateGap(contactsPerSide+1) }

// predictNeighbour returns the account that own is linking to in direction, or noAccount.
func (v *view) predictNeighbour(own graph.Index, direction side) graph.Index {
	if member, isMember := v.memberIndexes[own]; isMember {
		if hint, exists := v.repair.hints[makeSlotID(0, int(member), direction)]; exists {
			return hint.account
		}
	}
	return noAccount
}

// scheduleRepair makes sure that a task will look at a nearest slot.
func (o *Overlay) scheduleRepair(v *view, id slotID, flags slotFlags) {
	current := v.getSlot(id)
	if current.flags&slotPending == 0 {
		v.repair.queue.PushBack(id)
		v.repair.pendingCount++
		o.wakeAt(o.now)
	}
	v.clearDeferral(current)
	current.flags |= slotPending | flags
}

func (v *view) clearDeferral(current *slot) {
	if current.flags&slotDeferred != 0 {
		if v.repair.deferredCount--; v.repair.deferredCount == 0 {
			v.repair.deferred, v.repair.retryAt = nil, clock.Never
		}
	}
	current.flags &^= slotDeferred | slotPassive
}

func (o *Overlay) advanceRepair(v *view) {
	repair := &v.repair
	if o.isDue(repair.retryAt) {
		repair.retryDelay = doubleDelay(repair.retryDelay, 2*minRetryDelay, maxRetryDelay)
		for _, id := range repair.deferred {
			if v.getSlot(id).flags&slotDeferred != 0 {
				o.scheduleRepair(v, id, slotNeedsLookup|slotRetried)
			}
		}
	}
	for repair.queue.Len() > 0 && o.hasTaskCapacity(!o.isUpcoming(v)) {
		state := repairTask{overlay: o, id: repair.queue.PopFront()}
		o.startTask(v, state.runStep)
	}
	if repair.pendingCount == 0 {
		repair.queue, repair.hints = deque.Deque[slotID]{}, nil
	}
}

// repairTask gets one nearest slot confirmed.
type repairTask struct {
	overlay      *Overlay
	id           slotID
	scannedCount int // ranks next to the member that the scan has looked up
}

func (r *repairTask) runStep(running *task) bool {
	o, v := r.overlay, running.view
	isLate := running.result == linkUnknownEpoch && o.isUpcoming(v)
	isRemoved := v.members[r.id.getMember()] == noAccount
	if !isRemoved && !isLate && len(running.tried) < maxRepairSteps && r.startOperation(running) {
		return true
	}
	current := v.getSlot(r.id)
	current.flags &^= slotPending
	v.repair.pendingCount--
	delete(v.repair.hints, r.id)
	switch {
	case isRemoved:
	case isLate:
		current.flags |= slotPassive | slotNeedsScan
		o.deferRepair(v, r.id, lateNeighbourDelay)
	case o.isConfirmed(v, r.id):
		current.flags &^= slotRetried
	case current.flags&slotRetried == 0:
		v.repair.retryDelay = 0
		o.deferRepair(v, r.id, minRetryDelay)
	default:
		o.deferRepair(v, r.id, max(v.repair.retryDelay, minRetryDelay))
	}
	return false
}

func (o *Overlay) deferRepair(v *view, id slotID, delay time.Duration) {
	v.getSlot(id).flags |= slotDeferred
	v.repair.deferred = append(v.repair.deferred, id)
	v.repair.deferredCount++
	v.repair.retryAt = min(v.repair.retryAt, o.startTimer(delay))
}

// isConfirmed reports whether a nearest slot is confirmed by the nearest known account, if any.
func (o *Overlay) isConfirmed(v *view, id slotID) bool {
	neighbour, exists := o.findNeighbour(v, v.members[id.getMember()], id.getSide())
	return !exists || v.getSlot(id).account == neighbour.Account && v.getSlot(id).flags&slotConfirmed != 0
}

// startOperation tries, in this order, the scan, the hint, a lookup and the nearest table entry.
func (r *repairTask) startOperation(running *task) bool {
	o, v := r.overlay, running.view
	current, own, direction := v.getSlot(r.id), v.members[r.id.getMember()], r.id.getSide()
	neighbour, exists := o.findNeighbour(v, own, direction)
	gap := v.epoch.Addresses.Len()
	if exists {
		gap = v.measureGap(own, neighbour.Account, direction)
	}
	if current.flags&slotNeedsScan != 0 {
		if r.continueScan(running, gap) {
			return true
		}
		current.flags &^= slotNeedsScan
	}
	if hint, hasHint := v.repair.hints[r.id]; hasHint {
		if v.measureGap(own, hint.account, direction) < gap && o.startLink(running, own, hint, 0, direction) {
			return true // the hint stays until the next step, for predictNeighbour
		}
		delete(v.repair.hints, r.id)
	}
	if current.flags&slotNeedsLookup != 0 {
		current.flags &^= slotNeedsLookup
		if gap > 1 && o.startRepairLookup(running, r.id, gap) {
			return true
		}
	}
	switch {
	case o.isConfirmed(v, r.id):
		return false
	case neighbour.Peer == link.NoPeer:
		o.setNearest(v, r.id, neighbour.Account, true)
		return false
	}
	return o.startLink(running, own, o.makeContact(neighbour), 0, direction)
}

// startRepairLookup searches for accounts inside a slot's gap.
func (o *Overlay) startRepairLookup(running *task, id slotID, gap int) bool {
	v, step := running.view, running.step
	isRetry := v.getSlot(id).flags&slotRetried != 0
	if !isRetry && v.isSmallGap(gap) {
		return false
	}
	if !o.startLookup(running, v, forward.Request{Target: v.members[id.getMember()], Scatter: isRetry}) {
		return false
	}
	v.repair.searches[id] = running
	running.step = func(running *task) bool {
		delete(v.repair.searches, id)
		o.considerContacts(v, running.contacts)
		running.step = step
		return step(running)
	}
	return true
}
