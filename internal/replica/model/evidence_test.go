package model

import (
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
	"mosaiccommons.example/hypermesh/internal/store"
)

// evidenceBuffers keeps the search from allocating. A position is the index of a record.
type evidenceBuffers struct {
	extents map[log]*protocol.Extent
	relays  []recovery.Relay
	reports [maxPeerCount]protocol.Report
}

// getExtent returns the immutable description of records.
func (b *evidenceBuffers) getExtent(records log) *protocol.Extent {
	if cached := b.extents[records]; cached != nil {
		return cached
	}
	described := &protocol.Extent{End: store.Position(records.getLength())}
	for index, recordTerm := range records[:records.getLength()] {
		if protocol.Term(recordTerm) != described.History.GetLastTerm() {
			described.History = append(described.History, protocol.Span{Term: protocol.Term(recordTerm), Start: store.Position(index)})
		}
	}
	b.extents[records] = described
	return described
}

func (d *disk) describeDirectories() recovery.Directories {
	described := recovery.Directories{ClosedTerm: protocol.Term(d.closedTerm)}
	if d.areKeysStale {
		described.Keys = recovery.KeysStale
	} else if d.hasRebooted {
		described.Keys = recovery.KeysUnverified
	}
	if d.isLogOutdated {
		described.DataProblem = recovery.ProblemOutdated
	}
	return described
}

// collectEvidence is startup.collectEvidence. The first byte of a relay's ID is its index. The result is valid until the next call.
func (a *start) collectEvidence(s *state) recovery.Evidence {
	m, local := &a.disk.membership, a.getExtent(a.disk.log)
	e := recovery.Evidence{
		Directories: a.disk.describeDirectories(), ReadQuorum: a.readQuorum, Version: m.convert(), Ancestry: a.getExtent(m.ancestry).History,
		AbsenceTolerance: int(m.absenceTolerance), Relays: a.relays[:0], Local: *local, LocalHistory: local.History, HasHadPeer: true,
	}
	if a.isFencing {
		e.Term = e.Version.Term
	}
	for index := range a.peerCount {
		if (m.named | m.departed).has(index) {
			e.Relays = append(e.Relays, a.describeRelay(s, index))
		}
	}
	if a.mutation != noMutation {
		a.falsifyEvidence(&e)
	}
	a.relays = e.Relays
	return e
}

func (a *start) describeRelay(s *state, index int) recovery.Relay {
	m, p := &a.disk.membership, &s.peers[index]
	r := recovery.Relay{IsEstablished: m.established.has(index)}
	r.ID[0] = byte(index)
	switch {
	case int(m.primary) == index:
		r.Role = recovery.RolePrimary
	case m.members.has(index):
		r.Role = recovery.RoleReplica
	case m.named.has(index):
		r.Role = recovery.RoleWitness
	}
	if a.stated.has(index) {
		r.Stated = a.getExtent(a.getStatement(s, index).log)
	}
	if !(a.answered | a.fenced).has(index) {
		return r
	}
	r.StoredTerm, r.IsReliable, r.HasAnswered = protocol.Term(p.stored.term), p.stored.term != 0, r.Role < recovery.RoleReplica
	if r.Role >= recovery.RoleReplica {
		r.Report = &a.reports[index]
		if *r.Report = (protocol.Report{Extent: *a.getExtent(p.log)}); p.log != (log{}) {
			r.Report.State = protocol.CopyComplete
		} else if r.IsReliable {
			r.Report.State = protocol.CopyRetired
		}
	}
	return r
}

// falsifyEvidence weakens a rule of recovery.Decide, by hiding what it depends on.
func (a *start) falsifyEvidence(e *recovery.Evidence) {
	for index := range e.Relays {
		switch r := &e.Relays[index]; {
		case a.mutation == ignoresStatedLog && r.Stated != nil:
			r.Stated = a.getExtent(log{})
		case a.mutation == ignoresLateStatement && a.isFencing && r.Report != nil:
			r.Stated = nil
		case a.mutation == ignoresForeignTerms && !a.isFencing && r.StoredTerm != 0:
			r.StoredTerm = e.Version.Term
		case a.mutation == skipsWriteQuorum && a.isFencing && r.StoredTerm != e.Term:
			r.StoredTerm, r.Report = e.Term, nil
		case a.mutation == toleratesPrimary && r.Role == recovery.RolePrimary && r.Report == nil:
			r.Report, r.IsReliable = &protocol.Report{State: protocol.CopyRetired}, true
		}
	}
	switch {
	case a.mutation == toleratesOneMore:
		e.AbsenceTolerance++
	case a.mutation == prefersHigherLocalLog && e.LocalHistory.GetLastTerm() > e.Ancestry.GetLastTerm():
		e.Ancestry = e.LocalHistory
	case (a.mutation == skipsReadQuorum || a.mutation == toleratesWithoutVotes) && e.ClosedTerm == 0:
		for range a.readQuorum { // relays that have a vote, and no other effect
			e.Relays = append(e.Relays, recovery.Relay{Role: recovery.RoleDeparted, IsEstablished: true, IsReliable: true, StoredTerm: e.Term})
		}
	}
}
