package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	// A round of a gradual join ends when the ring has been quiet for minRoundPause plus
	// roundPauseRoundTrips, or maxRoundDuration after its last member started.
	minRoundPause        = 20 * time.Millisecond
	roundPauseRoundTrips = 4
	maxRoundDuration     = 5 * time.Second
	// From maxGradualMemberCount members on, a relay has enough peers to route lookups in a few
	// hops, and the next round takes all others (journal/overlay-joining.md).
	maxGradualMemberCount = 32
	// A join leaves one open task for every membersPerOpenTask to the background. Of hundreds of lookups, one or two
	// are lost and take seconds to time out, and a relay of that size is always repairing as many slots.
	membersPerOpenTask = 2048
)

// joiner links members into a view's own ring: each is looked up, and then published.
//
// If the anchors are joining too, there is no ring yet to route those lookups. The number of members
// then doubles round by round, so that each round starts from a smaller sorted ring. A bulk relay does
// not wait: its accounts give the others a dense ring at once, which they would otherwise relink to.
type joiner struct {
	*epochState
	selector *ringSelector
	slots    *slotTable
	nearest  *nearestLinker
	repairer *repairer
	// handleRoundEnd reports that advertisedCount has risen.
	handleRoundEnd func()

	group           taskGroup
	publishedCount  int // members that were published without waiting for their lookup
	startedCount    int // members whose join has started, or that are relinked instead
	advertisedCount int // members that may be advertised
	roundLimit      int // of startedCount in the current round
	startedAt       clock.Instant
}

// skipMembers leaves the first memberCount members, which are published, to the caller.
func (j *joiner) skipMembers(memberCount int) {
	j.publishedCount, j.startedCount, j.advertisedCount = memberCount, memberCount, memberCount
	j.roundLimit, j.startedAt = max(memberCount, 1), j.now
}

// publishFirstMember gives the lookups of other joining relays a first hop.
func (j *joiner) publishFirstMember() {
	j.skipMembers(0)
	if len(j.members.accounts) > 0 {
		j.publishMember(j.members.accounts[0])
		j.advertisedCount = 1
	}
}

// isIdle reports whether no work on nearest neighbours is queued or running.
func (j *joiner) isIdle() bool { return j.slots.pendingCount == 0 && j.group.runningCount == 0 }

func (j *joiner) isNearlyIdle() bool {
	return j.slots.pendingCount+j.group.runningCount <= len(j.members.accounts)/membersPerOpenTask
}

func (j *joiner) hasStartedAll() bool { return j.startedCount == len(j.members.accounts) }

// beginRound reports whether members can be started. A large round is published before its lookups,
// so that exchanges can confirm most of it.
func (j *joiner) beginRound() bool {
	memberCount := len(j.members.accounts)
	canStart := j.holder.isJoined || j.startedCount > 0 || j.hasOutsideEntry() || j.discovery.isAlone(j.startedAt)
	if !canStart {
		return false
	}
	if j.isBuilt || j.members.isBulk() || j.discovery.isRingFormed() || !j.hasOutsideEntry() {
		j.roundLimit = memberCount
	}
	isBulk := j.roundLimit-j.startedCount >= minBulkAccountCount || j.publishedCount > j.startedCount
	if !isBulk || j.publishedCount == memberCount {
		return true
	}
	for ; j.publishedCount < memberCount && j.hasBudget(); j.publishedCount++ {
		j.publishActiveMember(j.members.accounts[j.publishedCount])
	}
	j.wakeAt(j.now) // exchanges come first
	return false
}

// publishActiveMember also queues the slots of other members that now face this one.
func (j *joiner) publishActiveMember(account graph.Index) {
	if account != noAccount && !j.members.isPublished(account) {
		j.publishMember(account)
		j.slots.reviewFacingSlots(account, 0)
	}
}

// advance reports whether every member has been linked.
func (j *joiner) advance() (isFinished bool) {
	if j.isBuilt && j.advertisedCount == len(j.members.accounts) || !j.beginRound() {
		return false
	}
	for j.startedCount < min(j.roundLimit, len(j.members.accounts)) {
		if j.isRejoined(makeSlotID(j.startedCount, clockwise)) && j.isRejoined(makeSlotID(j.startedCount, counterclockwise)) {
			j.startedCount++
			continue
		}
		j.repairer.startRepairs()
		if j.slots.queue.Len() > 0 || !j.tasks.hasCapacity(&j.group, j.tasks.getWindow()-j.repairer.group.runningCount) {
			return false
		}
		state := joinTask{joiner: j, member: j.startedCount}
		j.startedCount, j.startedAt = j.startedCount+1, j.now
		j.tasks.startTask(&j.group, state.runStep)
	}
	return (j.group.runningCount == 0 || j.isNearlyIdle()) && j.finishRound()
}

// isRejoined reports whether a slot is confirmed, and the exchanges with former peers vouch for that.
func (j *joiner) isRejoined(id slotID) bool {
	return j.slots.slots[id].account != noAccount && (j.formerPeers.haveMostExchanged() || j.isInherited && j.formerPeers.hadMostExchanged)
}

// finishRound reports whether the last round has ended.
func (j *joiner) finishRound() bool {
	isOverdue := j.pollTimer(j.startedAt.Add(maxRoundDuration)) && (!j.hasStartedAll() || j.slots.queue.Len() == 0)
	if !j.isNearlyIdle() && !isOverdue {
		return false
	}
	if j.advertisedCount < j.startedCount {
		j.advertisedCount = j.startedCount
		j.handleRoundEnd()
	}
	if j.hasStartedAll() {
		return true
	}
	if isOverdue || j.pollTimer(j.nearest.changedAt.Add(minRoundPause+roundPauseRoundTrips*j.roundTrip)) {
		j.roundLimit = max(2*j.roundLimit, 1)
		if j.roundLimit > maxGradualMemberCount {
			j.roundLimit = len(j.members.accounts)
		}
		j.wakeAt(j.now)
	}
	return false
}

// joinTask looks up a member, and then publishes it with the result as its hints. If the lookup fails,
// the repair of its slots goes on from the nearest known entries.
type joinTask struct {
	*joiner
	member int
}

func (j *joinTask) runStep(running *task) bool {
	account := j.members.accounts[j.member]
	if account == noAccount {
		return false
	}
	if running.lookupRing == nil && j.needsLookup() &&
		j.tasks.startLookup(running, j.epochRing, forward.Request{Target: account, Unreliable: !j.discovery.isRingFormed()}) {
		return true
	}
	var flags slotFlags
	if running.lookupRing != nil && running.contacts == nil {
		flags, j.startedAt = slotNeedsLookup, j.now // the round waits for that repair
	}
	j.publishActiveMember(account)
	for direction := range sideCount {
		id := makeSlotID(j.member, direction)
		j.slots.activateSlot(id)
		if !j.slots.isConfirmed(id) {
			j.slots.scheduleRepair(id, flags)
		}
	}
	j.slots.considerContacts(running.contacts)
	return false
}

// needsLookup reports whether a side of the member could hide an account that no link reply would name.
func (j *joinTask) needsLookup() bool {
	if j.table.routes.Len() == j.members.published.Len() {
		return false // no first hop
	}
	for direction := range sideCount {
		id := makeSlotID(j.member, direction)
		candidate, gap, exists := j.slots.findCandidate(id)
		if !exists || gap > 1 && !j.isRejoined(id) && (candidate.Host == route.Self || !j.selector.isGapWalkable(gap)) {
			return true
		}
	}
	return false
}
