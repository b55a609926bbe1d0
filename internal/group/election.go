package group

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// election holds the timers that start and end a leadership. They affect only liveness.
type election struct {
	leader        MemberID      // the last one that was heard, which may be this member; 0 if none was
	leaderHeardAt clock.Instant // or when the member was opened
	campaignAt    clock.Instant
	preferred     MemberID // see PreferSuccessor
}

// GetLeader returns the leader, or 0 if none has been heard within leaderTimeout.
func (m *Member) GetLeader(now clock.Instant) MemberID {
	switch e := &m.election; {
	case m.state.isLeading():
		return m.config.ID
	case m.state == StateFollower && e.leader != m.config.ID && isRecent(now, e.leaderHeardAt, m.scaleTimeout(leaderTimeout)):
		return e.leader
	}
	return 0
}

// becomeFollower starts to take part in Raft.
func (m *Member) becomeFollower(now clock.Instant) {
	m.openNode()
	m.checkFloor()
	m.postponeCampaign(now)
	if len(m.active.listVoters()) == 1 {
		m.election.campaignAt = now
	}
}

func (m *Member) followLeader(now clock.Instant, leader MemberID) {
	m.closeLeadingLog() // before any entry of that leader is stored
	m.election.leader, m.election.leaderHeardAt = leader, now
	m.postponeCampaign(now)
}

func (m *Member) postponeCampaign(now clock.Instant) {
	m.election.campaignAt = now.Add(m.getCampaignDelay(now))
}

// SuspectLeader waives Config.ScaleTimeout for the present leader, because its process is known to have ended.
func (m *Member) SuspectLeader(now clock.Instant) {
	if e := &m.election; m.state == StateFollower && m.GetLeader(now) != 0 && !isRecent(now, e.leaderHeardAt, leaderTimeout) {
		m.getPeer(e.leader).heardAt = 0
		m.expireLeader(now, campaignStagger) // the other voters learn of it a little later
	}
}

// expireLeader acts as if the leader's timeout had just passed. The member campaigns delay after its slot.
func (m *Member) expireLeader(now clock.Instant, delay time.Duration) {
	e := &m.election
	e.leaderHeardAt = now.Add(-m.scaleTimeout(leaderTimeout))
	e.campaignAt = min(e.campaignAt, e.leaderHeardAt.Add(m.getCampaignDelay(now)+delay))
}

// isFromResigningLeader reports whether request shows that the leader has stepped down, and would only pass a further term on to a member like this one.
func (m *Member) isFromResigningLeader(now clock.Instant, sender *peer, request *raftpb.Message) bool {
	return request.GetType() == raftpb.MsgPreVote && request.GetTerm() > m.storage.term && sender.id == m.GetLeader(now) && !sender.canLead && m.canLead(now)
}

// PreferSuccessor names the voter that campaigns first if the leader fails, or 0. Voters that disagree may split a vote, which costs one more campaign.
func (m *Member) PreferSuccessor(id MemberID) { m.election.preferred = id }

// getCampaignDelay gives each voter other than the last leader its own slot: the preferred one first, and then by ID.
// One that avoids leading comes after all others.
func (m *Member) getCampaignDelay(now clock.Instant) time.Duration {
	slot, e, self, avoidsLeading := 0, &m.election, m.config.ID, m.avoidsLeading(now)
	for _, id := range m.active.listVoters() {
		if id != e.leader && self != e.preferred && (id < self || id == e.preferred) {
			slot++
		}
		if id != e.leader && avoidsLeading {
			slot++
		}
	}
	return m.scaleTimeout(leaderTimeout + time.Duration(slot)*campaignStagger)
}

func (m *Member) drawCampaignJitter() time.Duration {
	return time.Duration(m.config.Random.Uint64() % uint64(campaignStagger))
}

// drawElectionTimeout returns how long a vote waits for its leader. The jitter ends a split vote. The other voters' disks may need
// any time, so it doubles with each further term that has begun since the last commit.
func (m *Member) drawElectionTimeout(now clock.Instant) time.Duration {
	committedTerm, _ := m.storage.Term(m.storage.commit)
	doublingCount := min(max(m.storage.term, committedTerm+1)-committedTerm-1, maxElectionDoublingCount)
	return (m.getCampaignDelay(now) + m.scaleTimeout(m.drawCampaignJitter())) << doublingCount
}

// canCampaign excludes a member that is still replaying older configurations. Their quorums, such as a sole voter's,
// may be ones that no rejoining member asks.
func (m *Member) canCampaign() bool {
	return m.node != nil && m.active.IsVoter(m.config.ID) && !m.storage.newest.isNewerThan(&m.active) && m.hasReachedFloor()
}

func (m *Member) campaignIfDue(now clock.Instant) {
	if m.state != StateFollower && m.state != StateCandidate || now < m.election.campaignAt {
		return
	}
	if m.GetLeader(now) != 0 { // the timeout has grown since the leader was heard
		m.election.campaignAt = m.election.leaderHeardAt.Add(m.getCampaignDelay(now))
		return
	}
	m.election.campaignAt = now.Add(m.scaleTimeout(campaignStagger + m.drawCampaignJitter()))
	if m.held.Len() > 0 { // a vote may be among them
		return
	}
	// The leader may have committed a configuration and died. Its outgoing voters may be gone, so use what a report has shown.
	if s := m.storage; s.newest.Index > s.commit && s.hasEntry(entryID{s.newest.Term, s.newest.Index}) {
		s.commit = s.newest.Index
		s.saveCheckpoint()
		m.openNode()
		m.updateLog()
	}
	if m.canCampaign() {
		_ = m.node.Campaign() // it never fails
	}
}

// canSupportCandidate filters vote requests. Ignoring pre-votes while the leader is heard keeps a member that
// is cut off from that leader from deposing it. The first candidate's timeout may end one heartbeat before this member's.
func (m *Member) canSupportCandidate(now clock.Instant, candidate MemberID, request *raftpb.Message) bool {
	if (entryID{request.GetLogTerm(), request.GetIndex()}).isBehind(m.rejoin.floor) {
		return false
	}
	leader := m.GetLeader(now)
	return request.GetType() == raftpb.MsgVote || leader == 0 || leader == candidate ||
		leader != m.config.ID && !isRecent(now, m.election.leaderHeardAt, m.scaleTimeout(leaderTimeout-heartbeatInterval))
}

func (m *Member) changeRole(now clock.Instant, role raft.StateType) {
	switch {
	case role == raft.StateLeader && !m.state.isLeading():
		m.setState(StateElected)
		m.quorumSpaceBytes = m.getDiskSpace()
		m.ensureClock(now)
		m.barriers.started = m.barriers.passed // the end of a term discards its ReadIndex
		m.election.leader, m.election.leaderHeardAt = m.config.ID, now
	case role == raft.StateFollower:
		if m.state == StateTransferring {
			m.postponeCampaign(now) // the successor's election is in progress
		} else if m.state.isLeading() && m.election.leader == m.config.ID {
			// No successor is known. A voter that has lost entries may have ended the term, and then this log is the best.
			m.election.campaignAt = now
		}
		m.setState(StateFollower)
	case role != raft.StateLeader:
		m.setState(StateCandidate)
	}
}

// isResponsive reports whether a leader has had a response from id within leaderTimeout.
func (m *Member) isResponsive(now clock.Instant, id MemberID) bool {
	return id == m.config.ID || isRecent(now, m.getPeer(id).respondedAt, m.scaleTimeout(leaderTimeout))
}

// tickLeader does a leader's periodic work. One that hears no majority steps down, and so does one that has found no successor before maxHeldFrames.
func (m *Member) tickLeader(now clock.Instant) {
	if !m.state.isLeading() {
		return
	}
	if !m.active.isQuorum(func(id MemberID) bool { return m.isResponsive(now, id) }) || m.held.Len() >= maxHeldFrames {
		m.stepDown(now)
		return
	}
	m.election.leaderHeardAt = now
	m.node.Tick()
	for _, follower := range m.peers {
		m.probeForLoss(now, follower)
		if index := m.getMatchIndex(follower.id); index != follower.matchIndex || index >= m.storage.commit {
			follower.matchIndex, follower.storedAt = index, now
		}
	}
	m.barriers.started = m.barriers.passed // a change of the voters can leave a ReadIndex unanswered
	m.processOutput(now)
	m.measureQuorumSpace(now)
	m.tickTransfer(now)
	m.reconcileVoters(now)
}

func (m *Member) stepDown(now clock.Instant) {
	m.openNode()
	m.election.campaignAt = now
}

// listOtherVoters returns the voters of the active configuration without this member.
func (m *Member) listOtherVoters() []MemberID {
	return slices.DeleteFunc(m.active.listVoters(), func(id MemberID) bool { return id == m.config.ID })
}
