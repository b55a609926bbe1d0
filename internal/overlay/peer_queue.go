package overlay

import (
	"iter"

	"github.com/gammazero/deque"
)

// peerQueue is a queue that holds each peer at most once. The zero value is empty.
type peerQueue struct {
	peers      deque.Deque[*peerState]
	isQueued   map[*peerState]bool
	peakLength int
}

func (q *peerQueue) isEmpty() bool { return q.peers.Len() == 0 }

func (q *peerQueue) pushPeer(peer *peerState) {
	if q.isQueued == nil {
		q.isQueued = map[*peerState]bool{}
	}
	if !q.isQueued[peer] {
		q.isQueued[peer] = true
		q.peers.PushBack(peer)
		q.peakLength = max(q.peakLength, q.peers.Len())
	}
}

// popPeer removes the first peer, whose link may have ended.
func (q *peerQueue) popPeer() *peerState {
	const maxRetainedCapacity = 16
	peer := q.peers.PopFront()
	delete(q.isQueued, peer)
	if q.isEmpty() && q.peakLength > maxRetainedCapacity {
		*q = peerQueue{}
	}
	return peer
}

// drainPeers removes and yields the peers whose link is open, for as long as the budget lasts.
func (q *peerQueue) drainPeers(s *scheduler) iter.Seq[*peerState] {
	return func(yield func(*peerState) bool) {
		for !q.isEmpty() && s.hasBudget() {
			peer := q.popPeer()
			s.spendBudget(entryCost)
			if !peer.isClosed && !yield(peer) {
				return
			}
		}
	}
}
