package flow

import (
	"iter"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/rtt"
)

// home is the state of the shard that hosts some destinations. That shard is their bottleneck, and fails as
// one, so they share its queues, its timeout and its outage. It exists while it has a destination.
type home struct {
	tag          identity.RelayTag
	destinations list[Destination]

	urgent, scheduled lane

	roundTrip      rtt.Estimator
	answeredSentAt clock.Instant // when the latest request that has been answered was sent
	answeredAt     clock.Instant
	queueEndsAt    clock.Instant // when the queues that its answers have reported would be gone
	returnedAt     clock.Instant // when its channel last opened, or ended a long silence
	linkedAt       clock.Instant // when its latest channel opened

	isDown  bool          // a destination has started an outage, and none has answered since
	probeAt clock.Instant // of the next destination that joins that outage
}

// lane holds one class of a home's requests. The window of the urgent lane is the home's credit.
type lane struct {
	flows  list[Flow] // that have a request to send
	node   node[lane] // in Controller.urgent or Controller.scheduled while the first of flows fits in window
	window window
}

func (h *home) initialize(tag identity.RelayTag) {
	h.tag = tag
	h.urgent = lane{node: node[lane]{item: &h.urgent}, window: window{size: maxCreditBytes}}
	h.scheduled = lane{node: node[lane]{item: &h.scheduled}, window: window{size: initialWindowBytes}}
}

// recordQueueDelay handles the queueing delay that an answer of h reports, for a request of urgentBytes.
func (h *home) recordQueueDelay(now clock.Instant, urgentBytes int64, queueDelay time.Duration) {
	h.answeredAt, h.queueEndsAt = now, max(h.queueEndsAt, now.Add(queueDelay))
	adjustCredit(now, &h.urgent, urgentBytes, queueDelay)
}

// updateNode keeps l in ready for as long as it can send. A lane that is there keeps its position.
func (l *lane) updateNode(ready *list[lane]) {
	if l.flows.isEmpty() || !l.window.hasSpace() {
		l.node.unlink()
	} else if l.node.list == nil {
		ready.pushBack(&l.node)
	}
}

func (c *Controller) updateHome(h *home) {
	h.urgent.updateNode(&c.urgent)
	h.scheduled.updateNode(&c.scheduled)
}

// SetHome records that the shard with tag hosts d.
func (c *Controller) SetHome(now clock.Instant, d *Destination, tag identity.RelayTag) {
	if d.home != &c.unknownHome && d.home.tag == tag {
		return
	}
	next := c.homes.Get(tag)
	if next == nil {
		next = new(home)
		next.initialize(tag)
		c.homes.Put(tag, next)
	}
	previous := d.home
	d.home = next
	for f := range d.flows.listItems() {
		previous.addBytes(-f.urgentBytes, -f.scheduledBytes)
		next.addBytes(f.urgentBytes, f.scheduledBytes)
		if f.node.list != nil {
			c.Enqueue(now, f)
		}
	}
	c.leaveHome(d, previous)
	next.destinations.pushBack(&d.homeNode)
	c.updateHome(next)
}

func (c *Controller) leaveHome(d *Destination, h *home) {
	d.homeNode.unlink()
	c.updateHome(h)
	if h != &c.unknownHome && h.destinations.isEmpty() {
		c.homes.Delete(h.tag)
	}
}

func (h *home) addBytes(urgentBytes, scheduledBytes int64) {
	h.urgent.window.usedBytes += urgentBytes
	h.scheduled.window.usedBytes += scheduledBytes
}

// RecordHomeReturn records that the link to the shard with tag answers again, or that a new channel leads there.
// It yields the flows of that shard's destinations.
func (c *Controller) RecordHomeReturn(now clock.Instant, tag identity.RelayTag, isNewChannel bool) iter.Seq[*Flow] {
	h := c.homes.Get(tag)
	if h != nil && isNewChannel {
		h.linkedAt = now
	}
	if h != nil && reopensOnLink && h.isDown {
		c.reopenHome(now, h)
	}
	return func(yield func(*Flow) bool) {
		if h == nil {
			return
		}
		h.probeAt, h.returnedAt = 0, now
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

// MayShareOutage reports whether d is open although its home is down.
func (d *Destination) MayShareOutage() bool { return d.home.isDown && d.state == StateOpen }

// JoinOutage starts an outage of d without a failure of its own. Its home then gets one probe in each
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

// GetCreditWait returns how long the first flow in line has waited for the credit of the shard with tag, or of unknown ones.
// It is 0 unless that shard answers: silence is an outage, in which messages wait.
func (c *Controller) GetCreditWait(tag identity.RelayTag, isKnown bool) time.Duration {
	h := &c.unknownHome
	if isKnown {
		h = c.homes.Get(tag)
	}
	if h == nil || h.urgent.flows.isEmpty() {
		return 0
	}
	return h.answeredAt.Sub(h.urgent.flows.front.item.queuedAt)
}
