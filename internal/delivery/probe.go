package delivery

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
)

const maxAlignedTimers = 256

func (e *Engine) scheduleProbe(now clock.Instant, target *destination) {
	e.setProbeTimer(now, target, now.Add(e.computeProbeInterval(now, target)))
}

func (e *Engine) setProbeTimer(now clock.Instant, target *destination, probeAt clock.Instant) {
	// A few slow probes share wake-ups on whole seconds. Many stay spread out, to avoid bursts.
	if probeAt.Sub(now) > 2*time.Second && e.scheduler.timers.Len() < maxAlignedTimers {
		probeAt = probeAt.Add(-time.Second).RoundUp(time.Second)
	}
	e.scheduler.timers.SetTimer(&target.timer, timerOwner{destination: target}, max(now, probeAt))
}

// requestProbe probes soon, whatever the backoff.
func (e *Engine) requestProbe(now clock.Instant, target *destination) {
	target.isProbeDue = true
	e.setProbeTimer(now, target, target.probedAt.Add(minProbeInterval))
}

// expediteProbe is requestProbe for a new message of c. If c has just been parked, that message is
// the probe, since it cannot be a duplicate.
func (e *Engine) expediteProbe(now clock.Instant, c *conversation) {
	target := c.destination
	if last := len(target.parked) - 1; target.parked[last] == c {
		target.parked[0], target.parked[last] = c, target.parked[0]
	}
	target.isExpedited = true
	e.requestProbe(now, target)
}

// HandleRouteChange probes a destination whose neighbour has reported a route to it.
func (e *Engine) HandleRouteChange(now clock.Instant, held *epoch.Epoch, recipient graph.Index) {
	if target := e.scheduler.destinations[held.Snapshot.ID(recipient)]; target != nil {
		if target.isWatched = false; target.isUnreachable {
			if !target.hasRouteChanged {
				target.hasRouteChanged, target.shortestPathUntil, target.path.drawCount = true, now.Add(2*minProbeInterval), 0
				e.releaseNewMessages(now, target)
			}
			e.requestProbe(now, target)
		}
	}
}

// probeDestination sends the oldest message of the next parked conversation.
func (e *Engine) probeDestination(now clock.Instant, target *destination) {
	for len(target.parked) > 0 && target.parked[0].queue.Len() == 0 {
		target.parked[0].isParked = false
		target.parked[0].rewindWindow()
		target.parked = target.parked[1:]
	}
	if len(target.parked) == 0 {
		if target.drain != nil {
			e.setCredit(now, target, max(1, target.drain.credit))
		}
		return
	}
	if target.isProbeDue = target.isProbeDue || e.takeScheduledProbe(now, target); target.isProbeDue {
		e.sendProbe(now, target)
	} else {
		e.counters.probesOverBudget.Increment()
	}
	target.probeCount = min(target.probeCount+1, maxFailureCount)
	e.scheduleProbe(now, target)
}

func (e *Engine) sendProbe(now clock.Instant, target *destination) {
	c, class := target.parked[0], classBacklog
	if target.isExpedited || target.probeCount < initialProbeCount {
		class = classRepair
	}
	target.path.recordTimeout(c.queue.Front().variation)
	// A delayed probe joins the backlog. Otherwise all of them would be sent when congestion ends.
	if target.isExpedited = false; e.transmitPaced(now, c, 0, class) == sendDelayed {
		return
	}
	if len(target.parked) > 1 {
		target.parked = append(target.parked[1:], c)
	}
	e.counters.probes.Increment()
	target.probedAt, target.reason = now, cmp.Or(c.reason, target.reason)
	target.isProbeDue = false
}
