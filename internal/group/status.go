package group

import (
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Status is a member's view of its group.
type Status struct {
	State  State
	Term   uint64
	Leader MemberID // 0 if none is heard
	// Configuration is the newest committed one that the member knows of.
	Configuration Configuration
	// Start and Committed delimit the committed records on this member.
	Start, Committed store.Position
	IsDiskStalled    bool
	// IsDiskFull is set if this member's disk has no space for new messages.
	IsDiskFull bool
	// IsRestored is set while its disk is known to have lost entries, or may be an old copy.
	IsRestored bool
	// CanLead is set if it would accept the leadership, and keep it.
	CanLead bool

	// Followers and SpareVoters are known only to the leader.
	Followers []FollowerStatus
	// SpareVoters is how many more voters can fail without stopping commits. One that lags, or whose disk is stalled or short of space, does not count.
	SpareVoters int
	// HasLostRedundancy is set if a voter does not count for that.
	HasLostRedundancy bool

	// Outage says why there is no leader. It is nil if there is one.
	Outage *Outage
}

// FollowerStatus is the leader's view of another member.
type FollowerStatus struct {
	ID           MemberID
	IsVoter      bool
	IsResponsive bool
	IsCaughtUp   bool
	CanLead      bool // it would accept a transfer of the leadership now
	// LagBytes is the size of the committed, untrimmed records that it has not acknowledged.
	LagBytes int64
}

// OutageCause classifies why a member has no leader.
type OutageCause uint8

const (
	// CauseElection means that a majority is reachable, so an election should end the outage, unless only this member is cut off from the leader.
	CauseElection OutageCause = iota
	// CauseNoMajority means that too few voters are reachable and have rejoined.
	CauseNoMajority
	// CauseAwaitingReports means that the member has booted, and cannot trust its disk before it hears from more voters.
	CauseAwaitingReports
	// CauseSoleVoter means that the member has booted, and knows no other voter that could vouch for its disk.
	CauseSoleVoter
	// CauseBehindFloor means that the member may have lost acknowledged entries, which only an absent voter has.
	CauseBehindFloor
	// CauseNotAdded means that no group has added the member.
	CauseNotAdded
	// CauseRemoved means that the member has left the group.
	CauseRemoved
	// CauseStopped means that the member is in StateStopped. Member.Err has the reason.
	CauseStopped
	// CauseRestored means that a majority of the voters have empty or restored disks, so that only a forced recovery continues the log.
	CauseRestored
)

// Outage is the cause of a missing leader, as an error for refusals.
type Outage struct {
	Cause OutageCause
	// AwaitedVoters are unreachable or rejoining, and their return would help.
	AwaitedVoters []MemberID
	// IsAssumed is set with CauseElection while the answers that would show a majority may still be on their way.
	IsAssumed bool `json:",omitzero"`
}

func (o *Outage) Error() string {
	switch o.Cause {
	case CauseNoMajority:
		return fmt.Sprintf("the group has no majority: voters %v are unreachable or rejoining", o.AwaitedVoters)
	case CauseAwaitingReports:
		return fmt.Sprintf("this member has rebooted, and must hear from voters %v before it can trust its disk", o.AwaitedVoters)
	case CauseSoleVoter:
		return "this member has rebooted as the only voter, and its disk may predate others: start them, or force a recovery"
	case CauseBehindFloor:
		return fmt.Sprintf("this member may have lost entries that only voters %v have", o.AwaitedVoters)
	case CauseNotAdded:
		return "no group has added this member"
	case CauseRemoved:
		return ErrRemoved.Error()
	case CauseStopped:
		return "this member has stopped"
	case CauseRestored:
		return "most voters have empty or restored disks, so commits may be lost: force a recovery"
	}
	if o.IsAssumed {
		return "this member has just begun to ask the other voters"
	}
	return "a majority is reachable, but no leader is"
}

// GetStatus describes the member and its group.
func (m *Member) GetStatus(now clock.Instant) Status {
	s := m.storage
	status := Status{
		State: m.state, Term: s.term, Leader: m.GetLeader(now), Configuration: s.newest,
		Start: s.snapshot.end, Committed: s.getEndAt(s.commit), IsDiskStalled: m.isDiskStalled(now),
		IsDiskFull: !m.fitsMessages(m.getDiskSpace()), CanLead: m.canLead(now), IsRestored: m.isRestored,
	}
	if status.Leader == 0 {
		status.Outage = m.diagnoseOutage(now)
	}
	if !m.state.isLeading() {
		return status
	}
	isHealthy := func(id MemberID) bool { return m.isResponsive(now, id) && m.isCaughtUp(id) && m.isStoring(now, id) }
	status.SpareVoters = max(0, m.active.countSpareVoters(isHealthy))
	status.HasLostRedundancy = len(slices.DeleteFunc(m.active.listVoters(), isHealthy)) > 0
	successors := m.listSuccessors(now)
	for _, id := range subtractIDs(m.active.ListMembers(), []MemberID{m.config.ID}) {
		status.Followers = append(status.Followers, FollowerStatus{
			ID: id, IsVoter: m.active.IsVoter(id), IsResponsive: m.isResponsive(now, id), IsCaughtUp: m.isCaughtUp(id), CanLead: slices.Contains(successors, id),
			LagBytes: int64(status.Committed - min(s.getEndAt(m.getMatchIndex(id)), status.Committed)),
		})
	}
	return status
}

// isStoring reports whether the disk of a leader's voter takes entries. A follower with a stalled one still answers heartbeats.
func (m *Member) isStoring(now clock.Instant, id MemberID) bool {
	if id == m.config.ID {
		return !m.isDiskStalled(now) && !m.isShortOfSpace(m.getDiskSpace())
	}
	follower := m.getPeer(id)
	return !m.isShortOfSpace(follower.spaceBytes) && (m.getMatchIndex(id) >= m.storage.commit || isRecent(now, follower.storedAt, m.scaleTimeout(diskStallTimeout)))
}

func (m *Member) diagnoseOutage(now clock.Instant) *Outage {
	newest := &m.storage.newest
	isAvailable := func(id MemberID) bool {
		p := m.getPeer(id)
		return id == m.config.ID || isRecent(now, p.heardAt, m.scaleTimeout(leaderTimeout)) && !p.isRejoining
	}
	awaited := slices.DeleteFunc(newest.listVoters(), isAvailable)
	switch {
	case m.state == StateStopped:
		return &Outage{Cause: CauseStopped}
	case m.state == StateRemoved:
		return &Outage{Cause: CauseRemoved}
	case !newest.isMember(m.config.ID):
		return &Outage{Cause: CauseNotAdded}
	case m.state == StateRejoining && m.isSoleVoter():
		return &Outage{Cause: CauseSoleVoter}
	case m.isQuorumRestored(now):
		return &Outage{Cause: CauseRestored}
	case m.state == StateRejoining:
		return &Outage{Cause: CauseAwaitingReports, AwaitedVoters: m.listMissingReporters()}
	case m.election.leader != m.config.ID && isRecent(now, m.election.leaderHeardAt, m.scaleTimeout(leaderTimeout+3*heartbeatInterval)):
		// A follower hears the other followers only in the answers to its first queries.
		return &Outage{Cause: CauseElection, IsAssumed: !newest.isQuorum(isAvailable)}
	case !newest.isQuorum(isAvailable):
		return &Outage{Cause: CauseNoMajority, AwaitedVoters: awaited}
	case !m.hasReachedFloor() && len(awaited) > 0 && newest.IsVoter(m.config.ID):
		return &Outage{Cause: CauseBehindFloor, AwaitedVoters: awaited}
	}
	return &Outage{Cause: CauseElection}
}
