package overlay

import (
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	followStartDelay     = 3 * time.Second // after joining; in a cold start other relays are still joining
	followSelectionDelay = 2 * time.Second // batches changes to the hosted accounts
	maxFollowBurst       = 64
	minFollowPassDelay   = 30 * time.Second
	maxFollowPassDelay   = 10 * time.Minute
	// followMissDelay per account that was not found extends maxFollowPassDelay, which bounds the
	// long-run rate of lookups for accounts that are hosted nowhere.
	followMissDelay = 10 * time.Second
)

// followSelection holds the accounts for which a view keeps follow entries.
type followSelection struct {
	*epochState
	isSelected bool // at least once; until then, copied entries keep their flag
	selected   followSet
	// edges is the order of lookups. Short edges shorten strangers' routes most, and an order that
	// all relays share would send all followers of a hub to its relay at the same time.
	edges    []followEdge
	selectAt clock.Instant   // when to start the next selection
	selector *followSelector // while a selection runs
	member   int             // the selector's position
}

// getFlags returns route.Follow if entry is a follow entry.
func (s *followSelection) getFlags(entry route.Entry) route.Flags {
	if !s.isSelected {
		return entry.Flags & route.Follow
	}
	if s.selected.contains(entry.Account) {
		return route.Follow
	}
	return 0
}

// reviewMember schedules a selection if the member at an index, new or removed, can change the result.
func (s *followSelection) reviewMember(member int) {
	if member < s.limits.FollowEntries {
		s.selectAt = min(s.selectAt, s.startTimer(followSelectionDelay))
	}
}

// advance reports whether it has finished a selection.
func (s *followSelection) advance() bool {
	if s.selector == nil {
		if !s.pollTimer(s.selectAt) {
			return false
		}
		s.selectAt, s.member = clock.Never, 0
		s.selector = newFollowSelector(s.epoch.Snapshot, s.epoch.Addresses, s.limits.FollowEntries)
	}
	for !s.isReduced && s.member < min(len(s.members.accounts), s.limits.FollowEntries) && s.hasBudget() {
		cost, done := 1, true
		if account := s.members.accounts[s.member]; account != noAccount {
			cost, done = s.selector.scanEdges(account, s.budget)
		} else {
			s.selector.edgeOffset = 0
		}
		s.spendBudget(cost)
		s.member += countTrue(done)
	}
	if !s.hasBudget() {
		return false
	}
	s.edges, s.selector = s.selector.listEdges(), nil
	s.selected, s.isSelected = newFollowSet(s.edges), true
	s.spendBudget(len(s.selected))
	s.wakeAt(s.selectAt)
	return true
}

// followFiller looks up the missing follow entries of the active view in repeated passes. Its
// position and back-off outlive epochs, as the entries do.
type followFiller struct {
	*services
	cursor      int
	credits     float64 // lookups that may start now
	refillAt    clock.Instant
	burstCount  int           // credits that the next refill adds beyond its rate
	missCount   int           // in the current pass
	passDelay   time.Duration // before the current pass
	hasFinished bool          // at least one pass
}

// start follows the join. The shortest edges lead to accounts between the ring offsets and shorten routes
// most, so one for each hosted account is looked up at once.
func (f *followFiller) start() {
	f.refillAt, f.burstCount = f.startTimer(followStartDelay), min(f.accounts.countAccounts(), maxFollowBurst)
}

func (f *followFiller) countSearched(selectedCount int) int {
	if f.hasFinished {
		return selectedCount
	}
	return min(f.cursor, selectedCount)
}

// endBackOff starts the next pass within delay, because accounts that were missing may now be found.
func (f *followFiller) endBackOff(delay time.Duration) {
	f.passDelay, f.refillAt = 0, min(f.refillAt, f.startTimer(delay))
}

// pollCredit reports whether a lookup may start. Credits arrive on whole seconds of the phase.
func (f *followFiller) pollCredit() bool {
	if f.credits < 1 && f.pollTimer(f.refillAt) {
		rate := f.holder.getLimits().FollowLookupsPerSecond
		seconds := math.Ceil(min(1/rate, maxFollowPassDelay.Seconds()))
		f.refillAt = f.phase.RoundUp(f.now.Add(time.Duration(seconds-1)*time.Second+1), time.Second)
		if !f.isOverloaded() {
			f.credits, f.burstCount = f.credits+rate*seconds+float64(f.burstCount), 0
		}
		f.wakeAt(f.refillAt)
	}
	return f.credits >= 1
}

func (f *followFiller) advance(v *view) {
	edges := v.follows.edges
	if !v.far.hasFinished || len(edges) == 0 || f.limits.FollowLookupsPerSecond == 0 {
		return
	}
	for ; f.cursor < len(edges); f.cursor++ {
		if !f.pollCredit() || !f.tasks.hasCapacity(&v.followGroup, backgroundWindow) {
			return
		}
		f.spendBudget(entryCost)
		edge := edges[f.cursor]
		if _, exists := v.table.getEntry(edge.getRemote()); !exists && v.isEnrolled(edge.getRemote()) {
			f.credits--
			f.tasks.startTask(&v.followGroup, func(running *task) bool { return f.runStep(running, edge) })
		}
	}
	missDelay := time.Duration(f.missCount) * followMissDelay
	delay := doubleDelay(f.passDelay, minFollowPassDelay+missDelay/16, maxFollowPassDelay+missDelay)
	*f = followFiller{services: f.services, refillAt: f.startTimer(f.addJitter(delay)), passDelay: delay, hasFinished: true}
}

func (f *followFiller) runStep(running *task, edge followEdge) bool {
	if running.lookupRing == nil {
		return f.tasks.startLookup(running, running.group.ring, forward.Request{Target: edge.getRemote(), Unreliable: true})
	}
	found, exists := running.findContact(edge.getRemote())
	if !exists {
		f.missCount++
	}
	return exists && f.tasks.startLink(running, found, linkProposal{linkFollow, edge.getHosted(), clockwise, noAccount})
}
