package group

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// RecoveryDelay is how long a member must have been without a leader before a forced recovery. That is ample for
	// an election, and for the reports of all members that can be reached.
	RecoveryDelay = 3 * time.Second
	// The absent voters may have gone on to later terms and added members. A recovery skips this many of each, so that it
	// reuses neither a generation nor an ID.
	recoveryTermGap = 1 << 12
	recoveryIDGap   = 1 << 10
)

// Recovery describes what a forced recovery has kept and given up.
type Recovery struct {
	// BarredMembers can never take part again. They may have committed records that are now lost.
	BarredMembers []MemberID
	// KeptEnd is the position from which committed records may be lost. The member's own records beyond it are
	// committed now, but the absent voters may have committed others in their place.
	KeptEnd store.Position
	// LacksCompactedRecords is set if the member was still copying a trimmed log, so that older records are lost too.
	LacksCompactedRecords bool
}

// ForceRecovery continues a group that has lost its majority from this member's log, and accepts the loss of whatever
// only the absent members hold. It starts a new era with this member as the only voter. The members that it can
// reach discard their logs, copy this one and become voters again. Log.DataLossGeneration reports the loss.
//
// It refuses while the group can recover by itself, and if a reachable member has a more advanced log. The operator
// must make sure that the absent members are stopped: if they are a majority and merely cut off, they continue until
// they reach this member.
func (m *Member) ForceRecovery(now clock.Instant) (Recovery, error) {
	s := m.storage
	survivors, err := m.listSurvivors(now)
	if err != nil {
		return Recovery{}, err
	}
	m.closeLeadingLog()
	// A removal that was in progress stays in effect, unless it is this member's.
	others := slices.DeleteFunc(slices.Clone(survivors), func(id MemberID) bool {
		return id == m.config.ID || !slices.Contains(s.newest.TargetVoters, id)
	})
	target := mergeIDs([]MemberID{m.config.ID}, others[:min(len(others), MaxVoters-1)])
	result := Recovery{
		BarredMembers:         subtractIDs(mergeIDs(s.newest.ListMembers(), s.getLastConfiguration().ListMembers()), target),
		KeptEnd:               s.getEndAt(s.commit),
		LacksCompactedRecords: s.getLastIndex() < s.snapshot.completeIndex,
	}
	term := max(s.term, s.newest.Term)
	for _, id := range others {
		term = max(term, m.getPeer(id).report.term)
	}
	term += recoveryTermGap + m.config.Random.Uint64()%recoveryTermGap // the random part separates two recoveries from one term
	next := Configuration{
		Term: term, Index: s.getLastIndex() + 1, Voters: []MemberID{m.config.ID}, TargetVoters: target,
		LastID: s.newest.LastID + recoveryIDGap, RecoveryTerms: append(slices.Clone(s.newest.RecoveryTerms), term),
	}
	s.term, s.vote, s.snapshot.completeIndex = term, m.config.ID, min(s.snapshot.completeIndex, next.Index)
	s.saveCheckpoint()
	// This one record is the recovery: it commits itself, and openStorage derives the newest configuration from it.
	s.appendEntry(&raftpb.Entry{Term: new(next.Term), Index: new(next.Index), Data: encodeConfigurationEntry(&next)}, next.Index)
	s.newest = next
	m.config.Logger.Warn("the group was recovered by force, and may have lost committed records", "barred", result.BarredMembers, "kept_end", result.KeptEnd)
	m.held.Clear()
	m.peers, m.rejoin.floor = nil, entryID{}
	m.startRound()
	m.becomeFollower(now)
	m.updateLog()
	return result, nil
}

// listSurvivors returns this member and those that it can reach, or why it must not force a recovery.
func (m *Member) listSurvivors(now clock.Instant) ([]MemberID, error) {
	s := m.storage
	switch {
	case m.state == StateRemoved || m.state == StateStopped:
		return nil, fmt.Errorf("member %d is %v", m.config.ID, m.state)
	case s.snapshot.last.index == 0:
		return nil, fmt.Errorf("member %d has an empty log", m.config.ID)
	case m.state.isLeading() || isRecent(now, m.election.leaderHeardAt, m.scaleTimeout(RecoveryDelay)):
		return nil, fmt.Errorf("member %d has had a leader or started within the last %v: repeat the command after that time", m.config.ID, m.scaleTimeout(RecoveryDelay).Round(time.Second))
	}
	survivors := []MemberID{m.config.ID}
	for _, p := range m.peers {
		if p.report == nil || !isRecent(now, p.heardAt, m.scaleTimeout(leaderTimeout)) || !s.newest.isMember(p.id) {
			continue
		}
		if s.getLastID().isBehind(p.report.last) {
			return nil, fmt.Errorf("member %d has a more advanced log than member %d: force the recovery there", p.id, m.config.ID)
		}
		survivors = mergeIDs(survivors, []MemberID{p.id})
	}
	if !m.isSoleVoter() && !m.isQuorumRestored(now) && len(subtractIDs(m.listRequiredVoters(), survivors)) == 0 {
		return nil, fmt.Errorf("all voters are reachable, %v, so the group needs no forced recovery", survivors)
	}
	return survivors, nil
}
