package overlay

import (
	"iter"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/dense"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	// A slot whose task has failed n times in a row waits minRetryDelay << (n - 1), at most 32 s.
	minRetryDelay      = 250 * time.Millisecond
	maxFailureCount    = 8
	silentFailureCount = 4 // where the back-off starts while the neighbour is only silent
	// retriesPerSecond bounds the retries of all slots. While a large relay can reach only some of its
	// peers, the others have thousands of slots that cannot be confirmed.
	retriesPerSecond = 32
	retryBurst       = 512

	maxSpacingSamples = 512
)

// slot is one side of a member. It is confirmed while the nearest live entry on that side is the
// neighbour with which the member last agreed.
type slot struct {
	account       graph.Index // of that neighbour, or noAccount
	host          route.Host
	flags         slotFlags
	isAdjacent    bool  // account is at the next rank, so no other can come between
	wasAdjacent   bool  // it has been at some time, so that account's relay has had an entry for the member
	isBridged     bool  // account stands in for one on a failed bulk relay, without a request
	hasRedirected bool  // a requester, which then awaits a request if account fails
	failureCount  uint8 // of its tasks since it was last confirmed
	// searchedLevels has a bit for each far level that is empty although it has been looked up.
	searchedLevels uint16
}

// backupLevelBit is the bit of slot.searchedLevels for the first level above the nearest entry.
const backupLevelBit = 1 << 1

type slotFlags uint8

const (
	slotPending     slotFlags = 1 << iota // a task is queued or running
	slotDeferred                          // in slotTable.deferred
	slotPassive                           // ignores contacts, since a better one is expected
	slotNeedsLookup                       // the task starts with a lookup of the member
	slotNeedsScan                         // the task starts with a scan of the adjacent ranks
)

// slotID packs a member index and a side.
type slotID uint32

func makeSlotID(member int, direction side) slotID { return slotID(member)<<1 | slotID(direction) }

func (id slotID) getMember() int { return int(id >> 1) }
func (id slotID) getSide() side  { return side(id & 1) }

// slotTable holds the slots of a view, and queues those that need a task.
type slotTable struct {
	*epochState
	selector *ringSelector
	slots    []slot // by slotID
	// agreementDigests has, by route.Host, the sum of hashPair over the slots whose neighbour it hosts.
	agreementDigests []uint32

	queue        deque.Deque[slotID]
	pendingCount int                // slots with slotPending
	hints        map[slotID]contact // the nearest contact of pending slots
	searches     map[slotID]*task   // the tasks that wait for a lookup of their member

	// deferred holds the slots whose task gave up, by failureCount less 1 and so in order of time. Those
	// without slotDeferred have recovered since.
	deferred      [maxFailureCount]deque.Deque[deferral]
	deferredCount int
	retryBudget   ratelimit.Bucket
	activatedAt   clock.Instant // earlier deferrals have ended
}

type deferral struct {
	id slotID
	at clock.Instant
}

// addMissingSlots gives new members their slots.
func (t *slotTable) addMissingSlots() {
	for len(t.slots) < 2*len(t.members.accounts) {
		t.slots = append(t.slots, slot{account: noAccount, flags: slotPassive})
	}
}

// getOwner returns the account of the slot's member, or noAccount if it has been removed.
func (t *slotTable) getOwner(id slotID) graph.Index { return t.members.accounts[id.getMember()] }

// setNeighbour is the only change of the account or host of a slot. account may be noAccount.
func (t *slotTable) setNeighbour(id slotID, account graph.Index, owner route.Host) {
	current := &t.slots[id]
	if current.account != noAccount {
		t.agreementDigests[current.host] -= hashPair(t.getOwner(id), current.account, id.getSide())
	}
	current.account, current.host = account, owner
	if account != noAccount {
		*dense.Locate(&t.agreementDigests, owner) += hashPair(t.getOwner(id), account, id.getSide())
	}
	current.isAdjacent = t.measureSlotGap(id) == 1
	current.wasAdjacent = current.wasAdjacent || current.isAdjacent
}

func (t *slotTable) clearNeighbour(id slotID) { t.setNeighbour(id, noAccount, t.slots[id].host) }

func (t *slotTable) countUnagreed() (count int) {
	for _, current := range t.slots {
		count += countTrue(current.account == noAccount)
	}
	return count
}

// getAgreementDigest accepts a nil host.
func (t *slotTable) getAgreementDigest(other *host) uint32 {
	if other == nil || int(other.id) >= len(t.agreementDigests) {
		return 0
	}
	return t.agreementDigests[other.id]
}

// findCandidate returns the nearest live entry on the slot's side, and its gap. Without one the gap is
// the whole ring.
func (t *slotTable) findCandidate(id slotID) (candidate route.Entry, gap int, exists bool) {
	t.spendBudget(entryCost)
	candidate, exists = t.table.findNeighbour(t.getOwner(id), id.getSide())
	if exists {
		return candidate, t.measureGap(t.getOwner(id), candidate.Account, id.getSide()), true
	}
	return candidate, t.countRanks(), false
}

func (t *slotTable) hasAgreed(id slotID, neighbour route.Entry) bool {
	return t.slots[id].account == neighbour.Account && t.slots[id].host == neighbour.Host
}

// isConfirmed is also true on a relay that knows no other account.
func (t *slotTable) isConfirmed(id slotID) bool {
	candidate, gap, exists := t.findCandidate(id)
	return !exists || t.hasAgreed(id, candidate) || t.awaitsLateNeighbour(id) && t.measureSlotGap(id) < gap
}

// awaitsLateNeighbour reports whether the agreed neighbour responds, and has yet to get an upcoming epoch.
func (t *slotTable) awaitsLateNeighbour(id slotID) bool {
	if t.role != roleUpcoming || t.slots[id].account == noAccount {
		return false
	}
	agreed := t.hosts.byID[t.slots[id].host]
	return agreed != nil && agreed.isLive() && !t.table.isBound(agreed.peer)
}

// measureSlotGap returns the gap to the agreed neighbour, or 0 if there is none.
func (t *slotTable) measureSlotGap(id slotID) int {
	if t.slots[id].account == noAccount || t.getOwner(id) == noAccount {
		return 0
	}
	return t.measureGap(t.getOwner(id), t.slots[id].account, id.getSide())
}

// measureSpacing returns the mean gap of a sample of slots times spacingUnit, or 0 without a sample.
func (t *slotTable) measureSpacing() int64 {
	var gapSum, sampleCount int64
	for id := range slotID(min(len(t.slots), maxSpacingSamples)) {
		if gap := t.measureSlotGap(id); gap > 0 {
			gapSum, sampleCount = gapSum+int64(gap), sampleCount+1
		}
	}
	return gapSum * spacingUnit / max(sampleCount, 1)
}

// listFacingSlots yields the slots that have no live entry between their member and account.
func (t *slotTable) listFacingSlots(account graph.Index) iter.Seq[slotID] {
	return func(yield func(slotID) bool) {
		for direction := side(0); direction < sideCount && t.members.published.Len() > 0; direction++ {
			entry, exists := t.table.findNeighbour(account, direction)
			if exists && entry.Host == route.Self && !yield(t.members.getSlotID(entry.Account, direction.getOpposite())) {
				return
			}
		}
	}
}

// isKnownAbsent reports whether account lies between a member and its agreed neighbour, and so is
// hosted by no live relay.
func (t *slotTable) isKnownAbsent(account graph.Index) bool {
	for id := range t.listFacingSlots(account) {
		if t.slots[id].flags == 0 && t.measureGap(t.getOwner(id), account, id.getSide()) < t.measureSlotGap(id) {
			return true
		}
	}
	return false
}

func (t *slotTable) isPassive(id slotID) bool { return t.slots[id].flags&slotPassive != 0 }

// reviewFacingSlots queues the active slots that the arrival or removal of account's entry has unconfirmed.
func (t *slotTable) reviewFacingSlots(account graph.Index, flags slotFlags) {
	for id := range t.listFacingSlots(account) {
		if !t.isPassive(id) && !t.isConfirmed(id) {
			t.scheduleRepair(id, flags)
		}
	}
}

// getSearchFlag returns how a slot finds a neighbour that no contact names. An upcoming epoch has no
// ring to rely on, and its neighbours may be late rather than absent.
func (t *slotTable) getSearchFlag() slotFlags {
	if t.role == roleUpcoming {
		return slotNeedsScan
	}
	return slotNeedsLookup
}

// considerContact makes candidate the hint of each member that knows nothing nearer to it,
// and reports whether that is news: a slot that has failed has probably had that contact before.
func (t *slotTable) considerContact(candidate contact) (isNearer bool) {
	t.spendBudget(2 * entryCost)
	for id := range t.listFacingSlots(candidate.account) {
		if t.isPassive(id) || t.members.isMember(candidate.account) || !t.dialer.isReachable(candidate.relayAddress) {
			continue
		}
		// A known account does not end a back-off, or each redirect would cause the requests of the slots around it.
		entry, exists := t.table.getEntry(candidate.account)
		if isKnown := exists && t.table.isLive(entry); !isKnown || !t.hasAgreed(id, entry) && t.slots[id].flags&slotDeferred == 0 {
			isNearer = t.addHint(id, candidate) && t.slots[id].failureCount == 0 || isNearer
		}
	}
	return isNearer
}

func (t *slotTable) considerContacts(contacts []contact) (isNearer bool) {
	for _, candidate := range contacts {
		isNearer = t.considerContact(candidate) || isNearer
	}
	return isNearer
}

// addHint reports whether candidate is nearer than the slot's earlier hint, which it then replaces.
func (t *slotTable) addHint(id slotID, candidate contact) bool {
	own, direction := t.getOwner(id), id.getSide()
	gap := t.measureGap(own, candidate.account, direction)
	if t.awaitsLateNeighbour(id) && gap >= t.measureSlotGap(id) {
		return false
	}
	if hint, exists := t.hints[id]; exists && gap >= t.measureGap(own, hint.account, direction) {
		return false
	}
	if t.hints == nil {
		t.hints = map[slotID]contact{}
	}
	t.hints[id] = candidate
	t.scheduleRepair(id, 0)
	if running := t.searches[id]; running != nil && t.selector.isSmallGap(gap) {
		t.tasks.endOperation(running, true) // the lookup may be lost, and its timeout takes seconds
	}
	return true
}

// scheduleRepair makes sure that a task will look at a slot.
func (t *slotTable) scheduleRepair(id slotID, flags slotFlags) {
	if t.slots[id].flags&slotPending == 0 {
		t.queue.PushBack(id)
		t.pendingCount++
		t.wakeAt(t.now)
	}
	t.activateSlot(id)
	t.slots[id].flags |= slotPending | flags
}

func (t *slotTable) finishRepair(id slotID) {
	t.slots[id].flags &^= slotPending
	delete(t.hints, id)
	t.pendingCount--
	if t.pendingCount == 0 {
		t.queue, t.hints, t.searches = deque.Deque[slotID]{}, nil, nil
	}
}

// activateSlot ends the slot's deferral or passive state.
func (t *slotTable) activateSlot(id slotID) {
	if t.slots[id].flags&slotDeferred != 0 {
		t.deferredCount--
	}
	t.slots[id].flags &^= slotDeferred | slotPassive
}

// deferRepair retries a slot after the delay for failureCount failures.
func (t *slotTable) deferRepair(id slotID, failureCount uint8) {
	t.slots[id].flags |= slotDeferred
	t.deferred[failureCount-1].PushBack(deferral{id, t.now})
	t.deferredCount++
	t.wakeAt(t.now)
}

// retryDeferredSlots queues the deferred slots whose delay has passed.
func (t *slotTable) retryDeferredSlots() {
	for level := range t.deferred {
		queue := &t.deferred[level]
		for ; queue.Len() > 0 && t.hasBudget(); queue.PopFront() {
			oldest := queue.Front()
			t.spendBudget(1)
			if t.slots[oldest.id].flags&slotDeferred == 0 {
				continue
			}
			if oldest.at >= t.activatedAt && (!t.pollTimer(oldest.at.Add(minRetryDelay<<level)) || !t.takeRetry()) {
				break
			}
			t.scheduleRepair(oldest.id, 0)
		}
		if queue.Len() == 0 && queue.Cap() > 0 {
			*queue = deque.Deque[deferral]{}
		}
	}
}

func (t *slotTable) takeRetry() bool {
	if t.retryBudget.Take(t.now, 1) {
		return true
	}
	t.wakeAt(t.phase.RoundUp(t.retryBudget.ReadyAt(1), batchInterval))
	return false
}

// endDeferrals retries every deferred slot now, because the epoch has been activated.
func (t *slotTable) endDeferrals() { t.activatedAt = t.now }
