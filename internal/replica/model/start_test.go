package model

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
)

// start is an attempt to begin a run, which follows recovery.Decide. It is one transition, because only a fence could come
// between its steps, and that has the same effect before or after it.
type start struct {
	*rules
	disk        disk
	answered    peerSet // during discovery
	stated      peerSet // the issuers of valid statements
	highestTerm term    // of any answer
	// isFencing says that disk has the run's term, and fenced are the relays that store it.
	isFencing bool
	fenced    peerSet
}

func (r *rules) startOwner(s state) {
	s.budget.starts--
	r.discoveries = r.discoveries[:0]
	start{rules: r, disk: s.disk}.discoverMemberships(&s)
}

// discoverMemberships ends discovery after the answers so far, and after further ones in each order.
// Most orders of the same answers have the same result, which is expanded once.
func (a start) discoverMemberships(s *state) {
	if slices.Contains(a.discoveries, a) {
		return
	}
	a.discoveries = append(a.discoveries, a)
	if a.answered != 0 {
		a.beginTerm(s)
	}
	for index := range a.peerCount {
		if next := a; !a.answered.has(index) {
			next.answered |= 1 << index
			next.learnMembership(&s.peers[index].stored)
			next.discoverMemberships(s)
		}
	}
}

// learnMembership is startup.followMembership.
func (a *start) learnMembership(learned *membership) {
	m := &a.disk.membership
	a.highestTerm = max(a.highestTerm, m.term, learned.term)
	a.disk.areKeysStale = a.disk.areKeysStale || m.isBefore(learned.version) || a.isOutranked(m, learned)
	if a.isOutranked(m, learned) {
		*m = *learned
	}
}

func (a *start) getStatement(s *state, index int) *statement {
	return &s.peers[index].statements[a.disk.membership.secrets[index]]
}

// findValidStatements is startup.acceptStatement.
func (a *start) findValidStatements(s *state) (issuers peerSet) {
	m := &a.disk.membership
	for index := range a.peerCount {
		stated := a.getStatement(s, index).version
		if stated.term != 0 && (a.mutation == ignoresStatedVersion || recovery.IsVersionKnown(stated.convert(), m.convert(), a.getExtent(m.ancestry).History)) {
			issuers |= 1 << index
		}
	}
	return issuers
}

// beginTerm is startup.advanceDiscovery, after which each subset of the named relays stores the term.
// The calendar may add to the generation.
func (a start) beginTerm(s *state) {
	m := &a.disk.membership
	a.stated = a.findValidStatements(s)
	action := recovery.Decide(a.collectEvidence(s))
	if action.Step == recovery.StepTrustKeys {
		a.disk.hasRebooted = false
		action = recovery.Decide(a.collectEvidence(s))
	}
	if action.Step != recovery.StepBeginTerm {
		return
	}
	if s.budget.starts == 0 && a.disk.log.cutAt(int(a.getExtent(a.disk.log).FindUsableEnd(action.Ancestry))).hasPrefix(s.committed) {
		return // the last start cannot violate the invariant, whoever else answers
	}
	generation := max(a.highestTerm, a.disk.log.getLastTerm()) / runsPerGeneration
	a.isFencing = true
	for _, increase := range [...]term{2, 1} {
		m.version = version{(generation+increase)*runsPerGeneration + term(s.budget.starts), 0}
		for a.fenced = range peerSet(1 << a.peerCount) {
			if a.fenced&^(m.named|m.departed) == 0 {
				a.fenceRelays(*s)
			}
		}
		if s.budget.starts == 0 {
			return // no later term is compared with this one
		}
	}
}

// fenceRelays gives the term to the relays in a.fenced. The owner then stops, or begins its run if it may.
func (a start) fenceRelays(s state) {
	s.disk = a.disk
	for index := range a.peerCount {
		if p := &s.peers[index]; a.fenced.has(index) && p.stored.term > a.disk.membership.term {
			a.endRun(s, index)
			return
		} else if a.fenced.has(index) {
			p.stored = a.disk.membership
		}
	}
	a.stopOwner(s, "stop before the run begins")
	if a.restoreLog(&s) {
		a.beginRunning(s)
	}
}

// restoreLog is startup.advanceFencing. It reports whether the start may append its marker.
func (a *start) restoreLog(s *state) bool {
	for {
		e := a.collectEvidence(s)
		switch action := recovery.Decide(e); action.Step {
		case recovery.StepRecordOutdatedData:
			a.disk.isLogOutdated = true
		case recovery.StepFetch:
			a.disk.log = s.peers[e.Relays[action.Fetch.Source].ID[0]].log.cutAt(int(action.Fetch.End))
		default:
			return action.Step == recovery.StepAppendMarker
		}
	}
}

// beginRunning is startup.beginRunning.
func (a *start) beginRunning(s state) {
	m, recovered := a.disk.membership, a.disk.log.appendRecord(a.disk.membership.term)
	m.number, m.ancestry = m.number+1, recovered
	if new(a.disk.describeDirectories()).NeedsWriteQuorum() {
		m.quorumTerm = m.term
	}
	for index := range a.peerCount {
		if (a.fenced & m.named).has(index) {
			a.admitSecret(&m, index, s.peers[index].secret)
		}
	}
	s.disk, s.process = disk{membership: m, log: recovered}, process{isRunning: true}
	a.visit(&s, "start and begin a run", noPeer)
}

func (v version) convert() protocol.Version {
	return protocol.Version{Term: protocol.Term(v.term), Number: uint64(v.number)}
}
