package overlay

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// suspicionDelay, plus suspicionQueueDelays times the queueing delay, is how long a peer stays silent
	// before its ring entries are replaced. The forwarder routes around it meanwhile, and most stalls are shorter.
	suspicionDelay       = 250 * time.Millisecond
	suspicionQueueDelays = 8
	// maxStallDuration separates the silence of an overloaded peer from that of a paused or cut-off one.
	maxStallDuration = 3 * time.Second
	// A peer whose last silence has ended within flapMemory is probably overloaded, and each repair around it would add
	// lookups to its load. It is suspected only after maxStallDuration.
	flapMemory = 30 * time.Second
	// An overloaded relay cannot tell a peer's silence from its own loss or delay, so it suspects one only after this.
	overloadedSuspicionDelay = 30 * time.Second
)

// Failures are correlated, so each suspicion pings other peers, and more of them if a ping or keepalive
// caused it. That dies out after one failure, and reaches every peer if over about 1/pingsPerFailedPing of
// them have failed. Otherwise each dead link would be found by a message, at the cost of a detour.
const (
	pingsPerSuspicion  = 2
	pingsPerFailedPing = 32
	// The pings of others pay for a few too, so that a relay that has lost no nearest neighbour also finds the failure.
	receivedPingsPerPing = 3

	minPingInterval      = time.Second // for one peer
	minSweepPingInterval = keepaliveInterval / 2
	pingBatchInterval    = 250 * time.Millisecond
	minPingBatchSize     = 16
	maxPingBatches       = 8 // after the last suspicion
)

// failureDetector turns the transport's reports of silence into suspicions.
type failureDetector struct {
	*environment
	peers           *peerSet
	accounts        *accountSet
	announcer       *announcer
	handleSuspicion func(*peerState)

	silences, repeatedSilences deque.Deque[silence]

	pingCount         int           // that suspicions have paid for
	failedAt          clock.Instant // when the first of them was paid for, or that silence began
	receivedPingCount int
	pingAt            clock.Instant
	pingedHandle      [holdKeepalive + 1]int // by holdLevel, of the last peer pinged
}

type silence struct {
	peer  *peerState
	since clock.Instant
}

func (d *failureDetector) beginSilence(peer *peerState) {
	peer.silentSince = d.now
	if d.isFlapping(peer) {
		d.repeatedSilences.PushBack(silence{peer, d.now})
	} else {
		d.silences.PushBack(silence{peer, d.now})
	}
}

func (d *failureDetector) isFlapping(peer *peerState) bool {
	return peer.answeredAt != 0 && d.now.Sub(peer.answeredAt) < flapMemory
}

// endSilence returns whether peer was suspected.
func (d *failureDetector) endSilence(peer *peerState) (wasSuspected bool) {
	wasSuspected = peer.isSuspected
	d.peers.setSuspected(peer, false)
	peer.silentSince, peer.answeredAt = 0, d.now
	return wasSuspected
}

func (d *failureDetector) advance() {
	d.suspectPeers(&d.silences, suspicionDelay)
	d.suspectPeers(&d.repeatedSilences, maxStallDuration)
	d.sendPings()
}

// suspectPeers suspects the peers in silences that have been silent for delay.
func (d *failureDetector) suspectPeers(silences *deque.Deque[silence], delay time.Duration) {
	for ; silences.Len() > 0 && d.hasBudget(); silences.PopFront() {
		oldest := silences.Front()
		if oldest.peer.isClosed || oldest.peer.silentSince != oldest.since {
			continue
		}
		if d.isOverloaded() && d.now.Sub(oldest.since) < overloadedSuspicionDelay {
			d.wakeAt(d.now.Add(batchInterval))
			break
		}
		if !d.pollTimer(oldest.since.Add(delay + suspicionQueueDelays*d.getQueueDelay())) {
			break
		}
		d.counters.suspicions.Increment()
		d.peers.setSuspected(oldest.peer, true)
		d.handleSuspicion(oldest.peer)
		d.addPings(oldest.peer)
	}
}

func (d *failureDetector) addPings(suspected *peerState) {
	count := pingsPerSuspicion
	isKeepaliveLost := d.links.Backlog(suspected.handle) == 0
	if isKeepaliveLost || d.now.Sub(suspected.pingedAt) < maxStallDuration {
		count = pingsPerFailedPing
	}
	d.payForPings(count, suspected.silentSince)
}

// handlePing ignores a peer that has been silent, whose ping may have waited through a partition.
func (d *failureDetector) handlePing(peer *peerState) {
	if peer.silentSince != 0 || d.isFlapping(peer) {
		return
	}
	if d.receivedPingCount++; d.receivedPingCount%receivedPingsPerPing == 0 {
		d.payForPings(1, d.now)
	}
}

func (d *failureDetector) payForPings(count int, failedAt clock.Instant) {
	if d.pingCount == 0 {
		d.failedAt = failedAt
	}
	d.pingCount = min(d.pingCount+count, maxPingBatches*d.getPingBatchSize())
}

// isTestingPeers reports whether several failures, within suspicionGracePeriod, have paid for pings that have yet to be sent.
func (d *failureDetector) isTestingPeers() bool {
	return d.pingCount > pingsPerFailedPing && d.now.Sub(d.failedAt) < suspicionGracePeriod
}

func (d *failureDetector) getPingBatchSize() int {
	return max(minPingBatchSize, d.accounts.countAccounts()/4)
}

func (d *failureDetector) sendPings() {
	if d.pingCount == 0 || !d.pollTimer(d.pingAt) {
		return
	}
	count := min(d.pingCount, d.getPingBatchSize())
	d.pingCount, d.pingAt = d.pingCount-count, d.now.Add(pingBatchInterval)
	if d.isOverloaded() || !d.pingHeldPeers(count) {
		d.pingCount = 0
	}
	if d.pingCount > 0 {
		d.wakeAt(d.pingAt)
	}
}

// pingHeldPeers pings count peers, nearest neighbours first, and reports whether that many needed it.
// It includes those that it has just heard, since a failure may be one-way.
func (d *failureDetector) pingHeldPeers(count int) bool {
	for _, hold := range [...]holdLevel{holdKeepalive, holdOpen} {
		for peer := range d.peers.listFrom(d.pingedHandle[hold]) {
			if peer.hold == hold && d.now >= peer.pingedAt.Add(minSweepPingInterval) && d.sendPing(peer) {
				count--
			}
			if count == 0 {
				d.pingedHandle[hold] = int(peer.handle)
				return true
			}
		}
		d.spendBudget(len(d.peers.states) / 8)
	}
	return false
}

// pingPeer makes the transport test a link that has been quiet.
func (d *failureDetector) pingPeer(peer *peerState) {
	if d.now >= max(peer.pingedAt, d.links.Info(peer.handle).LastHeard).Add(minPingInterval) {
		d.sendPing(peer)
	}
}

// sendPing reports whether it sent one. A silent link is being tested already.
func (d *failureDetector) sendPing(peer *peerState) bool {
	if peer.silentSince != 0 {
		return false
	}
	peer.pingedAt = d.now
	return d.announcer.transmitFrame(peer, pingFrame{})
}
