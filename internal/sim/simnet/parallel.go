package simnet

import (
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

const (
	hostsPerChunk = 8
	// Simultaneous events of a host run in this order: datagrams, by their sender's index and its
	// count of posted events, then the host's own events.
	postCountBits      = 40
	firstLocalSequence = 1 << 63
)

// exchange holds what crosses from one host to others in a parallel network.
type exchange struct {
	mutex      sync.Mutex
	arrivals   []event // guarded by mutex
	postCount  uint64
	shared     []func()
	wasRunning bool
}

// NewParallel returns a network whose hosts run concurrently. No datagram takes less than
// lookahead, which is at least 1 µs, so hosts cannot affect each other within a window that long.
// The result does not depend on workerCount; 0 selects GOMAXPROCS.
//
// A host's process must change state outside the host only through RunShared. Filter and
// PathConditions are called concurrently, and RunUntil evaluates its condition between windows.
func NewParallel(seed uint64, lookahead time.Duration, workerCount int) *Network {
	network := New(seed)
	network.lookahead, network.workerCount = max(lookahead, time.Microsecond), workerCount
	return network
}

func (n *Network) newHostTimeline() *timeline {
	if n.lookahead == 0 {
		return &n.timeline
	}
	return &timeline{now: n.now, events: eventQueue{sequence: firstLocalSequence}}
}

// RunShared runs action, which may change state that hosts share but must not call into a host.
// A parallel network defers it to the end of the current window.
func (h *Host) RunShared(action func()) {
	if h.network.lookahead == 0 {
		action()
		return
	}
	h.exchange.shared = append(h.exchange.shared, action)
}

// WasRunning is IsRunning for the processes of other hosts. In a parallel network it refers to the
// start of the current window.
func (h *Host) WasRunning() bool {
	if h.network.lookahead == 0 {
		return h.IsRunning()
	}
	return h.exchange.wasRunning
}

func (h *Host) postEvent(target *Host, delay time.Duration, action func()) {
	at := h.Now().Add(max(delay, h.network.lookahead))
	if h.timeline == target.timeline {
		h.timeline.events.push(at, action)
		return
	}
	h.exchange.postCount++
	posted := event{at, uint64(h.Index)<<postCountBits | h.exchange.postCount, action}
	target.exchange.mutex.Lock()
	target.exchange.arrivals = append(target.exchange.arrivals, posted)
	target.exchange.mutex.Unlock()
}

// runWindow runs the hosts for one lookahead, but not beyond limit. It reports whether it stopped
// before limit.
func (n *Network) runWindow(limit clock.Instant) bool {
	last := min(limit, n.now.Add(n.lookahead)-1)
	for _, host := range n.hosts {
		host.exchange.wasRunning = host.IsRunning()
	}
	parallel.ForEachChunk(n.workerCount, len(n.hosts), hostsPerChunk, func(_, start, end int) {
		for _, host := range n.hosts[start:end] {
			if group := host.bottleneck.hosts; host == group[0] {
				runHostsThrough(group, last)
			}
		}
	})
	n.now = last
	for _, host := range n.hosts {
		for _, action := range host.exchange.shared {
			action()
		}
		host.exchange.shared = nil
	}
	return last < limit
}

// runHostsThrough runs hosts that share a timeline.
func runHostsThrough(hosts []*Host, last clock.Instant) {
	shared := hosts[0].timeline
	for _, host := range hosts {
		host.exchange.mutex.Lock()
		arrivals := host.exchange.arrivals
		host.exchange.arrivals = nil
		host.exchange.mutex.Unlock()
		for _, arrival := range arrivals {
			shared.events.insert(arrival)
		}
	}
	for shared.events.getEarliest() <= last {
		shared.runNextEvent()
	}
	shared.now = last
}
