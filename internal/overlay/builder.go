package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	maxJoinLookups = 3
	// A round of a gradual join ends when the ring has been quiet for minRoundPause plus
	// roundPauseRoundTrips, or maxRoundDuration after its last member started.
	minRoundPause        = 20 * time.Millisecond
	roundPauseRoundTrips = 4
	maxRoundDuration     = 5 * time.Second
	// From fastGrowthMemberCount members on, a relay has enough peers to route lookups in a few
	// hops, and each round multiplies the members by fastGrowthFactor (journal/overlay-joining.md).
	fastGrowthMemberCount = 32
	fastGrowthFactor      = 8
)

// ringBuilder links the members of a view into the ring.
//
// The first view joins: each member is looked up in the view itself, and then published. If the
// anchors are joining too, there is no ring yet to route those lookups, and the number of members
// grows round by round, so that each round starts from a smaller sorted ring.
//
// A later view relinks: all members are published at once, and their neighbours are looked up in a
// view that is already built (relink.go).
type ringBuilder struct {
	startedCount    int // members whose join has started, or that are relinked instead
	runningCount    int // joins in progress
	advertisedCount int // members that may be advertised
	roundLimit      int // of startedCount in the current round
	startedAt       clock.Instant
	changedAt       clock.Instant // of the last change of a nearest slot

	relinkCount  int // members to relink
	relinkCursor int // counts their clockwise slots, then their counterclockwise slots
}

// announceView publishes the initial members and, once it returns true, tells peers of the epoch.
func (o *Overlay) announceView(v *view) bool {
	builder := &v.builder
	if base := o.findBaseView(v); base != nil {
		for ; builder.relinkCount < len(v.members); builder.relinkCount++ {
			if o.budget -= 2 * entryCost; o.budget <= 0 {
				return false
			}
			o.publishMember(v, builder.relinkCount)
		}
		v.far.spacing = base.estimateSpacing()
	} else if len(v.members) > 0 {
		o.publishMember(v, 0) // gives the lookups of other joining relays a first hop
		builder.advertisedCount = 1
	}
	builder.startedCount, builder.roundLimit = builder.relinkCount, max(builder.relinkCount, 1)
	builder.advertisedCount = max(builder.advertisedCount, builder.relinkCount)
	builder.startedAt, v.isAnnounced = o.now, true
	o.setPace(v, o.computeRelinkDuration(v))
	o.announceHello()
	return true
}

// publishMember gives a member its entry, from which moment requests for it arrive here.
func (o *Overlay) publishMember(v *view, member int) {
	account := v.members[member]
	if _, isPublished := v.findPublished(account); isPublished || account == noAccount {
		return
	}
	if entry, exists := v.getEntry(account); exists {
		o.requestClaim(v, o.peers.states[entry.Peer], account) // decides which home is stale
		o.removeEntry(v, entry)
	}
	o.insertEntry(v, v.makeEntry(account, link.NoPeer))
	for direction := range sideCount {
		if id, exists := o.findFacingSlot(v, account, direction); exists {
			o.scheduleRepair(v, id, 0)
		}
	}
}

func (o *Overlay) advanceBuilder(v *view) {
	builder := &v.builder
	if v.isBuilt && builder.advertisedCount == len(v.members) || !o.advanceRelink(v) || !o.canStartJoin(v) {
		return
	}
	if v.isBuilt || o.areAnchorsJoined() || len(v.peerEntries) == 0 {
		builder.roundLimit = len(v.members)
	}
	for builder.startedCount < min(builder.roundLimit, len(v.members)) {
		if v.repair.queue.Len() > 0 || !o.hasTaskCapacity(!o.isUpcoming(v)) {
			return
		}
		state := joinTask{overlay: o, member: builder.startedCount}
		builder.startedCount++
		builder.runningCount++
		builder.startedAt = o.now
		o.startTask(v, state.runStep)
	}
	if builder.runningCount == 0 {
		o.finishRound(v)
	}
}

// canStartJoin reports whether lookups have a first hop, or waiting for one is pointless.
func (o *Overlay) canStartJoin(v *view) bool {
	return o.isJoined || v.builder.startedCount > 0 || len(v.peerEntries) > 0 || o.isAlone(v)
}

func (o *Overlay) finishRound(v *view) {
	builder := &v.builder
	isLast := builder.startedCount == len(v.members)
	isOverdue := !isLast && o.isDue(builder.startedAt.Add(maxRoundDuration))
	if !v.isIdle() && !isOverdue {
		return
	}
	if builder.advertisedCount < builder.startedCount {
		builder.advertisedCount = builder.startedCount
		o.startPeerPass()
	}
	switch {
	case isLast:
		o.finishBuild(v)
	case isOverdue || o.isDue(builder.changedAt.Add(minRoundPause+roundPauseRoundTrips*o.peers.roundTrip)):
		builder.roundLimit = computeNextRoundLimit(builder.roundLimit)
		o.wakeAt(o.now)
	}
}

func computeNextRoundLimit(limit int) int {
	if limit >= fastGrowthMemberCount {
		return fastGrowthFactor * limit
	}
	return max(2*limit, 1)
}

func (o *Overlay) finishBuild(v *view) {
	v.isBuilt = true
	o.scheduleFarPass(v, 0)
	if !v.isReduced {
		o.restartAudit()
	}
	if !o.isJoined {
		o.isJoined = true
		o.scheduleTrim(false)
		o.follows.refillAt = o.startTimer(followStartDelay)
		o.config.Logger.Info("joined the mesh", "epoch", v.epoch.Number, "accounts", len(v.memberIndexes), "peers", o.peers.count)
	}
	o.wakeAt(o.now) // other views can relink from this one
}

// joinTask looks up a member, and then publishes it with the result as its hints.
type joinTask struct {
	overlay     *Overlay
	member      int
	lookupCount int
}

func (j *joinTask) runStep(running *task) bool {
	o, v := j.overlay, running.view
	account := v.members[j.member]
	if account != noAccount && running.contacts == nil && j.lookupCount < maxJoinLookups && len(v.peerEntries) > 0 {
		request := forward.Request{Target: account, Scatter: j.lookupCount > 0, Unreliable: j.lookupCount == 0 && !o.areAnchorsJoined()}
		if j.lookupCount++; o.startLookup(running, v, request) {
			return true
		}
	}
	v.builder.runningCount--
	o.publishMember(v, j.member)
	for direction := range sideCount {
		o.scheduleRepair(v, makeSlotID(0, j.member, direction), 0)
	}
	o.considerContacts(v, running.contacts)
	o.budget -= (len(running.contacts) + 2) * entryCost
	return false
}
