package overlay

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// A known entry suits a slot if its gap is within 1/knownGapDivisor of the expected one.
const knownGapDivisor = 5

// farTask fills one far slot.
type farTask struct {
	overlay    *Overlay
	id         slotID
	isStarted  bool
	candidates []contact // best first
}

func (f *farTask) runStep(running *task) bool {
	v := running.view
	if v.getSlot(f.id) != nil && v.members[f.id.getMember()] != noAccount && f.startOperation(running) {
		return true
	}
	v.far.runningCount--
	return false
}

func (f *farTask) startOperation(running *task) bool {
	o, v := f.overlay, running.view
	own, level, direction := v.members[f.id.getMember()], f.id.getLevel(), f.id.getSide()
	if !f.isStarted {
		f.isStarted = true
		if entry, exists := f.findKnownEntry(v); exists {
			f.candidates = []contact{o.makeContact(entry)}
		} else if o.startLookup(running, v, forward.Request{Target: f.getLookupTarget(v), Unreliable: !v.far.hasFinished}) {
			return true
		}
	} else if len(running.tried) == 0 {
		f.candidates = f.rankCandidates(v, running.contacts)
	}
	for ; len(f.candidates) > 0; f.candidates = f.candidates[1:] {
		entry, exists := v.getEntry(f.candidates[0].account)
		isProven := exists && o.isLive(entry) && (entry.Peer == link.NoPeer || entry.Flags&route.Verified != 0)
		if isProven {
			o.setFar(v, f.id, entry.Account)
			return false
		}
		if o.startLink(running, own, f.candidates[0], level, direction) {
			return true // a valid reply makes the entry proven
		}
	}
	if len(running.tried) > 0 || running.deadline != 0 {
		o.scheduleFarPass(v, farRefreshDelay) // after a timeout or a refusal
	}
	return false
}

// findKnownEntry returns a table entry that suits the slot, which saves a lookup and a handshake.
func (f *farTask) findKnownEntry(v *view) (route.Entry, bool) {
	own, level, direction := v.members[f.id.getMember()], f.id.getLevel(), f.id.getSide()
	expected := v.far.estimateGap(v.far.offsets[level])
	minGap, maxGap := expected-expected/knownGapDivisor, expected+expected/knownGapDivisor
	if v.far.isCounted(level) {
		if v.measureSlotGap(f.id.withLevel(level-1)) != v.far.offsets[level-1] {
			return route.Entry{}, false
		}
		expected, minGap, maxGap = v.far.offsets[level], v.far.offsets[level], v.far.offsets[level]
	}
	for _, start := range [...]int{expected, minGap} {
		entry, exists := f.overlay.findNeighbour(v, v.getAccountAtGap(own, start-1, direction), direction)
		if gap := v.measureGap(own, entry.Account, direction); exists && gap >= minGap && gap <= maxGap {
			return entry, true
		}
	}
	return route.Entry{}, false
}

func (f *farTask) getLookupTarget(v *view) graph.Index {
	gap := v.far.estimateGap(v.far.offsets[f.id.getLevel()])
	if v.far.isCounted(f.id.getLevel()) {
		gap = v.measureSlotGap(f.id.withLevel(f.id.getLevel() - 1))
	}
	return v.getAccountAtGap(v.members[f.id.getMember()], gap, f.id.getSide())
}

// rankCandidates orders the contacts beyond the previous level by their deviation from the ideal
// gap. Accounts on the relay of the previous level come last, since they would fail together.
func (f *farTask) rankCandidates(v *view, contacts []contact) []contact {
	level, previous := f.id.getLevel(), f.id.withLevel(f.id.getLevel()-1)
	measureGap := func(candidate contact) int {
		return v.measureGap(v.members[f.id.getMember()], candidate.account, f.id.getSide())
	}
	idealGap, minGap := v.far.estimateGap(v.far.offsets[level]), v.measureSlotGap(previous)+1
	contacts = slices.DeleteFunc(contacts, func(candidate contact) bool {
		return measureGap(candidate) < minGap || measureGap(candidate) > minGap+maxCountedGapFactor*idealGap
	})
	slices.SortFunc(contacts, func(a, b contact) int { return cmp.Compare(measureGap(a), measureGap(b)) })
	if contacts = slices.Compact(contacts); v.far.isCounted(level) && len(contacts) > 0 {
		idealGap = measureGap(contacts[min(v.far.offsets[level]-v.far.offsets[level-1], len(contacts))-1])
	}
	var previousHome relayAddress
	if minGap > 1 {
		entry, _ := v.getEntry(v.getSlot(previous).account)
		previousHome = f.overlay.makeContact(entry).relayAddress
	}
	measureDeviation := func(candidate contact) int {
		deviation := max(measureGap(candidate)-idealGap, idealGap-measureGap(candidate))
		if candidate.relay == previousHome.relay {
			deviation += v.epoch.Addresses.Len()
		}
		return deviation
	}
	slices.SortStableFunc(contacts, func(a, b contact) int { return cmp.Compare(measureDeviation(a), measureDeviation(b)) })
	return contacts
}
