package overlay

import (
	"net/netip"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	dialTimeout    = 600 * time.Millisecond // covers one retransmission; the handshake itself goes on
	dialRoundTrips = 3

	// A relay is not dialled for a time that doubles with each failure, since it may be overloaded by handshakes.
	minUnreachableDuration = 3 * time.Second
	maxUnreachableDuration = 24 * time.Second
	maxUnreachable         = 4096

	// redialInterval is about the duration of a failing handshake, so one is usually in progress.
	// It is extended by the ratio of peers to lost relays: the smaller side of a partition redials at
	// the full rate, and ordinary departures cost little.
	redialInterval  = 6 * time.Second
	maxRedialFactor = 16
	maxLostRelays   = 32
	lostRelayExpiry = time.Hour
	// redialsPerReturn lets the end of a partition reach all former neighbours in a few round trips.
	redialsPerReturn = 8
)

// dialer knows where relays are dialled, which endpoints are forbidden, and which relays have failed.
type dialer struct {
	*environment
	peers *peerSet

	bootstrap []netip.AddrPort // shuffled, and rotated on use

	unreachable       map[relayAddress]dialBackOff // contacts that others may still recommend
	unreachableExpiry clock.Instant                // after which none of them matters

	lost     []lostRelay // a sample, oldest first; redialled, because they may be across a partition
	redialAt clock.Instant
	// lostNeighbours are the hosts of nearest entries whose link timed out, oldest first.
	lostNeighbours deque.Deque[*host]
}

type dialBackOff struct {
	until    clock.Instant
	duration time.Duration
}

type lostRelay struct {
	relayAddress
	lostAt clock.Instant
}

// getPeerAddress returns where other relays should dial peer.
func (d *dialer) getPeerAddress(peer *peerState) relayAddress {
	info := d.links.Info(peer.handle)
	return relayAddress{info.Relay, info.Advertised}
}

func (d *dialer) isAllowed(endpoint netip.AddrPort) bool {
	return isEndpointAllowed(endpoint, d.links.GetOwnEndpoint(), d.bootstrap)
}

// isReachable reports whether address is another relay that has not failed recently.
func (d *dialer) isReachable(address relayAddress) bool {
	if peer := d.peers.findRelay(address.relay); peer != nil {
		return !peer.isSuspected
	}
	return address.relay != d.self && d.unreachable[address].until <= d.now
}

// dialRelay starts a handshake with a relay that a peer named, unless the endpoint is forbidden.
func (d *dialer) dialRelay(address relayAddress) bool {
	if !d.isAllowed(address.endpoint) {
		d.counters.forbiddenEndpoint.Increment()
		d.markUnreachable(address)
		return false
	}
	d.spendBudget(handshakeCost)
	d.links.Connect(d.now, address.endpoint, address.relay)
	return true
}

func (d *dialer) markUnreachable(address relayAddress) {
	if d.unreachable == nil || len(d.unreachable) == maxUnreachable || d.now > d.unreachableExpiry {
		d.unreachable = map[relayAddress]dialBackOff{}
	}
	backOff := d.unreachable[address]
	if backOff.until > d.now {
		return // another task has failed in the same attempt
	}
	if d.now.Sub(backOff.until) > maxUnreachableDuration {
		backOff.duration = 0
	}
	backOff.duration = doubleDelay(backOff.duration, minUnreachableDuration, maxUnreachableDuration)
	backOff.until = d.now.Add(d.addJitter(backOff.duration))
	d.unreachable[address], d.unreachableExpiry = backOff, d.now.Add(3*maxUnreachableDuration)
}

// markReachable forgets the failures of a new peer, and reports whether it was in the list of lost relays.
func (d *dialer) markReachable(info link.Info) bool {
	delete(d.unreachable, relayAddress{info.Relay, info.Advertised})
	lostCount := len(d.lost)
	d.lost = slices.DeleteFunc(d.lost, func(lost lostRelay) bool { return lost.relay == info.Relay })
	return len(d.lost) < lostCount
}

// handleDeparture decides when a greeted peer whose link has ended is dialled again.
func (d *dialer) handleDeparture(peer *peerState, isWithdrawn bool) {
	switch departed := peer.host; {
	case peer.isBanned:
	case (isWithdrawn || peer.isSibling) && peer.hasSuccessor(): // which greets this relay
		departed.graceDeadline = d.now.Add(successionGracePeriod)
	case peer.isSibling:
	case departed.hasTimedOut:
		d.recordTimeout(departed)
	case departed.entryCounts[entryNearest] > 0:
		d.redialNeighbour(departed)
	}
}

func (d *dialer) recordTimeout(lost *host) {
	d.markUnreachable(lost.address)
	if len(d.lost) == maxLostRelays {
		index := d.random.IntN(maxLostRelays) // not the oldest, or churn would erase a partition's other side
		d.lost = slices.Delete(d.lost, index, index+1)
	}
	d.lost = append(d.lost, lostRelay{lost.address, d.now})
	d.redialAt = min(d.redialAt, d.scheduleRedial()) // the first loss of a partition has set the longest interval
	for d.lostNeighbours.Len() > 0 && (d.lostNeighbours.Front().isForgotten || d.lostNeighbours.Front().peer != nil) {
		d.lostNeighbours.PopFront()
	}
	if lost.entryCounts[entryNearest] > 0 {
		d.lostNeighbours.PushBack(lost)
	}
}

// redialNeighbour dials a host that ended the link itself. It has probably restarted, or timed out
// while this relay was paused.
func (d *dialer) redialNeighbour(departed *host) {
	departed.graceDeadline = d.now.Add(d.computeTimeout(dialTimeout, dialRoundTrips))
	d.links.Connect(d.now, departed.address.endpoint, departed.address.relay)
}

// redialLostNeighbours follows the return of one relay, which suggests that others are back too.
func (d *dialer) redialLostNeighbours() {
	for count := 0; count < redialsPerReturn && d.lostNeighbours.Len() > 0; {
		if lost := d.lostNeighbours.PopBack(); !lost.isForgotten && d.peers.findRelay(lost.address.relay) == nil {
			d.links.Connect(d.now, lost.address.endpoint, lost.address.relay)
			count++
		}
	}
}

func (d *dialer) advance() {
	for len(d.lost) > 0 && d.now.Sub(d.lost[0].lostAt) > lostRelayExpiry {
		d.lost = d.lost[1:]
	}
	if len(d.lost) > 0 && d.pollTimer(d.redialAt) {
		lost := d.lost[d.random.IntN(len(d.lost))]
		d.links.Connect(d.now, lost.endpoint, lost.relay)
		d.redialAt = d.scheduleRedial()
	}
}

func (d *dialer) scheduleRedial() clock.Instant {
	return d.startTimer(d.addJitter(redialInterval * time.Duration(min(1+d.peers.count/len(d.lost), maxRedialFactor))))
}
