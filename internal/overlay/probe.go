package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// Two interleaved rings, or one that winds twice, look complete from inside. A probe is a lookup
// of a member that starts somewhere else; if it ends on the other ring, it finds a nearer
// neighbour. Each success pays for more probes and makes the new neighbour probe too, so a merge
// spreads exponentially while a correct ring costs one probe per maxAuditDelay.
const (
	probesPerSuccess = 8
	probesPerNewLink = 2
	maxProbeSearch   = 64 // members that one probe examines for a gap

	minAuditDelay = 500 * time.Millisecond
	maxAuditDelay = 30 * time.Second
	deadEndDelay  = 2 * time.Second // between repairs for the same target
)

type prober struct {
	auditAt    clock.Instant
	auditDelay time.Duration

	neighbourBudget ratelimit.Bucket
	deadEndBudget   ratelimit.Bucket
	lastDeadEnd     graph.Index
	lastDeadEndAt   clock.Instant
}

func newProber() prober {
	return prober{
		auditAt: clock.Never, lastDeadEnd: noAccount,
		neighbourBudget: ratelimit.NewBucket(1, 4), deadEndBudget: ratelimit.NewBucket(0.1, 8),
	}
}

// probeQueue holds the probes that a view has still to send.
type probeQueue struct {
	count  int
	via    link.Peer // their first hop; a random peer if it is not usable
	cursor int       // the last member probed
}

func (o *Overlay) addProbes(v *view, via link.Peer, count int) {
	v.probes.count, v.probes.via = min(v.probes.count+count, len(v.members)), via
	o.wakeAt(o.now)
}

// probeThrough probes every full view through a peer that may belong to another ring.
func (o *Overlay) probeThrough(peer *peerState) {
	for _, v := range o.views {
		if !v.isReduced && v.isHeldBy(peer.handle) {
			o.addProbes(v, peer.handle, probesPerNewLink)
		}
	}
}

func (o *Overlay) probeNewNeighbour(v *view, peer *peerState) {
	if o.prober.neighbourBudget.Take(o.now, 1) {
		o.addProbes(v, peer.handle, 1)
	}
}

func (o *Overlay) restartAudit() {
	o.prober.auditDelay = minAuditDelay
	o.prober.auditAt = min(o.prober.auditAt, o.startTimer(minAuditDelay))
}

// advanceAudit sends the periodic probes, through anchors because their choice is independent of the ring.
func (o *Overlay) advanceAudit() {
	if !o.isDue(o.prober.auditAt) {
		return
	}
	o.prober.auditDelay = doubleDelay(o.prober.auditDelay, minAuditDelay, maxAuditDelay)
	o.prober.auditAt = o.startTimer(o.addJitter(o.prober.auditDelay))
	if anchor := o.pickAnchor(); anchor != nil {
		for _, v := range o.views {
			if !v.isReduced {
				o.addProbes(v, anchor.handle, 1)
			}
		}
	}
}

func (o *Overlay) advanceProbes(v *view) {
	for ; v.probes.count > 0 && o.hasTaskCapacity(v == o.active); v.probes.count-- {
		o.budget -= maxProbeSearch
		target, exists := v.findProbeTarget()
		if !exists {
			continue
		}
		request := forward.Request{Target: target, Scatter: true}
		if peer := o.findPeer(v.probes.via); peer != nil && !peer.isSuspected && v.isHeldBy(peer.handle) {
			request.Via = peer.handle
		}
		o.startTask(v, func(running *task) bool { return o.runProbeStep(running, request) })
	}
}

// findProbeTarget returns the next member that could have an unknown neighbour. A neighbour at the
// adjacent rank is certain.
func (v *view) findProbeTarget() (graph.Index, bool) {
	for range min(len(v.members), maxProbeSearch) {
		v.probes.cursor = (v.probes.cursor + 1) % len(v.members)
		for direction := range sideCount {
			id := makeSlotID(0, v.probes.cursor, direction)
			if account := v.members[v.probes.cursor]; account != noAccount && v.getSlot(id).flags&slotPassive == 0 && v.measureSlotGap(id) != 1 {
				return account, true
			}
		}
	}
	return noAccount, false
}

func (o *Overlay) runProbeStep(running *task, request forward.Request) bool {
	v := running.view
	if running.lookupView == nil {
		return o.startLookup(running, v, request)
	}
	if o.considerContacts(v, running.contacts) {
		o.addProbes(v, request.Via, probesPerSuccess)
		o.restartAudit()
		o.restartFollows(minFollowPassDelay)
	}
	return false
}

// GetRingRevision implements forward.Topology.
func (o *Overlay) GetRingRevision() uint64 { return o.counters.neighbourChanges.Value }

// ReportDeadEnd implements forward.Topology. Usually the target is offline. If another route or
// another epoch reaches it, this relay's ring entries are wrong and are repaired.
func (o *Overlay) ReportDeadEnd(now clock.Instant, held *epoch.Epoch, target graph.Index) {
	state, v := &o.prober, o.findView(held.Tag)
	isRepeated := target == state.lastDeadEnd && now < state.lastDeadEndAt.Add(deadEndDelay)
	if v == nil || !v.isAnnounced || isRepeated || !state.deadEndBudget.Take(now, 1) {
		return
	}
	o.beginInput(now)
	state.lastDeadEnd, state.lastDeadEndAt = target, now
	o.counters.deadEndRepairs.Increment()
	// The first step waits for Advance, because the forwarder is in the middle of a call.
	o.tasks = append(o.tasks, &task{view: v, step: func(running *task) bool { return o.runDeadEndStep(running, target) }})
}

func (o *Overlay) runDeadEndStep(running *task, target graph.Index) bool {
	v := running.view
	if running.token == 0 {
		if translated, exists := o.active.translateAccount(v, target); exists && o.active.isBuilt {
			return o.startLookup(running, o.active, forward.Request{Target: translated, Scatter: true})
		}
		return o.startLookup(running, v, forward.Request{Target: target, Scatter: true})
	}
	contacts := running.contacts
	if running.lookupView != v {
		contacts = nil
		if found, exists := running.findContact(target); exists {
			contacts = []contact{found}
		}
	}
	if o.considerContacts(v, contacts) {
		o.addProbes(v, link.NoPeer, probesPerSuccess)
	}
	return false
}
