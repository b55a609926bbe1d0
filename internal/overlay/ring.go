package overlay

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Nearest neighbours converge by three rules:
//
//  1. A member asks the nearest account that it knows on each side to be its neighbour.
//  2. An account accepts only the nearest that it knows, and answers with the accounts that it
//     knows around the requester.
//  3. A neighbour that is replaced gets the same answer, unrequested.
//
// An account is dropped only after it has been told of a nearer one, so a connected set of accounts
// stays connected and ends as a locally sorted ring. Probes (probe.go) merge rings that overlap.

const (
	maxRepairSteps = 24 // link requests of one task
	maxHints       = 4096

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
			o.addHint(v, id, candidate)
			isNearer = true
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

func (o *Overlay) addHint(v *view, id slotID, candidate contact) {
	own, direction := v.members[id.getMember()], id.getSide()
	hint, exists := v.repair.hints[id]
	switch {
	case !exists && len(v.repair.hints) == maxHints:
		o.scheduleRepair(v, id, slotNeedsLookup)
	case !exists || v.measureGap(own, candidate.account, direction) < v.measureGap(own, hint.account, direction):
		if v.repair.hints == nil {
			v.repair.hints = map[slotID]contact{}
		}
		v.repair.hints[id] = candidate
		o.scheduleRepair(v, id, 0)
	}
}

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
	for repair.queue.Len() > 0 && o.hasTaskCapacity(v == o.active) {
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
	if !isRetry && v.far.spacing > 0 && gap <= v.far.estimateGap(contactsPerSide+1) {
		return false // the reply to a link request covers so small a gap
	}
	if !o.startLookup(running, v, forward.Request{Target: v.members[id.getMember()], Scatter: isRetry}) {
		return false
	}
	running.step = func(running *task) bool {
		o.considerContacts(v, running.contacts)
		running.step = step
		return step(running)
	}
	return true
}

// adoptNearest puts the sender of fields in a nearest slot, if nothing nearer is known and its
// claim holds. It reports whether it did.
func (o *Overlay) adoptNearest(v *view, peer *peerState, id slotID, fields linkFields, isConfirmed bool) bool {
	own, remote := fields.receiver, fields.sender.account
	neighbour, exists := o.findNeighbour(v, own, fields.side)
	if peer.isSuspected || exists && v.measureGap(own, neighbour.Account, fields.side) < v.measureGap(own, remote, fields.side) {
		o.considerContact(v, o.makeContact(v.makeEntry(remote, peer.handle))) // for other members
		return false
	}
	if !o.acceptClaim(v, peer, remote, fields.claim) {
		return false
	}
	if v.isBuilt && v.getSlot(id).account != remote {
		o.probeNewNeighbour(v, peer)
	}
	if current := v.getSlot(id); current.account == fields.beyond {
		current.flags &^= slotConfirmed // needs no redirect, because remote links to it
	}
	o.setNearest(v, id, remote, isConfirmed)
	return true
}

// setNearest assigns a nearest slot, and redirects the neighbour that it replaces.
func (o *Overlay) setNearest(v *view, id slotID, account graph.Index, isConfirmed bool) {
	current := v.getSlot(id)
	if previous := *current; previous.account != account {
		o.assignSlot(v, id, account)
		o.counters.neighbourChanges.Increment()
		v.builder.changedAt = o.now
		o.scheduleFarPass(v, farRefreshDelay)
		if previous.flags&slotConfirmed != 0 {
			if entry, _ := v.getEntry(previous.account); entry.Peer != link.NoPeer {
				o.sendRedirect(v, o.peers.states[entry.Peer], id, previous.account)
			}
		}
	}
	if !isConfirmed {
		current.flags &^= slotConfirmed
		o.scheduleRepair(v, id, 0)
		return
	}
	current.flags |= slotConfirmed
	v.clearDeferral(current)
}

// sendRedirect tells peer that its account is not the neighbour in a nearest slot.
func (o *Overlay) sendRedirect(v *view, peer *peerState, id slotID, account graph.Index) {
	o.sendLinkReply(v, peer, linkFields{
		tag: v.epoch.Tag, side: id.getSide().getOpposite(),
		receiver: account, beyond: noAccount, sender: accountAddress{account: v.members[id.getMember()]},
	}, linkRedirected)
}

func (o *Overlay) applyNearestReply(v *view, peer *peerState, id slotID, reply linkReply) {
	isAccepted := reply.result == linkAccepted
	isAdopted := o.adoptNearest(v, peer, id, reply.linkFields, isAccepted)
	if !isAdopted && isAccepted {
		o.sendRedirect(v, peer, id, reply.sender.account)
	}
	if current := v.getSlot(id); !isAdopted && current.account == reply.sender.account {
		current.flags &^= slotConfirmed
		o.scheduleRepair(v, id, 0)
	}
	o.considerContacts(v, reply.contacts)
}
