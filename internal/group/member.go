package group

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gammazero/deque"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// State is a member's role.
type State uint8

const (
	// StateRejoining collects the other voters' reports after a boot, and takes no part in Raft. A new member starts in it too.
	StateRejoining State = iota
	// StateFollower stores a leader's entries, as a voter or as a learner.
	StateFollower
	// StateCandidate asks for pre-votes or votes.
	StateCandidate
	// StateElected has won a term, and awaits the commit of its first entry.
	StateElected
	// StateLeader has a Log that can be appended to.
	StateLeader
	// StateTransferring is a leader that proposes nothing more, so that its successor can take over.
	StateTransferring
	// StateRemoved has learned that it is no longer a member. It only answers queries.
	StateRemoved
	// StateStopped follows Close or a disk error.
	StateStopped
)

func (s State) String() string {
	return [...]string{"rejoining", "follower", "candidate", "elected", "leader", "transferring", "removed", "stopped"}[s]
}

// isLeading reports whether the library regards the member as the leader.
func (s State) isLeading() bool {
	return s == StateElected || s == StateLeader || s == StateTransferring
}

// Member is one machine's part in one shard's log. It is not safe for concurrent use.
type Member struct {
	config  Config
	storage *storage
	state   State
	err     error

	node         *raft.RawNode // nil while rejoining, removed or stopped
	active       Configuration // the one that node uses: the log's last committed one
	appliedIndex uint64        // node never asks for the entries up to it again, except to send them
	held         deque.Deque[heldFrame]
	frameBuffer  []byte

	peers  []*peer // ascending by ID
	tickAt clock.Instant

	reserved         store.Reservation
	quorumSpaceBytes int64 // as of the last tick as the leader

	isRestored bool // see restored.go
	election   election
	rejoin     rejoin
	transfer   transfer
	barriers   barriers
	clock      groupClock
	readAhead  *readAhead // another one in each leadership
	log        *Log       // nil until OpenLog
}

// peer is what a member has last heard from another.
type peer struct {
	id MemberID
	frameHeader
	heardAt     clock.Instant // any frame; 0 if there was none
	respondedAt clock.Instant // a response to this member's Raft request
	report      *report       // the last one, or nil
	isRejoining bool          // by its last report, unless a Raft message has followed
	restoredAt  clock.Instant // its last query as a restored member
	appendedAt  clock.Instant // when this member last sent it an append
	sentCommit  uint64        // the commit index in that append
	paced       pacedAppends
	matchIndex  uint64        // as of the leader's last tick
	storedAt    clock.Instant // when that last rose, or covered all commits
}

// heldFrame is a frame that states something which is durable only once the file is synced up to syncedEnd.
type heldFrame struct {
	frame
	to        MemberID
	syncedEnd store.Position
}

// Open reads a member's log. An empty one waits until a group contacts it, or for CreateGroup.
func Open(now clock.Instant, config Config) (*Member, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	opened, err := openStorage(&config)
	if err != nil {
		return nil, err
	}
	config.Logger = config.Logger.With("log", config.Name, "member", config.ID)
	m := &Member{config: config, storage: opened, readAhead: new(readAhead), election: election{leaderHeardAt: now, campaignAt: clock.Never}}
	if opened.file.Health() == store.Damaged {
		config.Logger.Warn("the log is damaged, and continues from its last readable record")
	}
	switch {
	case opened.newest.IsRemoved(config.ID):
		m.state = StateRemoved
	case m.isDiskMarked():
		m.startRound()
		m.becomeFollower(now)
	default:
		m.isRestored = config.IsRestored || opened.snapshot.last.index == 0
		m.beginRejoin()
	}
	return m, nil
}

// CreateGroup makes an empty member the only voter of a new group. A driver must call it only on an operator's
// command, and never because a directory is empty: that may be the wiped disk of an existing group.
func (m *Member) CreateGroup(now clock.Instant) error {
	s := m.storage
	if m.state != StateRejoining || s.newest.Index != 0 {
		return fmt.Errorf("member %d is %v with voters %v, expected one that belongs to no group", m.config.ID, m.state, s.newest.Voters)
	}
	voters := []MemberID{m.config.ID}
	s.term, s.newest = 1, Configuration{Term: 1, Index: 1, Voters: voters, TargetVoters: voters, LastID: m.config.ID}
	// Index 1 is trimmed from the start, so that every new member begins with a snapshot and its configuration.
	m.replaceEntries(snapshot{last: entryID{1, 1}, end: 1, completeIndex: 1, configuration: s.newest})
	m.isRestored = false
	m.startRound()
	m.becomeFollower(now)
	return nil
}

// GetState returns the member's role.
func (m *Member) GetState() State { return m.state }

// Err returns why the member is in StateStopped, or nil.
func (m *Member) Err() error { return m.err }

// ErrClosed is the error of a member after Close.
var ErrClosed = errors.New("the member is closed")

// Close releases the files without writing anything. A planned stop calls SetDraining first.
func (m *Member) Close() {
	m.stop(ErrClosed)
	m.storage.file.Close()
}

func (m *Member) stop(err error) {
	if m.state != StateStopped {
		m.err, m.node = err, nil
		m.closeLog(err)
		m.setState(StateStopped)
	}
}

// setState is the only transition between states.
func (m *Member) setState(next State) {
	if next == m.state {
		return
	}
	if m.state == StateTransferring && !next.isLeading() {
		m.closeLeadingLog()
	}
	if m.state.isLeading() && !next.isLeading() {
		m.readAhead = new(readAhead)
		for _, follower := range m.peers {
			follower.paced = pacedAppends{}
		}
	}
	m.config.Logger.Info("the member's state has changed", "from", m.state, "to", next, "term", m.storage.term)
	m.state = next
}

// Deadline returns when Advance is next needed. Any call of the Member or its Log, and any disk completion, can change it.
func (m *Member) Deadline() clock.Instant {
	switch {
	case m.state == StateStopped:
		return clock.Never
	case m.storage.getError() != nil:
		return 0
	}
	deadline := min(m.storage.file.Deadline(), m.tickAt)
	switch m.state {
	case StateFollower, StateCandidate:
		deadline = min(deadline, m.election.campaignAt)
	case StateLeader, StateTransferring:
		deadline = min(deadline, m.getProposalDeadline(), m.barriers.getDeadline())
	}
	return deadline
}

// Advance does the work that is due.
func (m *Member) Advance(now clock.Instant) {
	if m.state == StateStopped {
		return
	}
	m.processOutput(now)
	if now >= m.tickAt {
		m.tickAt = now.Add(heartbeatInterval - time.Duration(now)%heartbeatInterval) // together with the machine's other members
		m.storage.file.RefreshFreeSpace(now)
		m.sendQueries(now)
		m.tickClock(now)
		m.tickLeader(now)
	}
	m.campaignIfDue(now)
	if now >= m.getProposalDeadline() {
		m.proposeRecords(now)
	}
	m.startReadIndex()
	m.processOutput(now)
	if m.state != StateStopped {
		m.trimStorage()
		m.storage.advance(now)
	}
}

// Receive handles a frame that the link has authenticated as coming from member from. It does not retain data.
// The error reports a malformed frame, which has no effect. One of an unknown kind is skipped.
func (m *Member) Receive(now clock.Instant, from MemberID, data []byte) error {
	if from == 0 || from > maxMemberID || from == m.config.ID {
		return fmt.Errorf("sender is member %d, expected another one from 1 to %d", from, maxMemberID)
	}
	received, err := decodeFrame(data)
	if err != nil || m.state == StateStopped || received.message == nil && received.report == nil && received.clock == nil {
		return err
	}
	if received.report != nil {
		m.adoptConfiguration(&received.report.newest)
	}
	newest := &m.storage.newest
	switch {
	case received.era > newest.getEra() && m.state != StateRemoved:
		m.sendReport(from, m.rejoin.query, 0) // the answer has the configuration of that era
	case received.era < newest.getEra() || newest.IsRemoved(from) || m.state == StateRemoved:
		// One of the two has left the group, so only the newest configuration passes between them. In particular, a
		// removed candidate gets no further votes, which rejoin.go relies on.
		if received.report == nil || received.report.query != 0 {
			m.sendReport(from, 0, 0)
		}
	default:
		sender := m.getPeer(from)
		sender.frameHeader, sender.heardAt = received.frameHeader, now
		if received.report != nil {
			sender.isRejoining = received.report.isRejoining
			m.handleReport(now, sender, received.report)
		} else if received.clock != nil {
			m.handleClockMessage(now, from, received.clock)
		} else if sender.isRejoining = false; m.node != nil {
			m.handleMessage(now, sender, received.message)
		} else if received.message.GetType() == raftpb.MsgHeartbeat { // a rejoining member must force no recovery beside a leader
			m.election.leader, m.election.leaderHeardAt = from, now
		}
	}
	m.processOutput(now)
	return nil
}

func (m *Member) sendFrame(now clock.Instant, to MemberID, f frame) {
	f.frameHeader = frameHeader{era: m.storage.newest.getEra(), canLead: m.canLead(now), spaceBytes: m.getDiskSpace()}
	m.frameBuffer = appendFrame(m.frameBuffer[:0], f)
	m.config.Send(to, m.frameBuffer)
}

// holdFrame sends f once everything that has been stored so far is durable. Held frames keep their order. Beyond maxHeldFrames, one for another member is lost.
func (m *Member) holdFrame(to MemberID, f frame) {
	if m.held.Len() < maxHeldFrames || to == m.config.ID {
		m.held.PushBack(heldFrame{f, to, m.storage.file.End()})
	}
}

func (m *Member) searchPeers(id MemberID) (index int, exists bool) {
	return slices.BinarySearchFunc(m.peers, id, func(p *peer, id MemberID) int { return cmp.Compare(p.id, id) })
}

// findPeer returns nil if the peer is unknown.
func (m *Member) findPeer(id MemberID) *peer {
	if index, exists := m.searchPeers(id); exists {
		return m.peers[index]
	}
	return nil
}

// getPeer adds the peer if it is unknown.
func (m *Member) getPeer(id MemberID) *peer {
	index, exists := m.searchPeers(id)
	if !exists {
		m.peers = slices.Insert(m.peers, index, &peer{id: id})
	}
	return m.peers[index]
}

func (m *Member) scaleTimeout(timeout time.Duration) time.Duration {
	if m.config.ScaleTimeout == nil {
		return timeout
	}
	return m.config.ScaleTimeout(timeout)
}

func (m *Member) isDiskStalled(now clock.Instant) bool {
	return m.storage.isStalled(now, diskStallTimeout) && m.storage.isStalled(now, m.scaleTimeout(diskStallTimeout))
}

// isRecent reports whether the event at instant, where 0 means never, is less than timeout old.
func isRecent(now, instant clock.Instant, timeout time.Duration) bool {
	return instant != 0 && now.Sub(instant) < timeout
}
