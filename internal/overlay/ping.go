package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// Failures are correlated, so each suspicion pings other peers, and more of them if a ping caused
// it. That dies out after one failure, and reaches every peer if over about 1/pingsPerFailedPing of
// them have failed. Otherwise each dead link would be found by a message, at the cost of a detour.
const (
	pingsPerSuspicion  = 8
	pingsPerFailedPing = 24

	minPingInterval      = time.Second // for one peer
	minSweepPingInterval = keepaliveInterval / 2
	pingBatchInterval    = 250 * time.Millisecond
	minPingBatchSize     = 16
	maxPingBatches       = 8 // after the last suspicion
)

// pingSweep holds the pings that suspicions have paid for.
type pingSweep struct {
	remainingCount int
	batchAt        clock.Instant
	cursors        [holdKeepalive + 1]int // by holdLevel, the handle of the last peer pinged
}

func (o *Overlay) addPings(suspected *peerState) {
	count := pingsPerSuspicion
	if o.now.Sub(suspected.pingedAt) < maxStallDuration {
		count = pingsPerFailedPing
	}
	o.detector.sweep.remainingCount = min(o.detector.sweep.remainingCount+count, maxPingBatches*o.getPingBatchSize())
}

func (o *Overlay) getPingBatchSize() int { return max(minPingBatchSize, len(o.accounts.ids)/4) }

func (o *Overlay) advancePingSweep() {
	sweep := &o.detector.sweep
	if sweep.remainingCount == 0 || !o.isDue(sweep.batchAt) {
		return
	}
	count := min(sweep.remainingCount, o.getPingBatchSize())
	sweep.remainingCount, sweep.batchAt = sweep.remainingCount-count, o.now.Add(pingBatchInterval)
	if o.isOverloaded() || !o.pingHeldPeers(count) {
		sweep.remainingCount = 0
	}
	if sweep.remainingCount > 0 {
		o.wakeAt(sweep.batchAt)
	}
}

// pingHeldPeers pings count peers, nearest neighbours first, and reports whether that many needed it.
func (o *Overlay) pingHeldPeers(count int) bool {
	for _, hold := range [...]holdLevel{holdKeepalive, holdOpen} {
		cursor := &o.detector.sweep.cursors[hold]
		for peer := range o.peers.listFrom(*cursor) {
			if peer.hold == hold && o.now >= peer.pingedAt.Add(minSweepPingInterval) && o.pingPeer(peer) {
				if count--; count == 0 {
					*cursor = int(peer.handle)
					return true
				}
			}
		}
		o.budget -= len(o.peers.states) / 8
	}
	return false
}

// pingPeer makes the transport test a link that has been quiet, and reports whether it did.
func (o *Overlay) pingPeer(peer *peerState) bool {
	if peer.silentSince != 0 || o.now < max(peer.pingedAt, o.links.Info(peer.handle).LastHeard).Add(minPingInterval) {
		return false
	}
	peer.pingedAt = o.now
	return o.sendFrame(peer, pingFrame{})
}
