package model

import "slices"

// start is an attempt to begin a run. It is one transition, because only a fence could come between its steps,
// and that has the same effect before or after it.
type start struct {
	*rules
	peers       *[maxPeerCount]peer
	disk        disk
	answered    peerSet // during discovery
	stated      peerSet // the issuers of valid statements
	highestTerm term    // of any answer
}

func (r *rules) startOwner(s state) {
	s.budget.starts--
	start{rules: r, peers: &s.peers, disk: s.disk}.discoverMemberships(&s)
}

// discoverMemberships ends discovery after the answers so far, and after further ones in each order.
func (a start) discoverMemberships(s *state) {
	if a.answered != 0 {
		a.beginTerm(s)
	}
	for index := range a.peerCount {
		if next := a; !a.answered.has(index) {
			next.answered |= 1 << index
			next.learnMembership(&a.peers[index].stored)
			next.discoverMemberships(s)
		}
	}
}

// learnMembership is owner.learnMembership during discovery.
func (a *start) learnMembership(learned *membership) {
	m := &a.disk.membership
	a.highestTerm = max(a.highestTerm, m.term, learned.term)
	a.disk.areKeysStale = a.disk.areKeysStale || m.isBefore(learned.version) || a.isOutranked(m, learned)
	if a.isOutranked(m, learned) {
		*m = *learned
	}
}

// hasReadQuorum is owner.countMissingVotes.
func (a *start) hasReadQuorum() bool {
	voters := a.answered & a.disk.membership.established
	for index := range a.peerCount {
		if a.peers[index].stored.term == 0 {
			voters &^= 1 << index
		}
	}
	return countPeers(voters) >= a.readQuorum
}

func (a *start) getStatement(index int) *statement {
	return &a.peers[index].statements[a.disk.membership.tokens[index]]
}

// findValidStatements is owner.handleStatement.
func (a *start) findValidStatements() (issuers peerSet) {
	m := &a.disk.membership
	for index := range a.peerCount {
		stated := a.getStatement(index).version
		isKnown := !m.isBefore(stated) && (stated.term == m.term || slices.Contains(m.lineage[:], stated.term))
		if stated.term != 0 && (isKnown || a.mutation == ignoresStatedVersion) {
			issuers |= 1 << index
		}
	}
	return issuers
}

// getLineage is owner.getLineage.
func (a *start) getLineage() log {
	lastTerm := a.disk.membership.lineage.getLastTerm()
	if a.disk.log.getLastTerm() > lastTerm && (slices.Contains(a.disk.log[:], lastTerm) || a.mutation == prefersHigherLocalLog) {
		return a.disk.log
	}
	return a.disk.membership.lineage
}

// findLongestLog is owner.findReachableEnd.
func (a *start) findLongestLog(sources peerSet) log {
	lineage := a.getLineage()
	longest := a.disk.log.cutToLineage(lineage)
	for index := range a.peerCount {
		if usable := a.peers[index].log.cutToLineage(lineage); sources.has(index) && usable.getLength() > longest.getLength() {
			longest = usable
		}
	}
	return longest
}

// isExcused is owner.isExcused.
func (a *start) isExcused(index int, sources peerSet) bool {
	if !a.stated.has(index) || !a.hasReadQuorum() && a.mutation != skipsReadQuorum {
		return false
	}
	return a.mutation == ignoresStatedLog ||
		a.findLongestLog(sources).getLength() >= a.getStatement(index).log.cutToLineage(a.getLineage()).getLength()
}

// isBlocked is owner.isBlocked. sources are the members whose answer is final for the phase.
func (a *start) isBlocked(sources peerSet) bool {
	m := &a.disk.membership
	awaited := m.named &^ (a.answered&^m.members | sources)
	if a.disk.isLogMissing && !sources.has(int(m.primary)) {
		return true
	}
	for index := range a.peerCount {
		if a.isExcused(index, sources) {
			awaited &^= 1 << index
		}
	}
	return awaited != 0 && (a.disk.hasRebooted || a.disk.areKeysStale) && !a.toleratesAbsence(awaited, sources)
}

// toleratesAbsence is owner.toleratesAbsentRelays.
func (a *start) toleratesAbsence(awaited, sources peerSet) bool {
	m, absent := &a.disk.membership, awaited
	for index := range a.peerCount {
		if m.named.has(index) && a.peers[index].stored.term == 0 {
			absent |= 1 << index
		}
	}
	if primary := int(m.primary); a.stated.has(primary) && !a.isExcused(primary, sources) {
		absent |= 1 << primary
	}
	limit := int(m.absenceTolerance)
	if a.mutation == toleratesOneMore {
		limit++
	}
	return countPeers(absent) <= limit && (!absent.has(int(m.primary)) || a.mutation == toleratesPrimary) &&
		(a.hasReadQuorum() || a.mutation == toleratesWithoutVotes)
}

// beginTerm is owner.beginTerm, after which each subset of the named relays stores the term.
// The calendar may add to the generation.
func (a start) beginTerm(s *state) {
	m := &a.disk.membership
	if s.budget.starts == 0 && a.findLongestLog(0).hasPrefix(s.committed) {
		return // the last start cannot violate the invariant, whoever else answers
	}
	if !a.disk.areKeysStale && a.disk.closedTerm == m.term && a.hasReadQuorum() {
		a.disk.hasRebooted = false
	}
	a.stated = a.findValidStatements()
	if a.isBlocked(a.answered & m.members) {
		return
	}
	generation := max(a.highestTerm, a.disk.log.getLastTerm()) / runsPerGeneration
	for _, step := range [...]term{2, 1} {
		m.version = version{(generation+step)*runsPerGeneration + term(s.budget.starts), 0}
		for fenced := range peerSet(1 << a.peerCount) {
			if fenced&^(m.named|m.departed) == 0 {
				a.fenceRelays(*s, fenced)
			}
		}
		if s.budget.starts == 0 {
			return // no later term is compared with this one
		}
	}
}

// fenceRelays gives the term to the relays in fenced. The owner then stops, or begins its run if it may.
func (a *start) fenceRelays(s state, fenced peerSet) {
	s.disk = a.disk
	for index := range a.peerCount {
		if p := &s.peers[index]; fenced.has(index) && p.stored.term > a.disk.membership.term {
			a.endRun(s, index)
			return
		} else if fenced.has(index) {
			p.stored = a.disk.membership
		}
	}
	a.stopOwner(s, "stop before the run begins")
	a.beginRunning(s, fenced)
}

// beginRunning is owner.isFencingComplete, compareLogs and beginRunning.
func (a *start) beginRunning(s state, fenced peerSet) {
	m := a.disk.membership
	needsWriteQuorum := a.disk.closedTerm != 0 || a.disk.hasRebooted || a.disk.areKeysStale
	if a.isBlocked(fenced&m.members) || needsWriteQuorum && !a.hasWriteQuorum(&m, fenced) && a.mutation != skipsWriteQuorum {
		return
	}
	recovered := a.findLongestLog(fenced & m.members).appendRecord(m.term)
	m.number, m.lineage = m.number+1, recovered
	if needsWriteQuorum {
		m.quorumTerm = m.term
	}
	for index := range a.peerCount {
		if (fenced & m.named).has(index) {
			a.admitToken(&m, index, s.peers[index].token)
		}
	}
	s.disk, s.process = disk{membership: m, log: recovered}, process{isRunning: true}
	a.visit(&s, "start and begin a run", noPeer)
}
