package send

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
)

// choosePath sets the path of the next attempt for subject: the link to the recipient's last known
// home, or else a variation. An attempt that follows one over that link is routed by address, so
// delivery never depends on a shortcut.
func (t *transmitter) choosePath(now clock.Instant, c *conversation, subject *outgoing, isRetry bool) {
	if subject.home = link.NoPeer; subject.variation != shortcutPath && !c.destination.flow.IsDeflectionDue(now) {
		subject.home = t.Shortcuts.FindPeer(c.destination.id)
	}
	if subject.home != link.NoPeer {
		subject.variation = shortcutPath
		return
	}
	mayVary := isRetry || t.isQueueReportSuspect(now, c) && c.destination.path.takeQueueAudit()
	// Probes are rare after a queue report, which may be false. A backlog justifies the hops of a deflected one.
	if mayVary && c.queue.Len() > 1 && c.destination.flow.IsReportedQueued() {
		c.destination.path.skipPlainVariations()
	}
	subject.variation = c.destination.path.chooseVariation(now, t.Random, mayVary, &c.destination.flow)
}

// newRequest returns a request without payload that takes the path that choosePath has set.
func newRequest(held *epoch.Epoch, recipient graph.Index, home link.Peer, chosen variation) forward.Request {
	request := forward.Request{Service: forward.ServiceDelivery, Epoch: held, Target: recipient, Home: home}
	if chosen != shortestPath && chosen != shortcutPath {
		request.Scatter, request.VaryPath, request.Variation = chosen%2 == 0, true, uint16(chosen)
	}
	return request
}

// isQueueReportSuspect reports whether only a queue report keeps the backlog of c from timing out.
func (t *transmitter) isQueueReportSuspect(now clock.Instant, c *conversation) bool {
	const minBacklogCount = 8
	return c.sentCount >= minBacklogCount && c.destination.flow.IsReportedQueued() &&
		now.Sub(max(c.queue.Front().sentAt, c.loss.progressAt)) >= t.scheduler.flow.GetFirstTimeout(now, &c.flow)
}
