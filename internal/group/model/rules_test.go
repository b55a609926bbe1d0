package model

import "slices"

// mutation removes or weakens one rule.
type mutation uint8

const (
	noMutation              mutation = iota
	skipsRejoin                      // plain Raft
	skipsOneReport                   // a rejoining voter hears all other voters but one
	ignoresTerm                      // it keeps the term and the vote of its disk
	ignoresFloor                     // it supports logs that are behind a report
	ignoresNewest                    // it asks the voters of the configuration on its own disk
	ignoresPending                   // it does not ask the voters of uncommitted configurations
	reporterKeepsOld                 // a reporter does not adopt the asker's newest configuration
	learnerSkipsRejoin               // a member whose disk says that it is no voter asks nobody
	soleVoterRejoins                 // a member whose disk says that it is the only voter asks nobody
	campaignsInOld                   // a member campaigns in a configuration that it knows to be superseded
	hearsRemoved                     // requests from removed members are handled
	skipsJointQuorum                 // a joint configuration needs only the incoming majority
	forgetsImpliedCommit             // a follower stores a configuration entry without the commit index that came with it
	skipsReadIndex                   // a leader reads without a round of heartbeats
	trustsHeartbeat                  // a follower takes a heartbeat's commit index without comparing the entry's term
	trimsBeforeCommit                // a record is trimmed once its copy is appended
	snapshotIsComplete               // a snapshot does not say up to which index its live records were copied
	snapshotOmitsMembership          // a snapshot leaves the follower's configuration as it is
)

// scenario is the bounds of one search. Member 0 starts as the leader of term 1.
type scenario struct {
	memberCount    int
	configurations []configuration // in the order in which leaders propose them
	faulty         int             // the member whose disk is rolled back
	candidates     memberSet       // the members that may campaign
	maxTerm        uint8
	maxDataEntries uint8

	keepsDisks    bool // no disk is rolled back
	delaysRequest bool // one request of the faulty member can arrive after its rollback
	repeatsRounds bool // later rounds of reports can lower the floor
	checksCommits bool // followers track the exact commit index, and leaders send heartbeats and serve reads
	trims         bool // the first entry is a live record, which compaction copies; needs checksCommits

	mutation mutation
}

// step names a transition in a counterexample.
type step struct {
	format string
	first  int8
	second int8
}

type emitter func(next state, format string, first, second int)

func (c *scenario) getInitialState() (s state) {
	for index := range c.memberCount {
		m := &s.members[index]
		m.term, m.hasVoted = 1, true
		if c.trims {
			m.log[0], m.commit, s.members[0].match[index] = newEntry(1, dataEntry), 1, 1
		}
	}
	s.members[0].role, s.electedTerms, s.committed = leader, 1<<1, s.members[0].log
	return s
}

func (c *scenario) isQuorum(m *member, set memberSet) bool {
	active := c.configurations[m.applied]
	if c.mutation == skipsJointQuorum {
		active.outgoing = 0
	}
	return active.isQuorum(set)
}

// isRemoved reports whether member index was a voter before configuration number, and is none in it.
func (c *scenario) isRemoved(index int, number uint8) bool {
	var former memberSet
	for _, earlier := range c.configurations[:number] {
		former |= earlier.getAllVoters()
	}
	return (former &^ c.configurations[number].getAllVoters()).contains(index)
}

func (c *scenario) isActive(s *state, index int) bool {
	return s.members[index].role != rejoining && !c.isRemoved(index, s.members[index].newest)
}

func (c *scenario) canHandleRequest(s *state, from, to int, term uint8) bool {
	return from != to && c.isActive(s, to) && term >= s.members[to].term &&
		(c.mutation == hearsRemoved || !c.isRemoved(from, s.members[to].newest))
}

// emitSuccessors emits every step but the rollbacks.
func (c *scenario) emitSuccessors(s *state, emit emitter) {
	for index := range c.memberCount {
		if !c.isActive(s, index) {
			continue
		}
		c.emitCampaign(s, index, emit)
		c.emitLearnedCommit(s, index, emit)
		c.emitTrim(s, index, emit)
		switch m := &s.members[index]; m.role {
		case candidate:
			c.emitRequests(s, index, request{candidate, m.term, m.log, 0}, emit)
			c.emitVictory(s, index, emit)
		case leader:
			c.emitRequests(s, index, request{leader, m.term, m.log, m.commit}, emit)
			c.emitProposals(s, index, emit)
			c.emitCommits(s, index, emit)
			if c.checksCommits {
				c.emitHeartbeats(s, index, emit)
			}
			if c.trims {
				c.emitSnapshots(s, index, emit)
			}
		}
	}
	if s.delayed.role != follower {
		next := *s
		next.delayed = request{}
		c.emitRequests(&next, c.faulty, s.delayed, emit)
	}
	c.emitReports(s, emit)
}

// Elections.

func (c *scenario) isBelowFloor(s *state, index int, log entryLog) bool {
	return index == c.faulty && log.getRank() < s.floor
}

func (c *scenario) emitCampaign(s *state, index int, emit emitter) {
	m := &s.members[index]
	if m.role == leader || m.term == c.maxTerm || c.isBelowFloor(s, index, m.log) || m.applied < m.newest && c.mutation != campaignsInOld ||
		!(c.candidates & c.configurations[m.applied].getAllVoters()).contains(index) {
		return
	}
	next := *s
	m = &next.members[index]
	m.becomeFollower(m.term + 1)
	m.role, m.hasVoted, m.responses = candidate, true, newSet(index)
	emit(next, "%d campaigns in term %d", index, int(m.term))
}

func (c *scenario) emitRequests(s *state, from int, sent request, emit emitter) {
	for to := range c.memberCount {
		if !c.canHandleRequest(s, from, to, sent.term) {
			continue
		}
		if sent.role == candidate {
			c.emitVote(s, from, to, sent, emit)
			continue
		}
		// An append starts after the trim point, so the follower must have the trimmed entries.
		trimmed := s.members[from].trimmed
		for length := max(trimmed, 1); length <= sent.log.getLength() && s.members[to].log.hasPrefix(sent.log.getPrefix(trimmed)); length++ {
			c.emitAppend(s, from, to, request{leader, sent.term, sent.log.getPrefix(length), min(sent.commit, length)}, emit)
		}
	}
}

func (c *scenario) emitVote(s *state, from, to int, sent request, emit emitter) {
	next := *s
	voter, requester := &next.members[to], &next.members[from]
	if sent.term > voter.term {
		voter.becomeFollower(sent.term)
	}
	if voter.hasVoted || sent.log.getRank() < voter.log.getRank() || c.isBelowFloor(s, to, sent.log) {
		emit(next, "%d refuses its vote to %d", to, from)
		return
	}
	voter.hasVoted = true
	if requester.role == candidate && requester.term == sent.term {
		requester.responses |= newSet(to)
	}
	emit(next, "%d votes for %d", to, from)
}

func (c *scenario) emitVictory(s *state, index int, emit emitter) {
	if !c.isQuorum(&s.members[index], s.members[index].responses) {
		return
	}
	next := *s
	m := &next.members[index]
	switch {
	case s.electedTerms&(1<<m.term) != 0:
		next.violation = twoLeaders
	case m.term > s.committedTerm && !m.log.hasPrefix(s.committed):
		next.violation = lostEntry
	}
	m.role, m.responses = leader, 0
	next.electedTerms |= 1 << m.term
	emit(next, "%d leads term %d", index, int(m.term))
}

// Replication.

func (c *scenario) emitProposals(s *state, index int, emit emitter) {
	m := &s.members[index]
	propose := func(kind entryKind, format string) {
		if length := m.log.getLength(); length < maxEntries {
			next := *s
			next.members[index].log[length] = newEntry(m.term, kind)
			emit(next, format, index, int(length+1))
		}
	}
	if m.log.countEntries(dataEntry) < c.maxDataEntries {
		propose(dataEntry, "%d appends data at index %d")
	}
	if number := m.log.countEntries(configurationEntry); number == m.applied && int(number)+1 < len(c.configurations) {
		propose(configurationEntry, "%d appends the next configuration at index %d")
	}
	if c.trims && m.log.countEntries(copyEntry) == 0 {
		propose(copyEntry, "%d copies the live record to index %d")
	}
}

func (c *scenario) emitAppend(s *state, from, to int, sent request, emit emitter) {
	next := *s
	receiver, sender := &next.members[to], &next.members[from]
	receiver.becomeFollower(sent.term)
	if !receiver.log.hasPrefix(sent.log) {
		receiver.log = sent.log
	}
	if c.mutation != forgetsImpliedCommit {
		c.raiseCommit(receiver, sent.commit)
	}
	if sender.role == leader && sender.term == sent.term {
		sender.match[to] = max(sender.match[to], sent.log.getLength())
	}
	emit(next, "%d acknowledges entries up to index %d", to, int(sent.log.getLength()))
}

func (c *scenario) raiseCommit(m *member, commit uint8) {
	number := m.log.getPrefix(commit).countEntries(configurationEntry)
	if !c.checksCommits { // only its effect on the configuration matters
		commit = m.log.findEntryEnd(configurationEntry, number)
	}
	if commit > m.commit {
		m.commit, m.applied, m.newest = commit, number, max(m.newest, number)
	}
}

func (c *scenario) emitCommits(s *state, index int, emit emitter) {
	m := &s.members[index]
	for length := m.commit + 1; length <= m.log.getLength(); length++ {
		holders, prefix := newSet(index), m.log.getPrefix(length)
		for other, match := range m.match {
			if match >= length {
				holders |= newSet(other)
			}
		}
		if prefix.getLastTerm() != m.term || !c.isQuorum(m, holders) {
			continue
		}
		next := *s
		if !s.committed.hasPrefix(prefix) {
			next.committed, next.committedTerm = prefix, m.term
			if !prefix.hasPrefix(s.committed) || c.hasLaterLeaderWithout(s, m.term, prefix) {
				next.violation = lostEntry
			}
		}
		c.raiseCommit(&next.members[index], length)
		emit(next, "%d commits index %d", index, int(length))
	}
}

func (c *scenario) hasLaterLeaderWithout(s *state, term uint8, prefix entryLog) bool {
	for _, m := range s.members[:c.memberCount] {
		if m.role == leader && m.term > term && !m.log.hasPrefix(prefix) {
			return true
		}
	}
	return false
}

// emitLearnedCommit lets a member commit a configuration in its log that a report has shown to be committed.
func (c *scenario) emitLearnedCommit(s *state, index int, emit emitter) {
	m := &s.members[index]
	if m.newest == m.applied {
		return
	}
	if length := s.committed.findEntryEnd(configurationEntry, m.newest); m.log.hasPrefix(s.committed.getPrefix(length)) {
		next := *s
		next.members[index].becomeFollower(m.term)
		c.raiseCommit(&next.members[index], length)
		emit(next, "%d applies the reported configuration %d", index, int(m.newest))
	}
}

// emitHeartbeats covers the commit index in heartbeats, and ReadIndex. Only a leader that lacks a committed
// entry can serve a stale read, so confirmations are recorded only for a barrier that starts in that state.
func (c *scenario) emitHeartbeats(s *state, from int, emit emitter) {
	sender := &s.members[from]
	isStale := !sender.log.hasPrefix(s.committed)
	if isStale && (c.mutation == skipsReadIndex || c.isQuorum(sender, sender.responses|newSet(from))) {
		next := *s
		next.violation = staleRead
		emit(next, "%d serves a read in term %d", from, int(sender.term))
	}
	for to := range c.memberCount {
		if !c.canHandleRequest(s, from, to, sender.term) {
			continue
		}
		next, commit := *s, min(sender.match[to], sender.commit)
		receiver := &next.members[to]
		receiver.becomeFollower(sender.term)
		if isStale {
			next.members[from].responses |= newSet(to)
		}
		switch {
		case receiver.log.hasPrefix(sender.log.getPrefix(commit)):
			c.raiseCommit(receiver, commit)
		case c.mutation == trustsHeartbeat:
			next.violation = wrongCommit
		case sender.term < c.maxTerm: // the receiver has lost acknowledged entries, and ends the term
			receiver.becomeFollower(sender.term + 1)
		}
		emit(next, "%d receives a heartbeat from %d", to, from)
	}
}

// Trimming.

func (c *scenario) emitTrim(s *state, index int, emit emitter) {
	m := &s.members[index]
	if !c.trims {
		return
	}
	usable := m.log.getPrefix(m.commit)
	if c.mutation == trimsBeforeCommit {
		usable = m.log
	}
	if usable.countEntries(copyEntry) == 0 {
		return
	}
	if length := min(m.commit, usable.findEntryEnd(copyEntry, 1)-1); length > m.trimmed {
		next := *s
		next.members[index].trimmed, next.members[index].complete = length, usable.getLength()
		emit(next, "%d trims up to index %d", index, int(length))
	}
}

func (c *scenario) emitSnapshots(s *state, from int, emit emitter) {
	sender := &s.members[from]
	base := sender.log.getPrefix(sender.trimmed)
	for to := range c.memberCount {
		if !c.canHandleRequest(s, from, to, sender.term) || s.members[to].log.hasPrefix(base) {
			continue
		}
		next := *s
		receiver := &next.members[to]
		receiver.becomeFollower(sender.term)
		receiver.log, receiver.trimmed, receiver.complete = base, sender.trimmed, sender.complete
		if c.mutation == snapshotIsComplete {
			receiver.complete = sender.trimmed
		}
		if c.mutation == snapshotOmitsMembership {
			receiver.commit = sender.trimmed
		}
		c.raiseCommit(receiver, sender.trimmed)
		emit(next, "%d installs the snapshot of %d", to, from)
	}
}

// checkLiveRecord requires the record of every leader that has all committed entries, and of every log that
// forced recovery would call complete.
func (c *scenario) checkLiveRecord(s *state) {
	for index := range c.memberCount {
		m := &s.members[index]
		if !m.hasLiveRecord() && (m.log.getLength() >= m.complete || m.role == leader && m.log.hasPrefix(s.committed)) {
			s.violation = lostRecord
		}
	}
}

// Rollback and rejoin.

// reduceForRollback clears what emitRollbacks does not read, so that the search can skip most calls.
func (c *scenario) reduceForRollback(s state) state {
	m := &s.members[c.faulty]
	kept := member{log: m.log, term: m.term}
	if c.delaysRequest {
		kept.role, kept.commit = m.role, m.commit
	}
	*m, s.round, s.floor = kept, queryRound{}, 0
	return s
}

func (c *scenario) emitRollbacks(s *state, emit emitter) {
	current, copyCount := &s.members[c.faulty], 0
	for index, m := range s.members[:c.memberCount] {
		if m.log.hasPrefix(s.committed) && index != c.faulty {
			copyCount++
		}
	}
	if copyCount == 0 && c.configurations[0].voters == newSet(c.faulty) {
		return // a sole voter has committed an entry, and no rule can save the only copy
	}
	for index, source := range s.members[:c.memberCount] {
		for length := range source.log.getLength() + 1 {
			image := member{log: source.log.getPrefix(length), role: rejoining}
			if slices.ContainsFunc(s.members[:index], func(m member) bool { return m.log.hasPrefix(image.log) }) {
				continue // already emitted
			}
			// The record of a configuration entry holds a commit index that covers the previous one.
			c.raiseCommit(&image, image.log.findEntryEnd(configurationEntry, max(image.log.countEntries(configurationEntry), 1)-1))
			for image.term = image.log.getLastTerm(); image.term <= current.term; image.term++ {
				next := *s
				next.members[c.faulty], next.round, next.floor = image, queryRound{}, 0
				emit(next, "the faulty member boots from an image with term %d and %d entries", int(image.term), int(length))
				if c.delaysRequest && (current.role == candidate || current.role == leader) {
					next.delayed = request{current.role, current.term, current.log, current.commit}
					emit(next, "the same with term %d and %d entries, while one of its requests is delayed", int(image.term), int(length))
				}
			}
		}
	}
}

func (c *scenario) emitReports(s *state, emit emitter) {
	if s.members[c.faulty].role != rejoining && (!c.repeatsRounds || s.floor == 0) {
		return
	}
	for index := range c.memberCount {
		if index == c.faulty || s.round.reporters.contains(index) {
			continue
		}
		next := *s
		asker, reporter, round := &next.members[c.faulty], &next.members[index], &next.round
		if c.mutation != reporterKeepsOld {
			reporter.newest = max(reporter.newest, asker.newest) // the query carries the asker's own report
		}
		if reporter.newest > asker.newest && c.mutation != ignoresNewest {
			asker.newest, *round = reporter.newest, queryRound{}
		}
		round.reporters |= newSet(index)
		round.term = max(round.term, reporter.term)
		if c.configurations[asker.newest].getAllVoters().contains(index) {
			round.rank = max(round.rank, reporter.log.getRank())
		}
		round.pending = max(round.pending, reporter.log.countEntries(configurationEntry))
		emit(next, "%d reports to %d", index, c.faulty)
	}
	if c.isRoundComplete(s) {
		c.emitRoundEnd(s, emit)
	}
}

func (c *scenario) isRoundComplete(s *state) bool {
	m := &s.members[c.faulty]
	newest := c.configurations[m.newest]
	voters := newest.getAllVoters()
	if pending := max(s.round.pending, m.log.countEntries(configurationEntry)); pending > m.newest && c.mutation != ignoresPending && c.mutation != ignoresNewest {
		voters |= c.configurations[pending].getAllVoters()
	}
	missingCount := (voters &^ s.round.reporters &^ newSet(c.faulty)).countMembers()
	switch {
	case c.mutation == skipsRejoin:
		return true
	case newest.getAllVoters() == newSet(c.faulty):
		return c.mutation == soleVoterRejoins
	case !voters.contains(c.faulty):
		return c.mutation == learnerSkipsRejoin || newest.isQuorum(s.round.reporters)
	case c.mutation == skipsOneReport:
		return missingCount <= 1
	}
	return missingCount == 0
}

func (c *scenario) emitRoundEnd(s *state, emit emitter) {
	next := *s
	m := &next.members[c.faulty]
	next.round, next.floor = queryRound{}, min(s.floor, s.round.rank)
	if m.role == rejoining {
		m.role = follower
		if s.round.term >= m.term && c.mutation != ignoresTerm {
			m.term, m.hasVoted = s.round.term, true
		}
		if c.mutation != ignoresFloor {
			next.floor = s.round.rank
		}
	}
	emit(next, "%d completes a round of reports in term %d", c.faulty, int(m.term))
}

// normalizeState applies the rules that follow every step.
func (c *scenario) normalizeState(s *state) {
	if m := &s.members[c.faulty]; m.role != rejoining && m.log.getRank() >= s.floor {
		s.floor, s.round = 0, queryRound{}
	}
	for index := range c.memberCount {
		if m := &s.members[index]; m.newest > 0 && m.role != rejoining && c.isRemoved(index, m.newest) {
			m.becomeFollower(m.term)
		}
	}
	if c.trims {
		c.checkLiveRecord(s)
	}
}
