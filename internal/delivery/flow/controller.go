package flow

import (
	"math/rand/v2"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	// initialWindowBytes is about ten small requests, as in TCP (RFC 6928).
	initialWindowBytes = 8 << 10
	minWindowBytes     = 1 // one request at a time
	// A home's window grows to slowStartFloorBytes even if its answers slow down. Otherwise one quick
	// answer after an outage would hold the whole backlog at one request in each round trip.
	slowStartFloorBytes = initialWindowBytes / 2
	// maxRelayWindowBytes carries 100,000 small requests a second at a round trip of 200 ms.
	maxRelayWindowBytes = 16 << 20
	// A window cannot shrink below one request, which on a short path is still a high rate. So during
	// congestion such a window also waits for congestedInterval, a typical round trip, between requests.
	congestedInterval = 200 * time.Millisecond
	// Automatic retries have waited for minutes or days, and would otherwise take a relay's whole core from its
	// other messages. A million take 80 s at overdueSpacing. overdueBurst covers one batch of the driver. See
	// journal/automatic-retries.md.
	overdueSpacing, overdueBurst = 80 * time.Microsecond, 10 * time.Millisecond
)

// Config holds the settings and dependencies of a Controller.
type Config struct {
	// MaxWindowBytes limits the window of one home.
	MaxWindowBytes int64
	// The pause between probes of a destination in StateProbing grows to ProbeInterval, or up to
	// MaxProbeInterval if there are many such destinations.
	ProbeInterval, MaxProbeInterval time.Duration
	// MessageLifetime is the time from saving a message to its failure.
	MessageLifetime time.Duration
	// GetCongestion returns the congestion of the relay's links.
	GetCongestion func(clock.Instant) ratelimit.Congestion
	// HandleReturn is told that a destination in an outage has probably returned. It must not call the Controller.
	HandleReturn func(clock.Instant, *Destination)
	Phase        clock.Phase
	Random       *rand.Rand
}

// Controller is the flow control of one relay. It is a state machine without I/O.
type Controller struct {
	config Config

	homes       flatmap.Map[identity.RelayTag, *home]
	unknownHome home // of the destinations that have not answered yet. It has no windows of its own.

	urgent, scheduled, scheduledUnknown list[lane]        // that can send; the last has only that of unknownHome
	urgentProbes, scheduledProbes       list[Destination] // whose probe is due
	turnCount                           int               // see takeScheduled
	urgentBytes                         int64             // in flight
	window                              window
	pausedUntil                         clock.Instant // of scheduled requests; see congestedInterval

	roundTrip relayRoundTrip
	outages   outageSet
	probes    probeBudget
}

// New returns a Controller without flows.
func New(config Config) *Controller {
	c := &Controller{config: config, window: window{size: initialWindowBytes}}
	c.unknownHome.initialize(0)
	c.unknownHome.scheduled.window.size = maxRelayWindowBytes
	return c
}

// OpenDestination initializes d.
func (c *Controller) OpenDestination(d *Destination) {
	*d = Destination{node: node[Destination]{item: d}, homeNode: node[Destination]{item: d}, home: &c.unknownHome}
	d.urgent.node.item, d.scheduled.node.item = &d.urgent, &d.scheduled
}

// CloseDestination forgets d, whose flows must have been closed.
func (c *Controller) CloseDestination(d *Destination) {
	d.node.unlink()
	c.outages.setState(d, StateOpen)
	c.leaveHome(d, d.home)
}

// OpenFlow initializes f. correlationID identifies it to the caller.
func (c *Controller) OpenFlow(f *Flow, correlationID uint64, sender *Sender, d *Destination) {
	*f = Flow{correlationID: correlationID, sender: sender, destination: d, node: node[Flow]{item: f}, siblingNode: node[Flow]{item: f}}
	d.flows.pushBack(&f.siblingNode)
}

// CloseFlow forgets f and its requests in flight.
func (c *Controller) CloseFlow(now clock.Instant, f *Flow) {
	c.Dequeue(now, f)
	c.ReleaseAll(now, f)
	f.siblingNode.unlink()
}

// RecordNewMessage makes the next requests of f urgent. waitingCount of the pair's messages have stalled, or follow
// one that has. The caller then calls Enqueue.
func (c *Controller) RecordNewMessage(now clock.Instant, f *Flow, waitingCount int) {
	if f.node.list != &f.destination.urgent.flows {
		f.expireUrgency(now)
	}
	if waitingCount > 0 && waitingCount <= maxAwaitedCount {
		f.awaitedBytes = awaitedTurnBytes
	}
	f.urgentCredit, f.urgentUntil = max(f.urgentCredit+urgentRequestsPerMessage, minUrgentRequests), now.Add(urgentDuration)
	if d := f.destination; d.state != StateOpen {
		d.outage.deflection.endsAt = now.Add(c.config.MessageLifetime)
		c.scheduleDeflection(d)
		d.outage.probeAt = min(d.outage.probeAt, max(d.outage.deflection.dueAt, d.outage.probedAt.Add(minProbeInterval)))
		c.advanceProbe(now, d, c.getNewMessageProbeInterval(now, d))
	}
}

// Enqueue records that f has a request to send. A flow that is already queued keeps its position,
// unless it has become urgent.
func (c *Controller) Enqueue(now clock.Instant, f *Flow) {
	d, isUrgent := f.destination, f.isUrgent(now)
	queue := &d.scheduled.flows
	if d.state != StateOpen {
		queue = &d.queue
	} else if isUrgent {
		queue = &d.urgent.flows
	}
	switch {
	case d.state != StateOpen && isUrgent && f != d.outage.hintedFlow: // it makes the best probe, because its latency still matters
		f.node.unlink()
		queue.pushFront(&f.node)
	case f.node.list == queue:
	case f.hasTurn && f.awaitedBytes > 0 && queue == &d.urgent.flows:
		f.keepTurn()
	default:
		f.node.unlink()
		queue.pushBack(&f.node)
		f.queuedAt, f.joinedLength = now, queue.length
	}
	f.hasTurn = false
	c.updateDestination(now, d)
}

// Dequeue records that f has no request to send.
func (c *Controller) Dequeue(now clock.Instant, f *Flow) {
	if f.hasTurn = false; f.node.list != nil {
		f.node.unlink()
		c.updateDestination(now, f.destination)
	}
}

// updateDestination queues the lanes of d's home if they can send, and d if its probe is due.
func (c *Controller) updateDestination(now clock.Instant, d *Destination) {
	d.urgent.updateNode(now, &d.home.urgent)
	d.scheduled.updateNode(now, &d.home.scheduled)
	if c.updateHome(d.home); d.state == StateOpen {
		return
	}
	probeAt := clock.Never
	switch {
	case d.queue.isEmpty():
		d.node.unlink()
	case now < d.outage.getProbeTime():
		d.node.unlink()
		probeAt = d.outage.getProbeTime()
	case c.probes.requestPermit(now, d):
		due := &c.scheduledProbes
		if d.queue.front.item.isUrgent(now) {
			due = &c.urgentProbes
		}
		if d.node.list != due {
			d.node.unlink()
			due.pushBack(&d.node)
		}
	}
	c.outages.timers.SetTimer(&d.timer, d, probeAt)
}

// Grant permits one request.
type Grant struct {
	Flow     *Flow
	isUrgent bool
}

// Deadline returns when Next or TakePresenceCheck has a result or other work to do.
func (c *Controller) Deadline() clock.Instant {
	timerAt := min(c.outages.timers.Deadline(), c.outages.presence.getDeadline(), c.probes.getDeadline())
	switch {
	case !c.urgent.isEmpty() || !c.urgentProbes.isEmpty():
		return 0
	case c.canSendScheduled():
		return min(c.pausedUntil, timerAt)
	}
	return timerAt
}

func (c *Controller) hasScheduledRequest() bool {
	return !c.scheduled.isEmpty() || !c.scheduledUnknown.isEmpty() || !c.scheduledProbes.isEmpty()
}

func (c *Controller) canSendScheduled() bool { return c.hasScheduledRequest() && c.window.hasSpace() }

// Next does a constant amount of the work that is due, and may dequeue a flow that can send one
// request. The caller then calls RecordSend if it does, and Enqueue if the flow has another one.
// Homes take turns, and so do the destinations of each, and their flows.
func (c *Controller) Next(now clock.Instant) (grant Grant, isGranted bool) {
	switch {
	case !c.urgentProbes.isEmpty():
		return Grant{Flow: c.takeProbe(now, &c.urgentProbes), isUrgent: true}, true
	case !c.urgent.isEmpty():
		f := takeTurn(now, &c.urgent)
		if f.isUrgent(now) {
			f.hasTurn = true
			return Grant{Flow: f, isUrgent: true}, true
		}
		c.Enqueue(now, f)
	case c.outages.timers.Deadline() <= now:
		c.updateDestination(now, c.outages.timers.PopEarliest())
	case c.probes.getDeadline() <= now:
		d := c.probes.waiting.popFront()
		c.probes.takePermit(now, d)
		c.updateDestination(now, d)
	case c.canSendScheduled() && now >= c.pausedUntil:
		return Grant{Flow: c.takeScheduled(now)}, true
	}
	return Grant{}, false
}

// takeScheduled serves known homes, unknown ones and probes in turn, because the last two may each stand for many homes.
func (c *Controller) takeScheduled(now clock.Instant) *Flow {
	for {
		switch c.turnCount = (c.turnCount + 1) % 3; {
		case c.turnCount == 0 && !c.scheduled.isEmpty():
			return takeTurn(now, &c.scheduled)
		case c.turnCount == 1 && !c.scheduledUnknown.isEmpty():
			return takeTurn(now, &c.scheduledUnknown)
		case c.turnCount == 2 && !c.scheduledProbes.isEmpty():
			return c.takeProbe(now, &c.scheduledProbes)
		}
	}
}

// takeProbe dequeues the first flow of the first destination of due. Its other flows remain due until RecordSend.
func (c *Controller) takeProbe(now clock.Instant, due *list[Destination]) *Flow {
	d := due.popFront()
	f := d.queue.popFront()
	c.updateDestination(now, d)
	return f
}

// Ticket stands for one request in flight. The zero Ticket stands for none.
type Ticket struct {
	byteCount int32
	serial    uint16 // Flow.ticketSerial when it was issued
	isUrgent  bool
}

// getUrgentBytes returns what t has taken of its home's credit, even if it is void.
func (t *Ticket) getUrgentBytes() int64 {
	if t.isUrgent {
		return int64(t.byteCount)
	}
	return 0
}

// getBytes returns what ticket holds of the sender's allowance or of the windows.
func (f *Flow) getBytes(ticket Ticket) (urgentBytes, scheduledBytes int64) {
	switch {
	case ticket.serial != f.ticketSerial:
		return 0, 0
	case ticket.isUrgent:
		return min(int64(ticket.byteCount), f.urgentBytes), 0
	}
	return 0, min(int64(ticket.byteCount), f.scheduledBytes)
}

// RecordSend records that grant was used for a request of byteCount bytes.
func (c *Controller) RecordSend(now clock.Instant, grant Grant, byteCount int64) Ticket {
	f, d := grant.Flow, grant.Flow.destination
	f.urgentCredit, f.awaitedBytes = max(f.urgentCredit-1, 0), max(f.awaitedBytes-int32(byteCount), 0)
	if d.home.urgent.window.usedBytes == 0 {
		d.home.busyAt = now
	}
	if grant.isUrgent {
		c.addBytes(f, byteCount, 0)
	} else {
		c.addBytes(f, 0, byteCount)
		if c.window.size <= min(byteCount, slowStartFloorBytes) && c.config.GetCongestion(now).IsPresent() {
			c.pausedUntil = now.Add(congestedInterval)
		}
	}
	if d.state != StateOpen {
		c.recordProbe(now, grant)
	}
	c.updateDestination(now, d)
	return Ticket{int32(byteCount), f.ticketSerial, grant.isUrgent}
}

// RecordOverdueSend follows the RecordSend of an automatic retry, and spaces the scheduled requests after it.
func (c *Controller) RecordOverdueSend(now clock.Instant) {
	c.pausedUntil = max(c.pausedUntil, now.Add(-overdueBurst)).Add(overdueSpacing)
}

func (c *Controller) addBytes(f *Flow, urgentBytes, scheduledBytes int64) {
	f.urgentBytes += urgentBytes
	f.sender.urgentBytes += urgentBytes
	c.urgentBytes += urgentBytes
	f.scheduledBytes += scheduledBytes
	f.destination.home.addBytes(urgentBytes, scheduledBytes)
	c.window.usedBytes += scheduledBytes
}

// Release records that a request is lost, or needs no answer any more, and clears its ticket.
func (c *Controller) Release(now clock.Instant, f *Flow, ticket *Ticket) {
	urgentBytes, scheduledBytes := f.getBytes(*ticket)
	*ticket = Ticket{}
	c.addBytes(f, -urgentBytes, -scheduledBytes)
	c.updateDestination(now, f.destination)
}

// ReleaseAll is Release for every request of f. Their tickets become void.
func (c *Controller) ReleaseAll(now clock.Instant, f *Flow) {
	if f.urgentBytes+f.scheduledBytes > 0 {
		f.ticketSerial++
		c.addBytes(f, -f.urgentBytes, -f.scheduledBytes)
		c.updateDestination(now, f.destination)
	}
}

// Status is an operator's view of a Controller.
type Status struct {
	WindowBytes         int64          `json:"send_window_bytes"`
	ProbingDestinations int            `json:"probing_destinations"`
	AbsentDestinations  int            `json:"absent_destinations"`
	RetryTimeout        clock.Duration `json:"retry_timeout"` // without its lower bound
}

// Status describes the Controller in constant time.
func (c *Controller) Status() Status {
	return Status{
		WindowBytes: c.window.size, ProbingDestinations: c.outages.counts[StateProbing], AbsentDestinations: c.outages.counts[StateAbsent],
		RetryTimeout: clock.Duration{Duration: computeTimeout(&c.roundTrip.Estimator).Round(time.Millisecond)},
	}
}

// AddJitter returns a random duration between three quarters of interval and interval.
func (c *Controller) AddJitter(interval time.Duration) time.Duration {
	return interval - time.Duration(c.config.Random.Int64N(int64(interval)/4+1))
}
