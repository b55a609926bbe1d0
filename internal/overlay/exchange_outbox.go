package overlay

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// maxBulkBacklog keeps lists from delaying the messages on their link. Those alone keep more in flight on
	// a busy link, so one that answers takes minFramesPerPoll in any case: about 200 KB a second.
	maxBulkBacklog   = 64 << 10
	minFramesPerPoll = 2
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
		if b.transmitFrame(peer, message, false) {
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

func (b *bulkOutbox) transmitFrame(peer *peerState, message frame, isDue bool) bool {
	return peer.isClosed || (isDue && peer.silentSince == 0 || b.links.Backlog(peer.handle) < maxBulkBacklog) && b.announcer.sendFrame(peer, message)
}

func (b *bulkOutbox) advance() {
	if len(b.blocked) == 0 || !b.pollTimer(b.pollAt) {
		return
	}
	b.blocked = slices.DeleteFunc(b.blocked, func(peer *peerState) bool {
		frames := b.unsent[peer]
		for count := 0; len(frames) > 0 && b.hasBudget() && b.transmitFrame(peer, frames[0], count < minFramesPerPoll); count++ {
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
