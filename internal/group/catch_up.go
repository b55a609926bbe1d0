package group

import (
	"time"

	"github.com/gammazero/deque"
	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// A follower that returns shares the leader's uplink and processors with the followers on which commits depend. So the
// appends to a lagging follower are paced by its responses: each releases two while commits are prompt, and none while they
// are delayed. One is always in flight, and each tick releases one in case that was lost. To the library that is only a slower link.

// maxCommitQueueing is how much longer than twice the fastest commit one may take before a catch-up yields.
const maxCommitQueueing = 50 * time.Millisecond

// pacedAppends is the appends that wait for one lagging follower.
type pacedAppends struct {
	queue         deque.Deque[*raftpb.Message]
	inflightIndex uint64 // of the last entry that has left the queue; 0 once it is acknowledged
}

// commitTimer measures the time from a proposal to its commit, for one proposal at a time.
type commitTimer struct {
	index            uint64 // 0 if none is in progress
	proposedAt       clock.Instant
	latest, shortest time.Duration
}

func (t *commitTimer) recordProposal(now clock.Instant, index uint64) {
	if t.index == 0 {
		t.index, t.proposedAt = index, now
	}
}

func (t *commitTimer) recordCommit(now clock.Instant, commitIndex uint64) {
	if t.index != 0 && t.index <= commitIndex {
		if t.index, t.latest = 0, now.Sub(t.proposedAt); t.shortest == 0 || t.latest < t.shortest {
			t.shortest = t.latest
		}
	}
}

// isDelayed is false while no commit is in progress.
func (t *commitTimer) isDelayed(now clock.Instant) bool {
	return t.index != 0 && max(t.latest, now.Sub(t.proposedAt)) > 2*t.shortest+maxCommitQueueing
}

// sendAppend sends message, or queues it if the follower lags and has another in flight.
func (m *Member) sendAppend(now clock.Instant, follower *peer, message *raftpb.Message) {
	s, paced := m.storage, &follower.paced
	isLagging := s.getEndAt(message.GetIndex())+maxCaughtUpLagBytes < s.getEndAt(s.commit)
	switch hasEntries := len(message.Entries) > 0; {
	case paced.queue.Len() == 0 && (!isLagging || !hasEntries):
		m.sendFrame(now, follower.id, frame{message: message})
	case hasEntries: // an empty one only reveals a loss, which the queued ones do too
		if paced.queue.PushBack(message); paced.inflightIndex == 0 {
			m.releaseAppends(now, follower, 1)
		}
	}
}

// paceAppends takes the response to an append before the library does.
func (m *Member) paceAppends(now clock.Instant, follower *peer, response *raftpb.Message) {
	paced := &follower.paced
	if response.GetReject() { // the library sends all of them again
		*paced = pacedAppends{}
	} else if response.GetIndex() >= paced.inflightIndex {
		paced.inflightIndex = 0
	}
	if paced.queue.Len() > 0 && !m.mustCatchUpYield(now) {
		m.releaseAppends(now, follower, 2)
	} else if paced.inflightIndex == 0 {
		m.releaseAppends(now, follower, 1)
	}
}

func (m *Member) releaseAppends(now clock.Instant, follower *peer, count int) {
	for paced := &follower.paced; count > 0 && paced.queue.Len() > 0; count-- {
		message := paced.queue.PopFront()
		paced.inflightIndex = message.GetIndex() + uint64(len(message.Entries))
		m.sendFrame(now, follower.id, frame{message: message})
	}
}

// mustCatchUpYield is false if commits wait for a lagging follower itself.
func (m *Member) mustCatchUpYield(now clock.Instant) bool {
	return m.commitTimer.isDelayed(now) && !m.isDiskStalled(now) &&
		m.active.isQuorum(func(id MemberID) bool { return m.isResponsive(now, id) && m.isCaughtUp(id) })
}
