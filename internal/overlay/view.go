package overlay

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/route"
)

// viewListener receives the events of a view that concern other views.
type viewListener interface {
	// findBase returns the best view other than v whose ring is built, or nil.
	findBase(v *view) *view
	handleAnnounced(v *view)
	handleBuilt(v *view)
	// handleRoundEnd reports that more members may be advertised.
	handleRoundEnd()
	handleProbeSuccess()
	// shareEntry offers the other views a neighbour that v has just agreed with.
	shareEntry(v *view, peer *peerState, entry route.Entry)
}

// view is the overlay in one epoch. It wires the parts that work on the epoch's state, and runs them
// in order of urgency.
type view struct {
	*epochState
	listener viewListener

	selector  *ringSelector
	slots     *slotTable
	nearest   *nearestLinker
	repairer  *repairer
	joiner    *joiner
	rejoiner  *rejoiner
	relinker  *relinker
	exchanger *exchanger
	sweeper   *sweeper
	far       *farLinker
	prober    *prober
	follows   *followSelection

	provisional *provisionalRoutes

	followGroup     taskGroup
	addedAt         clock.Instant
	reduceAt        clock.Instant
	isInDemand      bool // a delivery has met a dead end in it
	mismatchedCount int  // of hellos with another digest
}

func newView(shared *services, listener viewListener, held *epoch.Epoch) *view {
	ring := &epochRing{epoch: held}
	state := &epochState{
		services: shared, epochRing: ring, table: &entryTable{ring: ring, hosts: shared.hosts},
		members: &memberSet{ring: ring, indexes: map[graph.Index]int32{}, unresolved: slices.Clip(shared.accounts.ids)},
	}
	v := &view{epochState: state, listener: listener, followGroup: taskGroup{ring: ring}, addedAt: shared.now, reduceAt: clock.Never}
	v.selector = &ringSelector{epochState: state, spacing: spacingUnit}
	v.selector.updateBands(0)
	v.slots = &slotTable{epochState: state, selector: v.selector, retryBudget: ratelimit.NewBucket(retriesPerSecond, retryBurst)}
	v.nearest = &nearestLinker{epochState: state, slots: v.slots, handleChange: v.handleNewNeighbour}
	v.repairer = &repairer{
		epochState: state, selector: v.selector, slots: v.slots, nearest: v.nearest, findBase: v.findBaseSlots,
		group: taskGroup{ring: ring}, recheckAt: clock.Never, searchBudget: ratelimit.NewBucket(searchesPerSecond, searchBurst),
	}
	v.joiner = &joiner{
		epochState: state, selector: v.selector, slots: v.slots, nearest: v.nearest, repairer: v.repairer,
		handleRoundEnd: listener.handleRoundEnd, group: taskGroup{ring: ring},
	}
	v.relinker = &relinker{epochState: state, selector: v.selector, slots: v.slots, nearest: v.nearest, repairer: v.repairer}
	outbox := &bulkOutbox{services: shared}
	v.exchanger = &exchanger{
		epochState: state, selector: v.selector, outbox: outbox, missingShare: 1, listedCount: -1,
		matcher: &listMatcher{epochState: state, selector: v.selector, slots: v.slots, nearest: v.nearest, repairer: v.repairer, outbox: outbox},
	}
	v.provisional = &provisionalRoutes{epochState: state, exchanger: v.exchanger}
	v.rejoiner = &rejoiner{epochState: state, slots: v.slots, nearest: v.nearest, exchanger: v.exchanger}
	v.follows = &followSelection{epochState: state}
	v.sweeper = &sweeper{epochState: state, selector: v.selector, slots: v.slots, nearest: v.nearest, follows: v.follows, handleLoss: v.replaceFarEntries, startAt: clock.Never}
	v.far = &farLinker{
		epochState: state, selector: v.selector, slots: v.slots, nearest: v.nearest, sweeper: v.sweeper, repeatExchanges: v.exchanger.repeatExchanges,
		group: taskGroup{ring: ring}, startAt: clock.Never,
	}
	v.prober = &prober{
		epochState: state, slots: v.slots, handleSuccess: listener.handleProbeSuccess, group: taskGroup{ring: ring},
		peerBudget: ratelimit.NewBucket(1, 4), deadEndBudget: ratelimit.NewBucket(0.1, 8), lastDeadEnd: noAccount,
	}
	return v
}

func (v *view) findBaseSlots() *slotTable {
	if base := v.listener.findBase(v); base != nil {
		return base.slots
	}
	return nil
}

func (v *view) handleNewNeighbour(neighbour route.Entry, peer *peerState, isFarther bool) {
	v.far.schedulePass(farRefreshDelay)
	v.sweeper.scheduleSweep(trimDelay)
	if owner := v.table.getHost(neighbour); owner != nil && v.isAnnounced && len(owner.peer.otherEpochs) > 0 {
		owner.peer.hasLateAgreement = true
	}
	if peer == nil {
		return
	}
	v.exchanger.considerPeer(peer)
	v.listener.shareEntry(v, peer, neighbour)
	if v.isBuilt && !isFarther {
		v.prober.probeThrough(peer)
	}
}

// isConfirmed reports whether every member has agreed with both of its nearest neighbours.
func (v *view) isConfirmed() bool {
	return v.isBuilt && v.joiner.isIdle() && v.joiner.hasStartedAll() && len(v.members.unresolved) == 0 && v.slots.deferredCount == 0
}

// hasUrgentWork reports whether messages may be waiting for work on nearest entries.
func (v *view) hasUrgentWork() bool {
	return v.role != roleUpcoming && (!v.isBuilt || !v.joiner.isIdle() || v.repairer.isRechecking || !v.exchanger.matcher.isIdle())
}

func (v *view) resolveMembers() bool {
	isResolved := v.members.resolveAccounts(&v.scheduler, v.accounts)
	v.slots.addMissingSlots()
	return isResolved
}

// prepareAnnouncement publishes the initial members, and tells peers of the epoch once it has
// finished. The view relinks if another one is built, and otherwise joins. getLeadTime returns the
// time until the epoch's activation.
func (v *view) prepareAnnouncement(getLeadTime func() time.Duration) {
	if !v.resolveMembers() {
		return
	}
	v.selector.updateBands(0)
	if saved := v.inheritance.findView(v.epochRing); saved != nil && v.members.isBulk() && v.members.published.Len() == 0 {
		v.inheritRing(saved)
	}
	base := v.listener.findBase(v)
	switch {
	case v.isInherited || base == nil && v.members.isBulk() && v.formerPeers.totalCount > 0:
		if !v.rejoiner.publishMembers() {
			return
		}
		v.relinker.memberCount, v.rejoiner.isActive, v.exchanger.matcher.holdsRanks = 0, true, true
		if v.joiner.publishFirstMember(); v.isInherited && v.role == roleUpcoming { // the former run's relinking goes on
			v.relinker.memberCount, v.relinker.missingCount = len(v.members.accounts), v.slots.countUnagreed()
			v.scheduleRelinking(getLeadTime())
		}
	case base == nil:
		v.relinker.memberCount = 0
		v.joiner.publishFirstMember()
	case !v.relinker.copyBase(base.slots):
		return
	default:
		v.scheduleRelinking(getLeadTime())
		v.sweeper.sweepNow()
	}
	v.isAnnounced, v.announcedAt = true, v.now
	v.listener.handleAnnounced(v)
}

// scheduleRelinking leaves the published members to the relinker.
func (v *view) scheduleRelinking(leadTime time.Duration) {
	plan := makeRelinkPlan(v.now, leadTime)
	v.exchanger.schedule, v.relinker.schedule, v.far.schedule = plan.exchanges, plan.nearest, plan.far
	v.exchanger.missingShare, v.relinker.copySource = v.relinker.getMissingShare(), nil
	v.joiner.skipMembers(v.relinker.memberCount)
}

// advanceRing does the work on nearest entries, on which delivery depends.
func (v *view) advanceRing() {
	if !v.resolveMembers() {
		return
	}
	v.exchanger.advance()
	isExchanging := v.exchanger.pollBusy()
	v.repairer.advance(isExchanging)
	if !isExchanging && v.rejoiner.confirmSlots() && v.relinker.startScans() && v.joiner.advance() {
		v.finishBuild()
	}
	v.prober.advance()
}

func (v *view) finishBuild() {
	v.isBuilt = true
	v.far.schedulePass(0)
	v.listener.handleBuilt(v)
}

// advanceBackground does the work that only shortens routes or frees memory.
func (v *view) advanceBackground() {
	v.nearest.advance()
	if v.follows.advance() {
		v.sweeper.sweepNow()
	}
	if v.exchanger.pollBusy() || !v.isBuilt && v.members.isBulk() && v.role != roleUpcoming || !v.exchanger.matcher.offerFarRanks() {
		return
	}
	v.sweeper.advance()
	v.far.advance()
	if v.far.stage == farIdle && !v.sweeper.isRunning && v.exchanger.matcher.isIdle() {
		v.angleCache = angleCache{}
	}
}

func (v *view) setReduced(isReduced bool) {
	if v.isReduced != isReduced {
		v.isReduced = isReduced
		v.follows.selector, v.follows.selectAt = nil, v.startTimer(0) // ends with a sweep
		v.far.schedulePass(0)
	}
}
