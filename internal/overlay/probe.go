package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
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

	// A peer with a longer round trip is probably overloaded, and every relay that links to it again would
	// add probes to its queue. Only audits go through it.
	maxProbeRoundTrip = 500 * time.Millisecond

	minAuditDelay = 500 * time.Millisecond
	maxAuditDelay = 30 * time.Second
	deadEndDelay  = 2 * time.Second // between repairs for the same target
)

// prober sends the probes of one view.
type prober struct {
	*epochState
	slots *slotTable
	// handleSuccess reports a probe that found a nearer neighbour.
	handleSuccess func()

	group  taskGroup
	count  int        // of probes to send
	via    *peerState // their first hop; a random peer if it is nil or not usable
	cursor int        // the last member probed

	peerBudget    ratelimit.Bucket
	deadEndBudget ratelimit.Bucket
	lastDeadEnd   graph.Index
	lastDeadEndAt clock.Instant
}

func (p *prober) addProbes(via *peerState, count int) {
	p.count, p.via = min(p.count+count, len(p.members.accounts), minBulkAccountCount), via
	p.wakeAt(p.now)
}

func (e *environment) isTooSlowForProbes(peer *peerState) bool {
	return !peer.isClosed && e.links.Info(peer.handle).RoundTrip > maxProbeRoundTrip
}

// probeThrough tests whether peer belongs to another ring. Once the ring is built, all such peers share a budget:
// dozens return at the end of a partition, and one success pays for the other probes.
func (p *prober) probeThrough(peer *peerState) {
	switch {
	case p.isTooSlowForProbes(peer):
	case !p.isBuilt:
		p.addProbes(peer, probesPerNewLink)
	case p.peerBudget.Take(p.now, 1):
		p.addProbes(peer, 1)
	}
}

// getWindow is small on a bulk relay, which merges by an exchange with each relay that a probe finds.
func (p *prober) getWindow() int {
	if p.members.isBulk() {
		return probesPerNewLink
	}
	return minTaskWindow
}

func (p *prober) advance() {
	for ; p.count > 0 && p.slots.queue.Len() == 0 && p.tasks.hasCapacity(&p.group, p.getWindow()); p.count-- {
		p.spendBudget(maxProbeSearch)
		target, exists := p.findTarget()
		if !exists {
			continue
		}
		request, via := forward.Request{Target: target, Scatter: true}, p.via
		if via != nil && !via.isSuspected && p.table.isBound(via) {
			request.Via = via.handle
		}
		p.tasks.startTask(&p.group, func(running *task) bool {
			if running.lookupRing == nil {
				return p.tasks.startLookup(running, p.epochRing, request)
			}
			if p.slots.considerContacts(running.contacts) {
				p.addProbes(via, probesPerSuccess)
				p.handleSuccess()
			}
			return false
		})
	}
}

// findTarget returns the next member that could have an unknown neighbour. A neighbour at the
// adjacent rank is certain.
func (p *prober) findTarget() (graph.Index, bool) {
	memberCount := len(p.slots.slots) / 2
	for range min(memberCount, maxProbeSearch) {
		p.cursor = (p.cursor + 1) % memberCount
		for direction := range sideCount {
			id := makeSlotID(p.cursor, direction)
			if account := p.slots.getOwner(id); account != noAccount && !p.slots.isPassive(id) && p.slots.measureSlotGap(id) != 1 {
				return account, true
			}
		}
	}
	return noAccount, false
}

// repairDeadEnd looks target up in active, or in the view itself if active lacks it. Usually the target
// is offline. If that route reaches it, this relay's ring entries are wrong and are repaired.
func (p *prober) repairDeadEnd(target graph.Index, active *epochState) {
	isRepeated := target == p.lastDeadEnd && p.now < p.lastDeadEndAt.Add(deadEndDelay)
	if isRepeated || !p.deadEndBudget.Take(p.now, 1) {
		return
	}
	p.lastDeadEnd, p.lastDeadEndAt = target, p.now
	p.counters.deadEndRepairs.Increment()
	// The first step waits for Advance, because the forwarder is in the middle of a call.
	p.tasks.queueTask(&p.group, func(running *task) bool {
		if running.lookupRing == nil {
			return p.startDeadEndLookup(running, target, active)
		}
		contacts := running.contacts
		if running.lookupRing != p.epochRing {
			contacts = nil
			if found, exists := running.findContact(target); exists {
				contacts = []contact{found}
			}
		}
		if p.slots.considerContacts(contacts) {
			p.addProbes(nil, probesPerSuccess)
		}
		return false
	})
}

func (p *prober) startDeadEndLookup(running *task, target graph.Index, active *epochState) bool {
	if active.isBuilt && !active.isRemoved {
		if translated, exists := active.translateAccount(p.epochRing, target); exists {
			return p.tasks.startLookup(running, active.epochRing, forward.Request{Target: translated, Scatter: true})
		}
	}
	return p.tasks.startLookup(running, p.epochRing, forward.Request{Target: target, Scatter: true})
}

// auditTimer spaces the periodic probes. They back off while they find nothing.
type auditTimer struct {
	*environment
	auditAt clock.Instant
	delay   time.Duration
}

func (a *auditTimer) restartAudits() {
	a.delay, a.auditAt = minAuditDelay, min(a.auditAt, a.startTimer(minAuditDelay))
}

// pollAudit reports whether an audit is due, and then schedules the next.
func (a *auditTimer) pollAudit() bool {
	if !a.pollTimer(a.auditAt) {
		return false
	}
	a.delay = doubleDelay(a.delay, minAuditDelay, maxAuditDelay)
	a.auditAt = a.startTimer(a.addJitter(a.delay))
	return true
}
