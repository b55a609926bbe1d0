package group

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// transferRetryInterval is how long a leader serves after a failed transfer, before it starts another by itself.
const transferRetryInterval = time.Second

// ErrNotLeader reports a request that only a member in StateLeader can serve.
var ErrNotLeader = errors.New("this member is not the leader")

// transfer is a handover of leadership. The leader commits all that was appended before its start, so no client
// of those records is left without an answer, and then tells the successor to campaign.
type transfer struct {
	isDraining bool
	isDue      bool // as of the last tick
	successor  MemberID
	isSignaled bool // since the last tick
	expiresAt  clock.Instant
	retryAt    clock.Instant
}

// SetDraining sets whether the member avoids leading, as before a planned stop or while its engine is far behind.
// It then transfers leadership whenever another voter can take it, and is the last to campaign. It still votes.
func (m *Member) SetDraining(isDraining bool) {
	if m.transfer.isDraining == isDraining {
		return
	}
	if m.transfer.isDraining = isDraining; isDraining {
		m.tickAt = 0
	} else if e := &m.election; m.state == StateFollower {
		e.campaignAt = min(e.campaignAt, e.leaderHeardAt.Add(m.getCampaignDelay(e.leaderHeardAt)))
	}
}

// TransferLeadership starts a transfer to successor. It has succeeded once the state is no longer StateTransferring or
// StateLeader. Records that are appended in the meantime are committed only if it fails.
func (m *Member) TransferLeadership(now clock.Instant, successor MemberID) error {
	if m.state != StateLeader {
		return fmt.Errorf("%w: it is %v", ErrNotLeader, m.state)
	}
	if eligible := m.listSuccessors(now); !slices.Contains(eligible, successor) {
		return fmt.Errorf("successor is member %d, expected one of the voters that can lead at present, %v", successor, eligible)
	}
	m.beginTransfer(now, successor)
	return nil
}

// avoidsLeading reports whether another voter would serve better. The member then campaigns last, and leads only while no other can.
func (m *Member) avoidsLeading(now clock.Instant) bool {
	return m.transfer.isDraining || m.isDiskStalled(now) || m.isShortOfSpace(m.getDiskSpace())
}

// canLead reports whether the member would accept leadership, and keep it.
func (m *Member) canLead(now clock.Instant) bool {
	return m.canCampaign() && !m.avoidsLeading(now) && slices.Contains(m.active.TargetVoters, m.config.ID)
}

func (m *Member) listSuccessors(now clock.Instant) []MemberID {
	return slices.DeleteFunc(m.listOtherVoters(), func(id MemberID) bool {
		return !m.isResponsive(now, id) || !m.getPeer(id).canLead || m.isShortOfSpace(m.getPeer(id).spaceBytes) || !m.isCaughtUp(id)
	})
}

// getMatchIndex returns the last index that a leader knows to be durable at id.
func (m *Member) getMatchIndex(id MemberID) (index uint64) {
	m.node.WithProgress(func(visited uint64, _ raft.ProgressType, progress tracker.Progress) {
		if MemberID(visited) == id {
			index = progress.Match
		}
	})
	return index
}

// GetLastIndex returns the index of the member's last entry, committed or not.
func (m *Member) GetLastIndex() uint64 { return m.storage.getLastIndex() }

// HasAcknowledged reports whether this member leads, and knows the entries up to index to be durable at follower.
func (m *Member) HasAcknowledged(follower MemberID, index uint64) bool {
	return m.state.isLeading() && m.getMatchIndex(follower) >= index
}

// IsLeaving reports whether the leader transfers its leadership, or will at the next tick. A Log takes no new messages
// during a transfer, so its user should hold them from now on.
func (m *Member) IsLeaving() bool {
	return m.state == StateTransferring || m.state == StateLeader && m.transfer.isDue
}

func (m *Member) tickTransfer(now clock.Instant) {
	wasDue := m.transfer.isDue
	m.transfer.isDue = false
	if m.state == StateTransferring && !m.getPeer(m.transfer.successor).canLead { // it ignores the signal, so a draining member tries another
		m.setState(StateLeader)
	}
	switch t := &m.transfer; {
	case m.state == StateTransferring && now >= t.expiresAt:
		t.retryAt = now.Add(transferRetryInterval)
		m.setState(StateLeader)
	case m.state == StateTransferring:
		t.isSignaled = false
		m.continueTransfer(now)
	case m.state == StateLeader && now >= t.retryAt && !m.canLead(now):
		successors := m.listSuccessors(now)
		if t.isDue = len(successors) > 0; t.isDue && (wasDue || t.isDraining) { // the user of a draining member has no requests
			m.config.Logger.Info("the member transfers its leadership", "disk_stalled", m.isDiskStalled(now), "space_bytes", m.getDiskSpace(), "draining", t.isDraining)
			m.beginTransfer(now, slices.MaxFunc(successors, func(a, b MemberID) int { return int(m.getMatchIndex(a) - m.getMatchIndex(b)) }))
		}
	}
}

func (m *Member) beginTransfer(now clock.Instant, successor MemberID) {
	m.proposeRecords(now)
	if m.processOutput(now); m.state != StateLeader {
		return
	}
	t := &m.transfer
	t.successor, t.isSignaled, t.expiresAt = successor, false, now.Add(m.scaleTimeout(leaderTimeout))
	m.setState(StateTransferring)
	m.continueTransfer(now)
}

// continueTransfer sends the library's own signal. RawNode.TransferLeader would not wait for the commit, and ends only by its timer.
func (m *Member) continueTransfer(now clock.Instant) {
	t, s := &m.transfer, m.storage
	if m.state == StateTransferring && !t.isSignaled && s.commit == s.getLastIndex() && m.getMatchIndex(t.successor) == s.commit {
		t.isSignaled = true
		m.sendFrame(now, t.successor, frame{message: &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), Term: new(s.term)}})
	}
}
