package group

import (
	"slices"
	"time"

	"github.com/gammazero/deque"
	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// No commit waits for a lagging follower, but its entries share the leader's uplink and its own downlink with the frames on which commits
// depend. So it catches up from spare capacity only. Each of its acknowledgements releases twice what it covers while the link
// has no queue, and nothing while it has. To the library that is only a slower link.
//
// If the queue is the leader's own, yielding would spend the second copy's share of the uplink on more commits, and the lag would
// grow without bound. The follower then gets a quarter more than is committed, so that the commits slow down instead.

// minPacedBytes stay in flight to a lagging follower, so that it always makes progress.
const minPacedBytes = maxAppendBytes / 2

// saturationMemory bridges the moments in which a saturated uplink shows no queue.
const saturationMemory = time.Second

// pacedAppends is the appends that wait for one lagging follower.
type pacedAppends struct {
	queue deque.Deque[*raftpb.Message]
	// The entries after ackedIndex and before the queue are in flight. It is 0 while the library probes the follower.
	ackedIndex  uint64
	ackedAt     clock.Instant
	commitIndex uint64        // at that acknowledgement
	saturatedAt clock.Instant // when the leader's uplink last was
	creditBytes int64         // that it may still release
}

// sendAppend sends message, or queues it if the follower lags. Its lag includes the entries in flight, because those may wait in a socket.
func (m *Member) sendAppend(now clock.Instant, follower *peer, message *raftpb.Message) {
	s, paced := m.storage, &follower.paced
	isLagging := paced.ackedIndex != 0 && m.countBytesBetween(paced.ackedIndex, s.commit) > maxCaughtUpLagBytes
	switch hasEntries := len(message.Entries) > 0; {
	case paced.queue.Len() == 0 && (!isLagging || !hasEntries):
		m.sendFrame(now, follower.id, frame{message: message})
	case hasEntries: // an empty one only reveals a loss, as probeForLoss does
		paced.queue.PushBack(message)
		m.releaseAppends(now, follower)
	}
}

// countBytesBetween returns the size of the records after the entry at index first, up to the one at index last.
func (m *Member) countBytesBetween(first, last uint64) int64 {
	return max(0, int64(m.storage.getEndAt(last))-int64(m.storage.getEndAt(first)))
}

// paceAppends takes a leader's response to an append before the library does.
func (m *Member) paceAppends(now clock.Instant, follower *peer, response *raftpb.Message) {
	switch paced := &follower.paced; {
	case response.GetReject(): // the library sends all of them again
		*paced = pacedAppends{}
	case response.GetIndex() > paced.ackedIndex:
		paced.creditBytes = m.computeCredit(now, follower, m.countBytesBetween(paced.ackedIndex, response.GetIndex()))
		paced.ackedIndex, paced.ackedAt, paced.commitIndex = response.GetIndex(), now, m.storage.commit
		m.releaseAppends(now, follower)
	}
}

// computeCredit returns how many bytes an acknowledgement of ackedBytes releases. A debt from the last frame is negative.
func (m *Member) computeCredit(now clock.Instant, follower *peer, ackedBytes int64) (creditBytes int64) {
	paced := &follower.paced
	if paced.queue.Len() == 0 {
		return 0
	}
	if m.hasQueueToAllVoters(now) {
		paced.saturatedAt = now
	}
	if isRecent(now, paced.saturatedAt, saturationMemory) {
		creditBytes = min(0, max(paced.creditBytes, -maxAppendBytes)) + m.countBytesBetween(paced.commitIndex, m.storage.commit)*5/4
	}
	if !m.mustCatchUpYield(now, follower.id) {
		return max(creditBytes, 2*ackedBytes)
	}
	return creditBytes
}

func (m *Member) releaseAppends(now clock.Instant, follower *peer) {
	for paced := &follower.paced; paced.queue.Len() > 0; {
		if paced.creditBytes <= 0 && m.countBytesBetween(paced.ackedIndex, paced.queue.Front().GetIndex()) >= minPacedBytes {
			return
		}
		message := paced.queue.PopFront()
		m.sendFrame(now, follower.id, frame{message: message})
		paced.creditBytes -= m.countBytesBetween(message.GetIndex(), message.GetIndex()+uint64(len(message.Entries)))
	}
}

// probeForLoss sends an empty append, which a paced follower rejects if it lacks any of the entries in flight.
func (m *Member) probeForLoss(now clock.Instant, follower *peer) {
	if follower.paced.queue.Len() > 0 {
		next := follower.paced.queue.Front()
		m.sendFrame(now, follower.id, frame{message: &raftpb.Message{Type: next.Type, Term: next.Term, LogTerm: next.LogTerm, Index: next.Index, Commit: next.Commit}})
	}
}

// hasQueueToAllVoters reports whether the leader's own uplink is saturated, as far as the links to the responsive voters show.
func (m *Member) hasQueueToAllVoters(now clock.Instant) bool {
	return m.config.HasQueue != nil && !slices.ContainsFunc(m.listOtherVoters(), func(id MemberID) bool { return m.isResponsive(now, id) && !m.config.HasQueue(id) })
}

// mustCatchUpYield is false if commits wait for the lagging follower itself.
func (m *Member) mustCatchUpYield(now clock.Instant, follower MemberID) bool {
	isCommitting := func(id MemberID) bool {
		if id == m.config.ID {
			return !m.isDiskStalled(now)
		}
		other := &m.getPeer(id).paced
		return id != follower && m.isCaughtUp(id) && (other.ackedIndex == m.storage.getLastIndex() || isRecent(now, other.ackedAt, leaderTimeout))
	}
	return m.config.HasQueue != nil && m.config.HasQueue(follower) && m.active.isQuorum(isCommitting)
}
