package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Raft assumes that a disk keeps every vote and acknowledgement. A member cannot tell whether its disk has been
// restored from an image, so after a boot it acts as if it had voted and acknowledged as much as is possible:
//
//  1. It takes no part until every other voter has reported its term and last entry. A majority is not enough,
//     because a candidate or leader that still counts on this member may be the only one that knows its term.
//  2. "Every voter" refers to the newest committed configuration that any report names, and to any later one in a
//     reporter's log. A report counts only if its sender has stored that configuration, and so ignores removed members.
//  3. A member that votes in none of these needs only a quorum's reports, which would show its promotion.
//     So a learner can join while the voter that it replaces is dead.
//  4. It adopts the highest reported term, and casts no vote in it.
//  5. It supports no candidate, itself included, whose log is behind the floor: the most advanced one among
//     the newest configuration's voters. A learner's log does not count, because it can never be elected.
//  6. A sole voter never rejoins by itself, because its disk may be an image from before the group grew.
//     For the same reason, no member campaigns in a configuration that it knows to be superseded.
//
// Package model has a counterexample for the omission of each part.
type rejoin struct {
	query   uint64               // identifies the present round of reports
	answers map[MemberID]*report // of that round
	// floor is zero once the log has reached it. It may be an uncommitted entry that later disappears from every
	// log, so rounds continue until then, and each may lower it.
	floor entryID
	// markableFrom is the file's end when the floor was reached, or 0 until then.
	markableFrom store.Position
	mark         Mark // the last one that was stored
}

// isDiskMarked reports whether the file provably holds everything that the last process made durable after a complete rejoin.
func (m *Member) isDiskMarked() bool {
	if m.config.Marks == nil {
		return false
	}
	mark, s := m.config.Marks.LoadMark(), m.storage
	return mark.Timeline != 0 && mark.Timeline == s.timeline && mark.Synced <= s.file.Synced()
}

// updateMark precedes every frame that depends on the file.
func (m *Member) updateMark() {
	m.checkRestoreCompleted()
	r, mark := &m.rejoin, Mark{m.storage.timeline, m.storage.file.Synced()}
	if m.config.Marks != nil && r.markableFrom != 0 && mark.Synced >= r.markableFrom && mark != r.mark {
		r.mark = mark
		m.config.Marks.StoreMark(mark)
	}
}

// Rejoin makes the member act as after a boot, because its machine may have been restored with its memory.
func (m *Member) Rejoin() {
	if m.state != StateRemoved && m.state != StateStopped {
		m.closeLeadingLog()
		m.beginRejoin()
	}
}

func (m *Member) beginRejoin() {
	m.leaveRaft(StateRejoining)
	m.rejoin = rejoin{}
	if m.config.Marks != nil {
		m.config.Marks.StoreMark(Mark{})
	}
	m.storage.timeline = m.config.Random.Uint64() | 1
	m.storage.saveCheckpoint()
	m.startRound()
	m.tickAt = 0
}

func (m *Member) leaveRaft(next State) {
	m.node = nil
	m.held.Clear()
	m.setState(next)
}

func (m *Member) startRound() {
	m.rejoin.query, m.rejoin.answers = m.drawQuery(), map[MemberID]*report{}
}

func (m *Member) hasReachedFloor() bool { return m.rejoin.floor == entryID{} }

// checkFloor completes the rejoin once the log has reached the floor.
func (m *Member) checkFloor() {
	if r := &m.rejoin; r.markableFrom == 0 && !m.storage.getLastID().isBehind(r.floor) {
		r.floor, r.markableFrom = entryID{}, m.storage.file.End()
	}
}

// sendQueries asks for reports. A member without a leader does so too: that is how it learns of its removal or of
// a forced recovery, and whom it can reach.
func (m *Member) sendQueries(now clock.Instant) {
	if m.state == StateRemoved || m.GetLeader(now) != 0 && m.hasReachedFloor() {
		return
	}
	// An empty disk knows no member, and an old one may know only removed ones. So ask everyone who has made contact.
	contacts := mergeIDs(m.storage.newest.ListMembers(), m.listRequiredVoters())
	for _, p := range m.peers {
		if isRecent(now, p.heardAt, m.scaleTimeout(leaderTimeout)) {
			contacts = mergeIDs(contacts, []MemberID{p.id})
		}
	}
	for _, id := range subtractIDs(contacts, []MemberID{m.config.ID}) {
		m.sendReport(id, m.rejoin.query, 0)
	}
}

func (m *Member) getPendingVoters() []MemberID {
	if last := m.storage.getLastConfiguration(); last.isNewerThan(&m.storage.newest) {
		return last.listVoters()
	}
	return nil
}

func (m *Member) sendReport(to MemberID, query, answer uint64) {
	// While the disk is stalled, one held report for each peer and purpose is enough.
	if m.held.Index(func(held heldFrame) bool {
		return held.to == to && held.report != nil && held.report.query == query && held.report.answer == answer
	}) >= 0 {
		return
	}
	s := m.storage
	m.holdFrame(to, frame{report: &report{
		query: query, answer: answer, term: s.term, last: s.getLastID(), newest: s.newest,
		pendingVoters: m.getPendingVoters(), isRejoining: m.state == StateRejoining,
	}})
}

// handleReport runs after the report's configuration has been adopted. A rejoining member answers too, so that a group
// resumes after all of its machines have lost power.
func (m *Member) handleReport(now clock.Instant, sender *peer, received *report) {
	sender.report = received
	if received.query != 0 {
		if received.query&restoredBit == 0 {
			sender.restoredAt = now
		}
		m.sendReport(sender.id, 0, m.getAnswer(received.query))
	}
	if (received.answer == m.rejoin.query || received.answer == m.rejoin.query|restoredBit) && !m.storage.newest.isNewerThan(&received.newest) {
		m.rejoin.answers[sender.id] = received
		m.completeRound(now)
	}
}

// adoptConfiguration stores a committed configuration if it is the newest, and reports whether it is.
func (m *Member) adoptConfiguration(committed *Configuration) bool {
	s := m.storage
	if !committed.isNewerThan(&s.newest) || m.state == StateRemoved {
		return false
	}
	isOtherEra := committed.getEra() != s.newest.getEra()
	s.newest = *committed
	m.peers = slices.DeleteFunc(m.peers, func(p *peer) bool { return committed.IsRemoved(p.id) })
	m.config.Logger.Info("the group's configuration has changed",
		"voters", committed.Voters, "outgoing", committed.OutgoingVoters, "learners", committed.listLearners())
	switch {
	case committed.IsRemoved(m.config.ID):
		s.saveCheckpoint()
		m.closeLog(ErrRemoved)
		m.leaveRaft(StateRemoved)
	case isOtherEra: // even its committed entries may be absent from that era
		m.replaceEntries(snapshot{})
		m.beginRejoin()
	default:
		s.saveCheckpoint()
		m.startRound()
	}
	return true
}

// listRequiredVoters returns every member that may be a voter, as far as the present round has shown. A pending configuration
// that names a removed member is a deposed leader's, and can never be committed. That member would not answer.
func (m *Member) listRequiredVoters() []MemberID {
	voters := mergeIDs(m.storage.newest.listVoters(), m.getPendingVoters())
	for _, answer := range m.rejoin.answers {
		voters = mergeIDs(voters, answer.pendingVoters)
	}
	return slices.DeleteFunc(voters, m.storage.newest.IsRemoved)
}

func (m *Member) isSoleVoter() bool {
	return slices.Equal(m.storage.newest.listVoters(), []MemberID{m.config.ID})
}

// listMissingReporters returns the voters whose reports the present round still needs.
func (m *Member) listMissingReporters() []MemberID {
	hasAnswered := func(id MemberID) bool { return id == m.config.ID || m.rejoin.answers[id] != nil }
	voters := m.listRequiredVoters()
	if !slices.Contains(voters, m.config.ID) && m.storage.newest.isQuorum(hasAnswered) {
		return nil
	}
	return slices.DeleteFunc(voters, hasAnswered)
}

func (m *Member) completeRound(now clock.Instant) {
	r, s := &m.rejoin, m.storage
	if m.state != StateRejoining && m.hasReachedFloor() || !s.newest.isMember(m.config.ID) || m.isSoleVoter() || len(m.listMissingReporters()) > 0 {
		return
	}
	if m.isRoundRestored() {
		m.startRound()
		return
	}
	var term uint64
	var floor entryID
	for id, answer := range r.answers {
		if term = max(term, answer.term); s.newest.IsVoter(id) && floor.isBehind(answer.last) {
			floor = answer.last
		}
	}
	m.startRound()
	if m.state != StateRejoining {
		if floor.isBehind(r.floor) {
			r.floor = floor
			m.checkFloor()
		}
		return
	}
	if term >= s.term {
		s.term, s.vote = term, m.config.ID // a vote for itself, which it never counts, denies the term to others
		s.saveCheckpoint()
	}
	r.floor = floor
	m.becomeFollower(now)
}

// A leader never forgets what a follower has acknowledged. It would not send those entries again after a rollback,
// and its heartbeats would have the follower commit whatever is at their indexes. So a heartbeat names the term of the
// entry at its commit index, and a follower that lacks that entry ends the leader's term. That leader campaigns at once, and keeps its Log.

func (m *Member) addCommitTerm(heartbeat *raftpb.Message) {
	term, err := m.storage.Term(heartbeat.GetCommit())
	if heartbeat.LogTerm = &term; err != nil {
		heartbeat.Commit = nil // trimmed; the follower will get a snapshot
	}
}

// endTermIfEntriesAreLost reports whether it has raised the term above heartbeat's. The node's response then deposes the leader.
func (m *Member) endTermIfEntriesAreLost(heartbeat *raftpb.Message) bool {
	s := m.storage
	if heartbeat.GetCommit() <= s.commit || s.hasEntry(entryID{heartbeat.GetLogTerm(), heartbeat.GetCommit()}) {
		return false
	}
	m.config.Logger.Warn("the disk has lost entries that this member acknowledged", "index", heartbeat.GetCommit(), "last_index", s.getLastIndex())
	s.term, s.vote, m.election.leader = heartbeat.GetTerm()+1, 0, 0
	s.saveCheckpoint()
	m.openNode()
	return m.node != nil
}
