package overlay

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// suspicionDelay is how long a peer stays silent before its ring entries are replaced. The
	// forwarder routes around it meanwhile, and most stalls are shorter.
	suspicionDelay = 250 * time.Millisecond
	// maxStallDuration separates the silence of an overloaded peer from that of a paused or cut-off one.
	maxStallDuration = 3 * time.Second

	unreachableDuration = 3 * time.Second
	maxUnreachable      = 4096

	// redialInterval is about the duration of a failing handshake, so one is usually in progress.
	redialInterval  = 6 * time.Second
	maxLostRelays   = 32
	lostRelayExpiry = time.Hour
)

type failureDetector struct {
	silences          deque.Deque[silence]
	sweep             pingSweep
	unreachableUntil  map[relayAddress]clock.Instant // contacts that others may still recommend
	unreachableExpiry clock.Instant                  // of the newest of them

	lost     []lostRelay // oldest first; redialled, because they may be across a partition
	redialAt clock.Instant
}

type silence struct {
	peer  *peerState
	since clock.Instant
}

type lostRelay struct {
	relayAddress
	lostAt clock.Instant
}

func newFailureDetector() failureDetector {
	return failureDetector{unreachableUntil: map[relayAddress]clock.Instant{}}
}

// HandlePeerSilent implements link.Handler.
func (o *Overlay) HandlePeerSilent(now clock.Instant, handle link.Peer, silent bool) {
	o.beginInput(now)
	peer := o.peers.states[handle]
	if silent {
		peer.silentSince = now
		o.detector.silences.PushBack(silence{peer, now})
		return
	}
	wasStall := now.Sub(peer.silentSince) < maxStallDuration
	if wasStall {
		o.throttle.raiseLevel(now)
	}
	if peer.silentSince = 0; peer.isSuspected {
		o.setSuspected(peer, false)
		o.considerAnchor(peer)
		if !wasStall { // a stall is too short for a second ring to form
			o.probeThrough(peer)
		}
	}
}

func (o *Overlay) advanceFailureDetector() {
	for silences := &o.detector.silences; silences.Len() > 0 && o.budget > 0; silences.PopFront() {
		oldest := silences.Front()
		if o.peers.states[oldest.peer.handle] != oldest.peer || oldest.peer.silentSince != oldest.since {
			continue
		}
		if !o.isDue(oldest.since.Add(o.extendTimeout(suspicionDelay))) {
			break
		}
		o.counters.suspicions.Increment()
		o.setSuspected(oldest.peer, true)
		o.removeAnchor(oldest.peer)
		o.resumeTasks(o.links.Info(oldest.peer.handle).Relay)
		o.addPings(oldest.peer)
	}
	o.advancePingSweep()
	o.redialLostRelay()
}

func (o *Overlay) setSuspected(peer *peerState, isSuspected bool) {
	peer.isSuspected = isSuspected
	for _, v := range o.views {
		if v.peerEntries[peer.handle] != nil {
			o.scheduleReview(v, peer.handle, peerLivenessChanged)
		}
	}
}

func (o *Overlay) markUnreachable(address relayAddress) {
	detector := &o.detector
	if len(detector.unreachableUntil) == maxUnreachable || o.now > detector.unreachableExpiry {
		detector.unreachableUntil = map[relayAddress]clock.Instant{}
	}
	detector.unreachableExpiry = o.now.Add(unreachableDuration)
	detector.unreachableUntil[address] = detector.unreachableExpiry
}

// markReachable forgets the failures of a new peer, and reports whether it had been lost.
func (d *failureDetector) markReachable(info link.Info) bool {
	delete(d.unreachableUntil, relayAddress{info.Relay, info.Endpoint})
	lostCount := len(d.lost)
	d.lost = slices.DeleteFunc(d.lost, func(lost lostRelay) bool { return lost.relay == info.Relay })
	return len(d.lost) < lostCount
}

func (o *Overlay) recordLostRelay(address relayAddress) {
	o.markUnreachable(address)
	if len(o.detector.lost) == maxLostRelays {
		index := o.random.IntN(maxLostRelays) // not the oldest, or churn would erase a partition's other side
		o.detector.lost = slices.Delete(o.detector.lost, index, index+1)
	}
	o.detector.lost = append(o.detector.lost, lostRelay{address, o.now})
}

func (o *Overlay) redialLostRelay() {
	detector := &o.detector
	for len(detector.lost) > 0 && o.now.Sub(detector.lost[0].lostAt) > lostRelayExpiry {
		detector.lost = detector.lost[1:]
	}
	if len(detector.lost) > 0 && o.isDue(detector.redialAt) {
		lost := detector.lost[o.random.IntN(len(detector.lost))]
		o.links.Connect(o.now, lost.endpoint, lost.relay)
		detector.redialAt = o.startTimer(o.addJitter(redialInterval))
	}
}
