package forward

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Reply implements Sender.
func (f *Forwarder) Reply(now clock.Instant, path ReturnPath, payload []byte) {
	f.respond(now, path, 0, payload)
}

func (f *Forwarder) respond(now clock.Instant, path ReturnPath, failure Failure, payload []byte) {
	f.pathBuffer = append(f.pathBuffer[:0], path...)
	var packet responsePacket
	if packet.decode(f.pathBuffer) == nil {
		packet.failure, packet.payload = failure, payload
		f.sendResponse(now, packet)
	}
}

// makeReturnPath encodes the header of the response to packet.
func (f *Forwarder) makeReturnPath(packet *requestPacket) ReturnPath {
	response := responsePacket{service: packet.service, requestID: packet.requestID, path: packet.path}
	f.pathBuffer = response.appendBody(f.pathBuffer[:0])
	return ReturnPath(f.pathBuffer)
}

func (f *Forwarder) fail(now clock.Instant, packet *requestPacket, failure Failure) {
	f.counters.failures[failure].Increment()
	f.sendResponse(now, responsePacket{service: packet.service, failure: failure, requestID: packet.requestID, path: packet.path})
}

// isSlowPeer reports whether an origin would probably retry before a reply through peer reaches it.
func (f *Forwarder) isSlowPeer(peer link.Peer) bool {
	const slowRoundTrip = 500 * time.Millisecond
	info := f.links.Info(peer)
	return info.Silent || info.RoundTrip > slowRoundTrip || f.hasQueue(peer)
}

// hasQueue reports whether a further frame would wait for over a round trip before it leaves for peer.
func (f *Forwarder) hasQueue(peer link.Peer) bool {
	const minQueueBytes = 32 << 10 // two of the largest messages
	backlog := f.links.Backlog(peer)
	return backlog > minQueueBytes && backlog > 2*f.links.Info(peer).SendWindow
}

// deferRequest refuses a delivery that no user waits for, if the link to peer has a queue. New messages, lookups and
// the replicas' handshakes would otherwise wait behind megabytes of a backlog. It reports whether it did.
func (f *Forwarder) deferRequest(now clock.Instant, peer link.Peer, packet *requestPacket) bool {
	if packet.service != ServiceDelivery || f.config.GetDeferralReply == nil {
		return false
	}
	reply := f.config.GetDeferralReply(packet.payload)
	if reply == nil || !f.hasQueue(peer) {
		return false
	}
	f.counters.deferrals.Increment()
	f.sendResponse(now, responsePacket{service: packet.service, requestID: packet.requestID, path: packet.path, payload: reply})
	return true
}

// reportQueued tells the origin of a delivery, with an empty reply, that it waits on the link to the
// target's host. A retry would only join that queue.
func (f *Forwarder) reportQueued(now clock.Instant, packet *requestPacket) {
	if packet.service == ServiceDelivery {
		f.sendResponse(now, responsePacket{service: packet.service, requestID: packet.requestID, path: packet.path})
	}
}

// sendResponse moves a response one hop towards the origin. It is not acknowledged: a lost
// response costs one retry, whereas an acknowledgement would cost a packet on every hop.
func (f *Forwarder) sendResponse(now clock.Instant, packet responsePacket) {
	if len(packet.path) == 0 {
		f.frameBuffer = packet.appendFrame(f.frameBuffer[:0])
		f.loopback.push(f.frameBuffer)
		return
	}
	peer := f.links.FindByTag(packet.path.last())
	if peer == link.NoPeer {
		f.counters.brokenReturnPath.Increment()
		return
	}
	packet.path = packet.path.withoutLast()
	f.frameBuffer = packet.appendFrame(f.frameBuffer[:0])
	if len(f.frameBuffer) <= link.MaxUnreliableFrameSize {
		f.links.SendUnreliable(now, peer, f.frameBuffer)
	} else if !f.links.Send(now, peer, f.frameBuffer) {
		f.counters.brokenReturnPath.Increment()
	}
}

// receiveResponse handles a response from peer, or from this relay if peer is link.NoPeer.
func (f *Forwarder) receiveResponse(now clock.Instant, peer link.Peer, body []byte) {
	var packet responsePacket
	if packet.decode(body) != nil {
		f.counters.malformed.Increment()
		return
	}
	if packet.failure == FailureUnknownEpoch {
		f.reportEpochMismatch(now, peer)
	}
	switch handler := f.findHandler(packet.service); {
	case packet.path.contains(f.selfTag):
		f.counters.forgedPath.Increment()
	case len(packet.path) > 0:
		if f.admitResponse(now, len(body)) {
			f.sendResponse(now, packet)
		}
	case handler == nil:
	case packet.failure != 0:
		handler.HandleFailure(now, packet.requestID, packet.failure)
	default:
		handler.HandleReply(now, packet.requestID, packet.payload)
	}
}
