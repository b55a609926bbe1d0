package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	maxRepairSteps = 24 // link requests of one task
	// Once a ring is built, backups carry the messages during a repair, which must not overload relays
	// that a failure has already left with more work.
	maxRepairWindow   = 512
	searchesPerSecond = 32
	searchBurst       = 1024
	// recheckIntervalPerMember keeps rechecks to about 2% of a core while many links flap.
	recheckIntervalPerMember = 40 * time.Microsecond
	// A suspected host with minGraceEntryCount nearest entries keeps them for suspicionGracePeriod,
	// since a stall of a large relay would otherwise cost all its peers two repairs.
	minGraceEntryCount   = 32
	suspicionGracePeriod = 2 * time.Second
	// successionGracePeriod is that of a group's shard at every peer. It covers an election and the next leader's greetings.
	successionGracePeriod = 5 * time.Second
	// maxScannedRanks finds the nearest live account for 99.9% of slots when 10% of accounts are live.
	maxScannedRanks = 64
)

// repairer finds the slots that failures and returns have unconfirmed, and runs a task for each queued slot.
type repairer struct {
	*epochState
	selector *ringSelector
	slots    *slotTable
	nearest  *nearestLinker
	// findBase returns the slots of another epoch whose ring is built, or nil.
	findBase func() *slotTable

	group        taskGroup
	searchBudget ratelimit.Bucket
	recheckedAt  clock.Instant // when the last recheck started
	recheckAt    clock.Instant
	isRechecking bool
	recheckRank  int                 // of the next member
	notified     map[route.Host]bool // the hosts for which the running recheck has queued a request
}

// scheduleRecheck has every slot compared with the table, after hosts have failed or returned.
func (r *repairer) scheduleRecheck(at clock.Instant) {
	r.recheckAt = min(r.recheckAt, at)
	r.wakeAt(at)
}

func (r *repairer) hasCapacity() bool {
	if r.isBuilt {
		return r.tasks.hasCapacity(&r.group, min(r.tasks.getWindow(), maxRepairWindow))
	}
	return r.tasks.hasCapacity(&r.group, r.tasks.getWindow())
}

// advance holds back a long queue during exchanges, which confirm most of its slots. It holds back any while the pings
// of a mass failure are sent: requests would go to failed relays, or be redirected to them.
func (r *repairer) advance(isExchanging bool) {
	r.slots.retryDeferredSlots()
	r.recheckSlots()
	if r.isBuilt && r.detector.isTestingPeers() {
		return
	}
	if !isExchanging || r.slots.queue.Len() < r.tasks.getWindow() {
		r.startRepairs()
	}
}

func (r *repairer) recheckSlots() {
	earliest := r.recheckedAt.Add(time.Duration(r.members.countMembers()) * recheckIntervalPerMember)
	if !r.isRechecking && r.pollTimer(max(r.recheckAt, earliest)) {
		r.recheckAt, r.recheckedAt, r.isRechecking, r.recheckRank = clock.Never, r.now, true, 0
		r.notified = map[route.Host]bool{}
	}
	if !r.isRechecking {
		return
	}
	for rank, member := range r.members.listPublished(r.recheckRank) {
		if !r.hasBudget() {
			r.recheckRank = rank
			return
		}
		r.recheckSlot(makeSlotID(member, clockwise))
		r.recheckSlot(makeSlotID(member, counterclockwise))
	}
	r.isRechecking, r.notified = false, nil
	r.wakeAt(r.recheckAt)
}

func (r *repairer) startRepairs() {
	for r.slots.queue.Len() > 0 && r.hasCapacity() {
		state := repairTask{repairer: r, id: r.slots.queue.PopFront()}
		r.tasks.startTask(&r.group, state.runStep)
	}
}

func (r *repairer) recheckSlot(id slotID) {
	current := r.slots.slots[id]
	r.spendBudget(1)
	if current.flags&slotPending != 0 || current.flags&(slotPassive|slotDeferred) == slotPassive {
		return
	}
	former := r.hosts.byID[current.host]
	isFinal := current.isAdjacent && (current.host == route.Self || former != nil && former.isLive() && r.table.isBound(former.peer))
	if current.account != noAccount && current.flags == 0 && (isFinal || r.slots.awaitsLateNeighbour(id)) {
		return
	}
	isDeparted := current.account != noAccount && former != nil && former.peer == nil
	if current.account != noAccount && former != nil && !former.isLive() && former.graceDeadline > r.now {
		r.scheduleRecheck(former.graceDeadline)
		return
	}
	candidate, gap, exists := r.slots.findCandidate(id)
	switch {
	case exists && r.slots.hasAgreed(id, candidate):
	case exists && gap == 1 && current.wasAdjacent && r.isReturningNeighbour(candidate):
		r.nearest.confirmSilently(id, candidate)
	case current.flags&slotDeferred != 0 && r.members.isBulk(): // keeps its back-off
	case exists && current.account != noAccount && current.flags&slotDeferred == 0 && !current.hasRedirected && r.canBridge(id, candidate, gap):
		r.nearest.confirmSilently(id, candidate)
		r.slots.slots[id].isBridged = true
	case isDeparted && r.peers.findRelay(former.address.relay) != nil: // it has returned without its entries
		r.slots.addHint(id, contact{current.account, former.address})
		r.slots.scheduleRepair(id, r.slots.getSearchFlag())
	case exists && !r.slots.isPassive(id):
		r.notified[candidate.Host] = true
		r.slots.scheduleRepair(id, r.slots.getSearchFlag())
	}
}

// canBridge reports whether a slot can be confirmed with candidate, at gap, without a request. Every account
// between them must be known to be absent, or be on a bulk relay that has failed. The candidate's relay then
// has a backup entry for the member. Unless it is a bulk relay, whose traffic shows it the failure, it must
// have had one request, which makes it test the failed relay.
func (r *repairer) canBridge(id slotID, candidate route.Entry, gap int) bool {
	own, formerGap := r.slots.getOwner(id), r.slots.measureSlotGap(id)
	if candidate.Flags&route.Ring == 0 || !r.notified[candidate.Host] && !r.table.getHost(candidate).isBulk() || gap <= formerGap || gap > maxScannedRanks {
		return false
	}
	for between := formerGap; between < gap; between++ {
		r.spendBudget(entryCost)
		account := r.getAccountAtGap(own, between, id.getSide())
		entry, exists := r.table.getStoredEntry(account)
		if exists && !r.isOnFailedBulkRelay(entry) || !exists && r.isEnrolled(account) {
			return false
		}
	}
	return true
}

func (r *repairer) isOnFailedBulkRelay(entry route.Entry) bool {
	owner := r.table.getHost(entry)
	if owner.peer != nil {
		return owner.isBulk() && owner.peer.isSuspected
	}
	return owner.isBulk() && r.peers.findRelay(owner.address.relay) == nil
}

// isReturningNeighbour reports whether candidate is a former neighbour whose return needs no request. Either its
// link has outlasted a silence, so that both ends have kept their entries, or two relays share so many
// that a request for each would take long.
func (r *repairer) isReturningNeighbour(candidate route.Entry) bool {
	if getEntryKind(candidate) != entryNearest {
		return false
	}
	owner := r.table.getHost(candidate)
	return r.members.isBulk() || owner.isBulk() || owner.peer.answeredAt != 0
}
