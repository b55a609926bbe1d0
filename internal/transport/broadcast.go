package transport

import (
	"iter"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// What goes to all links leaves in batches, 64,000 links a second. Sent in one step, the datagrams for 36,000 would
// keep the socket unread for longer than a round trip, and their answers would overflow it.
const broadcastBatchSize, broadcastInterval = 512, 8 * time.Millisecond

// broadcastQueue holds the links whose flush can wait for its turn. Any other flush of one sends the same.
type broadcastQueue struct {
	sessions deque.Deque[*session]
	batchAt  clock.Instant
}

// BroadcastFrame is QueueFrame for the control stream of every link.
func (t *Transport) BroadcastFrame(now clock.Instant, frame []byte) {
	t.MulticastFrame(now, t.Peers(), frame)
}

// MulticastFrame is BroadcastFrame for the links of peers.
func (t *Transport) MulticastFrame(now clock.Instant, peers iter.Seq[link.Peer], frame []byte) {
	defer t.paceFlushes(now, len(t.flushQueue))
	for peer := range peers {
		t.QueueFrame(now, peer, FrameControl, nil, frame)
	}
}

// paceFlushes leaves one batch in flushQueue from start on, and moves the rest to the broadcastQueue.
func (t *Transport) paceFlushes(now clock.Instant, start int) {
	end := min(start+broadcastBatchSize, len(t.flushQueue))
	for _, s := range t.flushQueue[end:] {
		s.isFlushQueued = false
		t.broadcasts.sessions.PushBack(s)
	}
	clear(t.flushQueue[end:])
	t.flushQueue, t.broadcasts.batchAt = t.flushQueue[:end], now.Add(broadcastInterval)
}

func (q *broadcastQueue) getDeadline() clock.Instant {
	if q.sessions.Len() == 0 {
		return clock.Never
	}
	return q.batchAt
}

func (t *Transport) queueBroadcastBatch(now clock.Instant) {
	if q := &t.broadcasts; q.getDeadline() <= now {
		for range min(broadcastBatchSize, q.sessions.Len()) {
			if s := q.sessions.PopFront(); s.state == stateOpen {
				t.queueFlush(s)
			}
		}
		q.batchAt = now.Add(broadcastInterval)
	}
}
