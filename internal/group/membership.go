package group

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// Every change of the voters takes the same three configuration entries:
//
//  1. TargetVoters is set. Its new members are learners, and copy the log.
//  2. Once they have caught up, the configuration becomes joint: Voters is the target, and OutgoingVoters the former set.
//  3. OutgoingVoters is cleared. A leader that is not in the target transfers its leadership first.
//
// Each step follows from the committed configuration alone, so any later leader continues the change.

// maxCaughtUpLagBytes is the lag up to which a member can become a voter or the leader without delaying commits.
const maxCaughtUpLagBytes = 1 << 20

// ErrChangeInProgress reports that an earlier change of the voters cannot be altered at present. The request may be repeated.
var ErrChangeInProgress = errors.New("a change of the voters is in progress")

// AddVoter starts to add id, which must exceed Configuration.LastID. See SetVoters.
func (m *Member) AddVoter(now clock.Instant, id MemberID) error {
	return m.editVoters(now, nil, []MemberID{id})
}

// RemoveVoter starts to remove id, which may also be a learner. See SetVoters.
func (m *Member) RemoveVoter(now clock.Instant, id MemberID) error {
	return m.editVoters(now, []MemberID{id}, nil)
}

// ReplaceVoter starts to exchange removed, which need not be running, for added in one step. See SetVoters.
func (m *Member) ReplaceVoter(now clock.Instant, removed, added MemberID) error {
	return m.editVoters(now, []MemberID{removed}, []MemberID{added})
}

func (m *Member) editVoters(now clock.Instant, removed, added []MemberID) error {
	if err := m.checkChangeCanStart(); err != nil {
		return err
	}
	target := m.active.TargetVoters
	if absent := subtractIDs(removed, target); len(absent) > 0 {
		return fmt.Errorf("member %d is to be removed, but is not among the target voters %v", absent[0], target)
	}
	if len(subtractIDs(added, target)) < len(added) {
		return fmt.Errorf("member %d is to be added, but is already among the target voters %v", added[0], target)
	}
	return m.SetVoters(now, mergeIDs(subtractIDs(target, removed), added))
}

func (m *Member) checkChangeCanStart() error {
	switch {
	case m.state != StateLeader:
		return fmt.Errorf("%w: it is %v", ErrNotLeader, m.state)
	case m.active.isJoint() || m.storage.getLastConfiguration().Index != m.active.Index:
		return ErrChangeInProgress
	}
	return nil
}

// SetVoters starts to change the voters to target, in place of any change that still waits for its learners. The request
// is durable once Status.Configuration has that TargetVoters, and complete once it is not joint and has them as Voters.
func (m *Member) SetVoters(now clock.Instant, target []MemberID) error {
	if err := m.checkChangeCanStart(); err != nil {
		return err
	}
	next := m.active
	next.TargetVoters = mergeIDs(target)
	// A sole voter cannot rejoin after a reboot, so a group never shrinks to one.
	if count := len(next.TargetVoters); count > MaxVoters || count < 2 && !slices.Equal(next.TargetVoters, next.Voters) {
		return fmt.Errorf("target has %d voters, expected 2 to %d", count, MaxVoters)
	}
	for _, id := range subtractIDs(next.TargetVoters, m.active.ListMembers()) {
		if id <= m.active.LastID || id > maxMemberID {
			return fmt.Errorf("new member has ID %d, expected an unused one from %d to %d", id, m.active.LastID+1, maxMemberID)
		}
		next.LastID = id
	}
	m.proposeConfiguration(now, next)
	return nil
}

func (m *Member) proposeConfiguration(now clock.Instant, next Configuration) {
	next.Term, next.Index = m.storage.term, m.storage.getLastIndex()+1
	m.proposeEntries([]*raftpb.Entry{{Data: encodeConfigurationEntry(&next)}})
	m.processOutput(now)
}

// isCaughtUp reports whether a leader's follower has all live records and the active configuration, and little lag.
func (m *Member) isCaughtUp(id MemberID) bool {
	s, index := m.storage, m.getMatchIndex(id)
	return index >= max(m.active.Index, s.snapshot.completeIndex) && s.getEndAt(index)+maxCaughtUpLagBytes >= s.getEndAt(s.commit)
}

// reconcileVoters proposes the next step towards the target. It never enters a configuration that could not commit.
func (m *Member) reconcileVoters(now clock.Instant) {
	next := m.active
	if m.state != StateLeader || m.storage.getLastConfiguration().Index != next.Index {
		return
	}
	isReady := func(id MemberID) bool { return m.isResponsive(now, id) && m.isCaughtUp(id) }
	switch {
	case next.isJoint() && slices.Contains(next.Voters, m.config.ID):
		next.OutgoingVoters = nil
	case slices.Equal(next.Voters, next.TargetVoters):
		return
	case len(slices.DeleteFunc(next.listLearners(), isReady)) == 0 && countAboveMajority(next.TargetVoters, isReady) >= 0:
		next.Voters, next.OutgoingVoters = next.TargetVoters, next.Voters
	default:
		return
	}
	m.proposeConfiguration(now, next)
}

// applyConfigurationAsLeader translates one of the three steps for the library. A new leader may commit an earlier
// leader's entry, but its log has at most one beyond the active configuration.
func (m *Member) applyConfigurationAsLeader(next *Configuration) {
	previous := m.active
	m.active = *next
	listChanges := func(changeType raftpb.ConfChangeType, ids []MemberID) (changes []*raftpb.ConfChangeSingle) {
		for _, id := range ids {
			changes = append(changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(uint64(id))})
		}
		return changes
	}
	switch {
	case next.isJoint():
		m.node.ApplyConfChange(&raftpb.ConfChangeV2{
			Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
			Changes: append(listChanges(raftpb.ConfChangeAddNode, subtractIDs(next.Voters, previous.Voters)),
				listChanges(raftpb.ConfChangeRemoveNode, subtractIDs(previous.Voters, next.Voters))...),
		})
	case previous.isJoint():
		m.node.ApplyConfChange(&raftpb.ConfChangeV2{})
	default:
		for _, change := range append(listChanges(raftpb.ConfChangeAddLearnerNode, subtractIDs(next.listLearners(), previous.listLearners())),
			listChanges(raftpb.ConfChangeRemoveNode, subtractIDs(previous.listLearners(), next.listLearners()))...) {
			m.node.ApplyConfChange(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{change}})
		}
	}
}
