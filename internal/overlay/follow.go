package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
)

const (
	followStartDelay     = 3 * time.Second // after joining; in a cold start other relays are still joining
	followSelectionDelay = 2 * time.Second // batches changes to the hosted accounts
	minFollowPassDelay   = 30 * time.Second
	maxFollowPassDelay   = 10 * time.Minute
	// followMissDelay per account that was not found extends maxFollowPassDelay, which bounds the
	// long-run rate of lookups for accounts that are hosted nowhere.
	followMissDelay = 10 * time.Second
)

// followSelection holds the accounts for which a view keeps follow entries.
type followSelection struct {
	selected followSet
	// edges is the order of lookups. Short edges shorten strangers' routes most, and an order that
	// all relays share would send all followers of a hub to its relay at the same time.
	edges    []followEdge
	selectAt clock.Instant   // when to start the next selection
	selector *followSelector // while a selection runs
	member   int             // the selector's position
}

func (o *Overlay) scheduleFollowSelection(v *view) {
	v.follows.selectAt = min(v.follows.selectAt, o.startTimer(followSelectionDelay))
}

// advanceFollowSelection reports whether no selection is in progress.
func (o *Overlay) advanceFollowSelection(v *view) bool {
	selection := &v.follows
	if selection.selector == nil {
		if !o.isDue(selection.selectAt) {
			return true
		}
		selection.selectAt, selection.member = clock.Never, 0
		selection.selector = newFollowSelector(v.epoch.Snapshot, v.epoch.Addresses, o.limits.FollowEntries)
	}
	for !v.isReduced && selection.member < len(v.members) && o.budget > 0 {
		cost, done := 1, true
		if account := v.members[selection.member]; account != noAccount {
			cost, done = selection.selector.scanEdges(account, o.budget)
		}
		if o.budget -= cost; done {
			selection.member++
		}
	}
	if o.budget <= 0 {
		return false
	}
	selection.edges, selection.selector = selection.selector.listEdges(), nil
	selection.selected = newFollowSet(selection.edges)
	o.budget -= len(selection.selected)
	o.wakeAt(selection.selectAt)
	for peer := range o.peers.listAll() {
		if v.isHeldBy(peer.handle) {
			o.scheduleReview(v, peer.handle, peerNeedsTrim|peerNeedsCopy)
		}
	}
	return true
}

// followFiller looks up the missing follow entries of the active view in repeated passes. Its
// position and back-off outlive epochs, as the entries do.
type followFiller struct {
	cursor      int
	credits     int // lookups left in the current second
	refillAt    clock.Instant
	missCount   int           // in the current pass
	passDelay   time.Duration // before the current pass
	hasFinished bool          // at least one pass
}

func (f *followFiller) countSearched(selectedCount int) int {
	if f.hasFinished {
		return selectedCount
	}
	return min(f.cursor, selectedCount)
}

// restartFollows ends the back-off, because accounts that were missing may now be found.
func (o *Overlay) restartFollows(delay time.Duration) {
	o.follows.passDelay, o.follows.refillAt = 0, min(o.follows.refillAt, o.startTimer(delay))
}

func (o *Overlay) advanceFollows() {
	v, filler := o.active, &o.follows
	if v == nil || !v.far.hasFinished || len(v.follows.edges) == 0 || o.limits.FollowLookupsPerSecond == 0 {
		return
	}
	if filler.credits == 0 {
		if !o.isDue(filler.refillAt) {
			return
		}
		if filler.refillAt = (o.now + 1).RoundUp(time.Second); !o.isOverloaded() {
			filler.credits = o.limits.FollowLookupsPerSecond
		}
	}
	for ; filler.cursor < len(v.follows.edges); filler.cursor++ {
		if o.budget -= 2; filler.credits == 0 || !o.hasTaskCapacity(false) {
			o.isDue(filler.refillAt)
			return
		}
		edge := v.follows.edges[filler.cursor]
		if _, exists := v.getEntry(edge.getRemote()); !exists && !v.epoch.Snapshot.PublicKey(edge.getRemote()).IsZero() {
			if filler.credits--; filler.credits == 0 {
				o.wakeAt(filler.refillAt)
			}
			o.startTask(v, func(running *task) bool { return o.runFollowStep(running, edge) })
		}
	}
	missDelay := time.Duration(filler.missCount) * followMissDelay
	delay := doubleDelay(filler.passDelay, minFollowPassDelay+missDelay/16, maxFollowPassDelay+missDelay)
	*filler = followFiller{refillAt: o.startTimer(o.addJitter(delay)), passDelay: delay, hasFinished: true}
}

func (o *Overlay) runFollowStep(running *task, edge followEdge) bool {
	if running.lookupView == nil {
		return o.startLookup(running, running.view, forward.Request{Target: edge.getRemote(), Unreliable: true})
	}
	found, exists := running.findContact(edge.getRemote())
	if !exists {
		o.follows.missCount++
	}
	return exists && o.startLink(running, edge.getHosted(), found, followLevel, clockwise)
}
