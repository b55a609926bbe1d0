package overlay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/route"
)

// predecessorLifetime is how long the previously active epoch keeps a full table: the lifetime
// of the messages pinned to it.
const predecessorLifetime = 5 * time.Minute

// AddEpoch implements epoch.Observer.
func (o *Overlay) AddEpoch(now clock.Instant, added *epoch.Epoch) {
	o.beginInput(now)
	v := newView(added, slices.Clip(o.accounts.ids))
	o.views = append(o.views, v)
	o.rankViews()
	for peer := range o.peers.listAll() {
		index := slices.IndexFunc(peer.otherEpochs, func(held heldEpoch) bool { return held.tag == added.Tag })
		if index >= 0 {
			o.setEpochHeld(v, peer, o.checkDigest(v, peer.otherEpochs[index]))
		}
	}
}

// ActivateEpoch implements epoch.Observer.
func (o *Overlay) ActivateEpoch(now clock.Instant, active *epoch.Epoch) {
	o.beginInput(now)
	for _, v := range o.views {
		v.reduceAt = clock.Never
	}
	if o.active != nil {
		o.active.reduceAt = o.startTimer(predecessorLifetime)
	}
	o.active = o.findView(active.Tag)
	o.active.repair.retryNow()
	o.rankViews()
	o.restartAudit()
	o.startPeerPass() // moves the keepalives to the new nearest neighbours
}

// RemoveEpoch implements epoch.Observer. Peers learn of the removal with the next hello: no
// message is pinned to the epoch any more, so it does not justify a packet on every link.
func (o *Overlay) RemoveEpoch(now clock.Instant, removed *epoch.Epoch) {
	o.beginInput(now)
	v := o.findView(removed.Tag)
	o.views = slices.DeleteFunc(o.views, func(held *view) bool { return held == v })
	o.cancelTasks(v)
	for peer := range o.peers.listAll() {
		if entries := v.peerEntries[peer.handle]; entries != nil {
			for kind, count := range entries.counts {
				peer.entryCounts[kind] -= count
			}
			o.updateHold(peer)
		}
	}
	o.rankViews()
}

// Table implements forward.Topology. It returns an empty table for an epoch that is not held.
func (o *Overlay) Table(held *epoch.Epoch) *route.Table {
	if v := o.findView(held.Tag); v != nil {
		return &v.table
	}
	return &route.Table{}
}

func (o *Overlay) findView(tag epoch.Tag) *view {
	for _, v := range o.views {
		if v.epoch.Tag == tag {
			return v
		}
	}
	return nil
}

// findSharedView returns the view with tag if both this relay and peer have announced it.
func (o *Overlay) findSharedView(peer *peerState, tag epoch.Tag) *view {
	if v := o.findView(tag); v != nil && v.isAnnounced && v.isHeldBy(peer.handle) {
		return v
	}
	return nil
}

// findBaseView returns the best view other than v in which lookups can be routed, or nil.
func (o *Overlay) findBaseView(v *view) *view {
	for _, base := range o.views {
		if base != v && base.isBuilt {
			return base
		}
	}
	return nil
}

func (o *Overlay) isUpcoming(v *view) bool {
	return o.active != nil && v.epoch.Number > o.active.epoch.Number
}

// rankViews sorts the views by priority and decides which are reduced.
func (o *Overlay) rankViews() {
	if o.active == nil {
		return
	}
	getRank := func(v *view) uint64 {
		if v.epoch.Number >= o.active.epoch.Number {
			return v.epoch.Number - o.active.epoch.Number
		}
		return math.MaxUint64 - v.epoch.Number
	}
	slices.SortStableFunc(o.views, func(a, b *view) int { return cmp.Compare(getRank(a), getRank(b)) })
	for index, v := range o.views {
		isFull := v == o.active || index == 1 && o.isUpcoming(v) || v.reduceAt != clock.Never
		o.setReduced(v, !isFull)
	}
}

func (o *Overlay) setReduced(v *view, isReduced bool) {
	if v.isReduced != isReduced {
		v.isReduced = isReduced
		v.follows.selector, v.follows.selectAt = nil, o.startTimer(0) // ends with a review of every peer
		o.scheduleFarPass(v, 0)
	}
}

func (o *Overlay) advanceView(v *view) {
	if o.isDue(v.reduceAt) {
		v.reduceAt = clock.Never
		o.setReduced(v, true)
	}
	if !v.isAnnounced && v != o.active && o.findBaseView(v) == nil {
		return // relinking from a built ring is far cheaper than a second join
	}
	if !o.resolveMembers(v) {
		return
	}
	if hasFollows := o.advanceFollowSelection(v); !v.isAnnounced && (!hasFollows || !o.announceView(v)) {
		return
	}
	o.advanceReview(v)
	o.advanceRepair(v)
	o.advanceBuilder(v)
	o.advanceProbes(v)
}
