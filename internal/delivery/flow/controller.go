package flow

import (
	"math/rand/v2"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	// initialWindowBytes is about ten small requests, as in TCP (RFC 6928).
	initialWindowBytes = 8 << 10
	minWindowBytes     = 1 // one request at a time
	// A destination's window grows to slowStartFloorBytes even if its answers slow down. Otherwise one quick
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
	// MaxWindowBytes limits the window of one destination.
	MaxWindowBytes int64
	// The pause between probes of a destination in StateProbing grows to ProbeInterval, or up to
	// MaxProbeInterval if there are many such destinations.
	ProbeInterval, MaxProbeInterval time.Duration
	// MessageLifetime is the time from saving a message to its failure.
	MessageLifetime time.Duration
	// GetCongestion returns the congestion of the relay's links.
	GetCongestion func(clock.Instant) ratelimit.Congestion
	Random        *rand.Rand
}

// Controller is the flow control of one relay. It is a state machine without I/O.
type Controller struct {
	config Config

	urgent      list[Flow]
	urgentBytes int64 // in flight
	awaited     list[Flow]
	ready       list[Destination]
	window      window
	pausedUntil clock.Instant // of scheduled requests; see congestedInterval

	roundTrip relayRoundTrip
	outages   outageSet
	probes    probeBudget
}

// New returns a Controller without flows.
func New(config Config) *Controller {
	return &Controller{config: config, window: window{size: initialWindowBytes}}
}

// OpenDestination initializes d.
func (c *Controller) OpenDestination(d *Destination) {
	*d = Destination{node: node[Destination]{item: d}, window: window{size: initialWindowBytes}}
}

// CloseDestination forgets d, whose flows must have been closed.
func (c *Controller) CloseDestination(d *Destination) {
	d.node.unlink()
	c.outages.setState(d, StateOpen)
}

// OpenFlow initializes f. correlationID identifies it to the caller.
func (c *Controller) OpenFlow(f *Flow, correlationID uint64, sender *Sender, d *Destination) {
	*f = Flow{correlationID: correlationID, sender: sender, destination: d, node: node[Flow]{item: f}}
}

// CloseFlow forgets f and its requests in flight.
func (c *Controller) CloseFlow(now clock.Instant, f *Flow) {
	c.Dequeue(now, f)
	c.ReleaseAll(now, f)
}

// RecordNewMessage makes the next requests of f urgent. The caller then calls Enqueue.
func (c *Controller) RecordNewMessage(now clock.Instant, f *Flow) {
	if now >= f.urgentUntil {
		f.urgentCredit, f.awaitedBytes = 0, 0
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
	d := f.destination
	switch isUrgent := f.isUrgent(now); {
	case f.node.list == &c.urgent:
		return
	case isUrgent && d.state == StateOpen:
		f.node.unlink()
		c.urgent.pushBack(&f.node)
	case c.isAwaited(now, f):
		if f.node.list != &c.awaited {
			f.node.unlink()
			c.awaited.pushBack(&f.node)
		}
	case isUrgent && f != d.outage.hintedFlow: // it makes the best probe, because its latency still matters
		f.node.unlink()
		d.queue.pushFront(&f.node)
	case f.node.list != &d.queue:
		f.node.unlink()
		d.queue.pushBack(&f.node)
	}
	c.updateDestination(now, d)
}

// Dequeue records that f has no request to send.
func (c *Controller) Dequeue(now clock.Instant, f *Flow) {
	if f.node.list != nil {
		f.node.unlink()
		c.updateDestination(now, f.destination)
	}
}

// updateDestination queues d if it can send, and otherwise has it wait for an answer or its probe.
func (c *Controller) updateDestination(now clock.Instant, d *Destination) {
	sendAt := clock.Never
	switch {
	case d.queue.isEmpty():
		d.node.unlink()
	case !d.canSend(now):
		d.node.unlink()
		sendAt = d.getSendTime()
	case d.state != StateOpen && !c.probes.requestPermit(now, d):
	case d.state != StateOpen && d.queue.front.item.isUrgent(now):
		c.urgent.pushBack(&d.queue.popFront().node)
		fallthrough
	default:
		if d.node.list != &c.ready {
			d.node.unlink()
			c.ready.pushBack(&d.node)
		}
	}
	c.outages.timers.SetTimer(&d.timer, d, sendAt)
}

// Grant permits one request.
type Grant struct {
	Flow     *Flow
	isUrgent bool
	// IsDeferrable says that no new message waits for the request, so a congested recipient may refuse it.
	IsDeferrable bool
}

// Deadline returns when Next or TakePresenceCheck has a result or other work to do.
func (c *Controller) Deadline() clock.Instant {
	timerAt := min(c.outages.timers.Deadline(), c.outages.presence.getDeadline(), c.probes.getDeadline())
	switch {
	case !c.urgent.isEmpty() || c.canSendAwaited():
		return 0
	case !c.ready.isEmpty() && c.window.hasSpace():
		return min(c.pausedUntil, timerAt)
	}
	return timerAt
}

// Next does a constant amount of the work that is due, and may dequeue a flow that can send one
// request. The caller then calls RecordSend if it does, and Enqueue if the flow has another one.
// Destinations take turns, and so do the flows of each.
func (c *Controller) Next(now clock.Instant) (grant Grant, isGranted bool) {
	switch {
	case !c.urgent.isEmpty():
		f := c.urgent.popFront()
		if d := f.destination; f.isUrgent(now) && (d.state == StateOpen || d.canSend(now)) {
			return Grant{Flow: f, isUrgent: true}, true
		}
		c.Enqueue(now, f)
	case c.canSendAwaited():
		f := c.awaited.front.item // it stays in front until its backlog has left
		if c.isAwaited(now, f) {
			return Grant{Flow: f}, true
		}
		c.Enqueue(now, f)
	case c.outages.timers.Deadline() <= now:
		c.updateDestination(now, c.outages.timers.PopEarliest())
	case c.probes.getDeadline() <= now:
		d := c.probes.waiting.popFront()
		c.probes.takePermit(now, d)
		c.updateDestination(now, d)
	case !c.ready.isEmpty() && c.window.hasSpace() && now >= c.pausedUntil:
		d := c.ready.popFront()
		if d.queue.isEmpty() {
			break
		}
		grant = Grant{Flow: d.queue.popFront()}
		grant.IsDeferrable = now >= grant.Flow.awaitedUntil
		if !d.queue.isEmpty() {
			c.ready.pushBack(&d.node)
		}
		return grant, true
	}
	return Grant{}, false
}

// Ticket stands for one request in flight. The zero Ticket stands for none.
type Ticket struct {
	byteCount int32
	serial    uint16 // Flow.ticketSerial when it was issued
	isUrgent  bool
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
	f.urgentCredit = max(f.urgentCredit-1, 0)
	f.awaitedBytes = max(f.awaitedBytes-int32(byteCount), 0)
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
	f.destination.window.usedBytes += scheduledBytes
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
