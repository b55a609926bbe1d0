package flow

import (
	"iter"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/rtt"
)

// home is the state of the shard that hosts some destinations. That shard is their bottleneck, and fails as
// one, so they share its queues, its timeout and its outage. It exists while it has a destination.
type home struct {
	tag               identity.RelayTag
	destinations      list[Destination]
	urgent, scheduled lane

	roundTrip       rtt.Estimator
	answeredAt      clock.Instant
	answeredFrom    clock.Instant // since when no two answers have been maxTimeout apart
	busyAt          clock.Instant // when a request last found no urgent one in flight
	answeredSentAt  clock.Instant // when the latest request that has been answered was sent
	queueEndsAt     clock.Instant // when the queues that its answers have reported would be gone
	reportedQueueAt clock.Instant // of the latest answer that has reported one
	linkedAt        clock.Instant // when its latest channel opened
	returnedAt      clock.Instant // linkedAt, or the later end of a long silence

	isDown  bool          // a destination has started an outage, and none has answered since
	probeAt clock.Instant // of the next destination that joins that outage
}

func (h *home) initialize(tag identity.RelayTag) {
	h.tag = tag
	h.urgent = lane{node: node[lane]{item: &h.urgent}, window: window{size: maxCreditBytes}}
	h.scheduled = lane{node: node[lane]{item: &h.scheduled}, window: window{size: initialWindowBytes}}
}

func (h *home) addBytes(urgentBytes, scheduledBytes int64) {
	h.urgent.window.usedBytes += urgentBytes
	h.scheduled.window.usedBytes += scheduledBytes
}

func (c *Controller) updateHome(h *home) {
	h.urgent.updateNode(&c.urgent)
	if c.isKnown(h) {
		h.scheduled.updateNode(&c.scheduled)
	} else {
		h.scheduled.updateNode(&c.scheduledUnknown)
	}
}

func (c *Controller) isKnown(h *home) bool { return h != &c.unknownHome }

// SetHome records that the shard with tag hosts d. The requests of d move there, whether they are queued or in flight.
func (c *Controller) SetHome(now clock.Instant, d *Destination, tag identity.RelayTag) {
	previous := d.home
	if c.isKnown(previous) && previous.tag == tag {
		return
	}
	if d.home = c.homes.Get(tag); d.home == nil {
		d.home = new(home)
		d.home.initialize(tag)
		c.homes.Put(tag, d.home)
	}
	for f := range d.flows.listItems() {
		previous.addBytes(-f.urgentBytes, -f.scheduledBytes)
		d.home.addBytes(f.urgentBytes, f.scheduledBytes)
	}
	c.leaveHome(d, previous)
	d.home.destinations.pushBack(&d.homeNode)
	c.updateDestination(now, d)
}

func (c *Controller) leaveHome(d *Destination, h *home) {
	d.homeNode.unlink()
	d.urgent.node.unlink()
	d.scheduled.node.unlink()
	c.updateHome(h)
	if c.isKnown(h) && h.destinations.isEmpty() {
		c.homes.Delete(h.tag)
	}
}

// RecordHomeReturn records that the channel to the shard with tag is new, or has ended a long silence.
func (c *Controller) RecordHomeReturn(now clock.Instant, tag identity.RelayTag, isNewChannel bool) {
	if h := c.homes.Get(tag); h != nil {
		if h.probeAt, h.returnedAt = 0, now; isNewChannel {
			h.linkedAt = now
		}
	}
}

// ListHomeFlows yields the flows to the shard with tag.
func (c *Controller) ListHomeFlows(tag identity.RelayTag) iter.Seq[*Flow] {
	return func(yield func(*Flow) bool) {
		h := c.homes.Get(tag)
		if h == nil {
			return
		}
		for d := range h.destinations.listItems() {
			for f := range d.flows.listItems() {
				if !yield(f) {
					return
				}
			}
		}
	}
}

// HasChannelEnded reports whether a request of f that took the channel to its home at sentAt has ended with that channel.
func (f *Flow) HasChannelEnded(sentAt clock.Instant) bool {
	return sentAt < f.destination.home.linkedAt
}

// isSilent reports whether h has had urgent requests in flight, and answered none, for as long as one on its link waits.
func (h *home) isSilent(now clock.Instant) bool {
	return h.urgent.window.usedBytes > 0 && now.Sub(max(h.answeredAt, h.busyAt)) >= backOff(minTimeout)
}

// IsHomeSilent reports whether the home of d is known, and has stopped answering.
func (c *Controller) IsHomeSilent(now clock.Instant, d *Destination) bool {
	return c.isKnown(d.home) && d.home.isSilent(now)
}

// IsBeingServed reports whether only load can explain a message for d that expires. Its home has answered for long enough
// to overtake the deadlines of a backlog, and has lately answered for d or reported a queue. An account in an outage may have left that home.
func (d *Destination) IsBeingServed(now clock.Instant) bool {
	h := d.home
	return d.state == StateOpen && h.answeredAt.Sub(h.answeredFrom) > 2*maxTimeout && now.Sub(max(d.answeredSentAt, h.reportedQueueAt)) < maxTimeout
}

// MayShareOutage reports whether d is open although its home is down.
func (d *Destination) MayShareOutage() bool { return d.home.isDown && d.state == StateOpen }

// JoinOutage starts an outage of d without a failure of its own. Its home then gets one first probe in each
// minProbeInterval. But d may have moved, so its own follows within Config.ProbeInterval.
func (c *Controller) JoinOutage(now clock.Instant, d *Destination) {
	h := d.home
	c.startOutage(now, d, now, FailureTimeout)
	d.outage.probeAt = min(d.outage.probeAt, max(now, h.probeAt))
	h.probeAt = max(h.probeAt, d.outage.probeAt.Add(minProbeInterval))
	c.updateDestination(now, d)
}

// reopenHome ends the outage of every destination of h, which has answered. The windows of h pace their requests.
func (c *Controller) reopenHome(now clock.Instant, h *home) {
	h.isDown = false
	for d := range h.destinations.listItems() {
		if d.state != StateOpen {
			d.isPresumedOpen = true
			c.openDestination(now, d)
		}
	}
}
