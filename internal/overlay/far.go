package overlay

import (
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	farRepairDelay    = 2 * time.Second  // after the loss of a far entry; nearest neighbours are repaired first
	farRefreshDelay   = 10 * time.Second // after a change of nearest neighbour, or a failed task
	stableRingDelay   = 250 * time.Millisecond
	maxStableRingWait = 20 * time.Second

	spacingUnit       = 256 // the fixed-point form of 1 rank
	maxSpacingSamples = 512
	// reducedFarMembers keep their far entries in a reduced view.
	reducedFarMembers = 8
)

// farPass fills the ring slots above level 0, one level and side at a time.
//
// A counted level is at most contactsPerSide offsets beyond the previous one, whose relay therefore
// knows the exact account. Any other level is estimated from the density of live accounts.
type farPass struct {
	startAt      clock.Instant // of the next pass
	startedAt    clock.Instant
	isRunning    bool
	isFilling    bool  // the running pass has stopped waiting for the ring
	hasFinished  bool  // at least once
	offsets      []int // by level
	spacing      int64 // mean ranks between live accounts, times spacingUnit; 0 if unknown
	level        int
	direction    side
	member       int
	runningCount int
}

// estimateGap returns the expected number of ranks that offset live accounts span.
func (p *farPass) estimateGap(offset int) int {
	return int(min((int64(offset)*p.spacing+spacingUnit/2)/spacingUnit, math.MaxInt32/8))
}

func (p *farPass) isCounted(level int) bool {
	return p.offsets[level]-p.offsets[level-1] <= contactsPerSide
}

func (v *view) estimateSpacing() int64 {
	var gapSum, sampleCount int64
	for index := range min(len(v.slots[0]), maxSpacingSamples) {
		if gap := v.measureSlotGap(slotID(index)); gap > 0 && v.slots[0][index].flags&slotConfirmed != 0 {
			gapSum += int64(gap)
			sampleCount++
		}
	}
	return gapSum * spacingUnit / max(sampleCount, 1)
}

func (o *Overlay) scheduleFarPass(v *view, delay time.Duration) {
	if v.isBuilt {
		v.far.startAt = min(v.far.startAt, o.startTimer(delay))
	}
}

func (o *Overlay) advanceFarPass(v *view) {
	pass := &v.far
	if !pass.isRunning {
		if !o.isDue(pass.startAt) {
			return
		}
		*pass = farPass{
			startAt: clock.Never, isRunning: true, hasFinished: pass.hasFinished, level: 1, startedAt: o.now,
			offsets: o.limits.ListRingOffsets(len(v.memberIndexes)), spacing: v.estimateSpacing(),
		}
	}
	if !o.resizeFarSlots(v) || !o.waitForStableRing(v) {
		return
	}
	isPaced := pass.hasFinished || v.builder.relinkCount > 0
	for pass.level < len(pass.offsets) {
		for ; 2*pass.member < len(v.slots[pass.level]); pass.member++ {
			if o.budget -= entryCost; v.repair.queue.Len() > 0 || !o.hasTaskCapacity(false) || isPaced && !o.hasPace(v) {
				return
			}
			if id := makeSlotID(pass.level, pass.member, pass.direction); o.needsFarEntry(v, id) {
				state := farTask{overlay: o, id: id}
				pass.runningCount++
				if o.startTask(v, state.runStep) && isPaced {
					v.pace.Charge(1)
				}
			}
		}
		if pass.runningCount > 0 {
			return // the next side is partly filled by peers' requests, and the next level builds on this one
		}
		pass.level, pass.direction, pass.member = pass.level+int(pass.direction), pass.direction.getOpposite(), 0
	}
	if !pass.hasFinished {
		o.setPace(v, repairPaceDuration)
		o.scheduleFarPass(v, farRefreshDelay) // the informants' own entries may have been incomplete
	}
	pass.isRunning, pass.hasFinished = false, true
	o.wakeAt(pass.startAt)
}

// waitForStableRing reports whether the pass may go on. The first one waits until the nearest
// neighbours stop changing, since entries chosen while other relays join would be replaced.
func (o *Overlay) waitForStableRing(v *view) bool {
	if pass := &v.far; !pass.isFilling {
		stableAt := v.builder.changedAt.Add(o.extendTimeout(stableRingDelay) + 2*roundPauseRoundTrips*o.peers.roundTrip)
		if pass.isFilling = pass.hasFinished || o.isDue(min(stableAt, pass.startedAt.Add(maxStableRingWait))); pass.isFilling {
			pass.spacing = v.estimateSpacing()
		}
	}
	return v.far.isFilling
}

// resizeFarSlots gives each level the slots that the limits allow, and reports whether it finished.
func (o *Overlay) resizeFarSlots(v *view) bool {
	for level := 1; level < maxRingLevels; level++ {
		slotCount := 2 * len(v.members)
		if level >= len(v.far.offsets) {
			slotCount = 0
		} else if v.isReduced {
			slotCount = min(slotCount, 2*reducedFarMembers)
		}
		if len(v.slots[level]) == slotCount {
			continue
		}
		for last := len(v.slots[level]) - 1; last >= slotCount; last-- {
			if o.budget -= entryCost; o.budget <= 0 {
				return false
			}
			o.assignSlot(v, slotID(last).withLevel(level), noAccount)
			v.slots[level] = v.slots[level][:last]
		}
		v.slots[level] = slices.Concat(v.slots[level], slices.Repeat([]slot{{account: noAccount}}, slotCount-len(v.slots[level])))
	}
	return true
}

// needsFarEntry reports whether a far slot should get a task. It empties a slot beyond half a turn.
func (o *Overlay) needsFarEntry(v *view, id slotID) bool {
	if _, isPublished := v.findPublished(v.members[id.getMember()]); !isPublished {
		return false
	}
	current, level := v.getSlot(id), id.getLevel()
	expected := v.far.estimateGap(v.far.offsets[level])
	if expected == 0 || expected > v.epoch.Addresses.Len()/2 {
		o.assignSlot(v, id, noAccount)
		return false
	}
	if !o.isSlotLive(v, id) {
		return true
	}
	gap := v.measureSlotGap(id)
	if v.far.isCounted(level) {
		return gap <= v.measureSlotGap(id.withLevel(level-1)) || gap > maxCountedGapFactor*expected ||
			gap > 2*expected && current.flags&slotRechecked == 0
	}
	return gap < expected/2 || gap > 2*expected
}

// maxCountedGapFactor times the expected gap is more than chance explains: the informant lacked
// the entries in between.
const maxCountedGapFactor = 4

func (o *Overlay) isSlotLive(v *view, id slotID) bool {
	account := v.getSlot(id).account
	if account == noAccount {
		return false
	}
	entry, _ := v.getEntry(account)
	return o.isLive(entry)
}

// adoptFar uses a peer's request to fill this relay's opposite slot, so that one link serves both.
func (o *Overlay) adoptFar(v *view, peer *peerState, id slotID, request linkFields) {
	level := id.getLevel()
	if v.getSlot(id) == nil || level >= len(v.far.offsets) {
		return
	}
	gap, expected := v.measureGap(request.receiver, request.sender.account, request.side), v.far.estimateGap(v.far.offsets[level])
	isBetter := !o.isSlotLive(v, id) && gap >= expected/2 && gap <= 2*expected
	if v.far.isCounted(level) {
		isBetter = gap > v.measureSlotGap(id.withLevel(level-1)) && gap <= maxCountedGapFactor*expected &&
			(!o.isSlotLive(v, id) || gap < v.measureSlotGap(id) && !v.leadsToPeer(id.withLevel(level-1), peer.handle))
	}
	if isBetter && o.acceptClaim(v, peer, request.sender.account, request.claim) {
		o.setFar(v, id, request.sender.account)
	}
}

// retainDisplacedNeighbour moves the account of nearest slot id up one level before newcomer, of
// another relay, replaces it. Otherwise a relay that joins on both sides of an account can be left
// with the only entry for it, and no retry could avoid that relay.
func (o *Overlay) retainDisplacedNeighbour(v *view, id slotID, newcomer graph.Index) {
	entry, _ := v.getEntry(newcomer)
	if next := id.withLevel(1); v.far.hasFinished && v.getSlot(next) != nil && o.isSlotLive(v, id) && !v.leadsToPeer(id, entry.Peer) {
		o.setFar(v, next, v.getSlot(id).account)
	}
}

func (v *view) leadsToPeer(id slotID, peer link.Peer) bool {
	current := v.getSlot(id)
	if current == nil || current.account == noAccount {
		return false
	}
	entry, _ := v.getEntry(current.account)
	return entry.Peer == peer
}

func (o *Overlay) setFar(v *view, id slotID, account graph.Index) {
	o.assignSlot(v, id, account)
	if v.far.hasFinished {
		v.getSlot(id).flags |= slotRechecked
	}
}
