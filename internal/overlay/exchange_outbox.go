package overlay

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// maxBulkBacklog keeps lists from delaying the messages on their link.
	maxBulkBacklog   = 64 << 10
	bulkPollInterval = 20 * time.Millisecond
)

// bulkOutbox sends the frames of exchanges in order, as fast as each link drains.
type bulkOutbox struct {
	*services
	unsent  map[*peerState][]frame
	blocked []*peerState // the keys of unsent
	pollAt  clock.Instant
}

func (b *bulkOutbox) sendFrame(peer *peerState, message frame) {
	if b.unsent[peer] == nil {
		if b.transmitIfDrained(peer, message) {
			return
		}
		if b.unsent == nil {
			b.unsent = map[*peerState][]frame{}
		}
		b.blocked = append(b.blocked, peer)
		b.wakeAt(b.now.Add(bulkPollInterval))
	}
	b.unsent[peer] = append(b.unsent[peer], message)
}

func (b *bulkOutbox) transmitIfDrained(peer *peerState, message frame) bool {
	return peer.isClosed || b.links.Backlog(peer.handle) < maxBulkBacklog && b.announcer.sendFrame(peer, message)
}

func (b *bulkOutbox) advance() {
	if len(b.blocked) == 0 || !b.pollTimer(b.pollAt) {
		return
	}
	b.blocked = slices.DeleteFunc(b.blocked, func(peer *peerState) bool {
		frames := b.unsent[peer]
		for len(frames) > 0 && b.hasBudget() && b.transmitIfDrained(peer, frames[0]) {
			frames = frames[1:]
		}
		b.unsent[peer] = frames
		if len(frames) == 0 {
			delete(b.unsent, peer)
		}
		return len(frames) == 0
	})
	if len(b.blocked) > 0 && b.hasBudget() {
		b.pollAt = b.startTimer(bulkPollInterval)
	}
}
