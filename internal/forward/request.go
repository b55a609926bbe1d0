package forward

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// Send implements Sender.
func (f *Forwarder) Send(now clock.Instant, request Request) bool {
	packet := requestPacket{
		service: request.Service, epochTag: request.Epoch.Tag, target: request.Target,
		attempt: f.config.Random.Uint64(), requestID: request.RequestID,
		progress: route.Start(route.Greedy), payload: request.Payload,
	}
	if request.Unreliable {
		packet.flags |= flagUnreliable
	}
	if request.VaryPath {
		packet.flags |= flagVaried
		packet.attempt = packet.attempt&^variationMask | uint64(request.Variation)
	}
	if request.Service == ServiceLookup { // must end at the nearest account in angle
		packet.progress = route.Start(route.Recovery)
	}
	for _, tag := range request.Avoid[:min(len(request.Avoid), MaxAvoided)] {
		packet.excluded = appendTag(packet.excluded, tag)
	}
	f.counters.originated[request.Service].Increment()
	if request.Service != ServiceLookup && f.isHosted(request.Epoch, request.Target) {
		f.frameBuffer = packet.appendFrame(f.frameBuffer[:0], f.selfTag)
		f.loopback.push(f.frameBuffer)
		return true
	}
	if request.Via != link.NoPeer {
		return f.transmit(now, request.Via, &packet)
	}
	if request.Home != link.NoPeer && f.isUsable(request.Home, &packet) && f.sendToHome(now, request.Home, packet) {
		f.counters.shortcuts.Increment()
		return true
	}
	if request.Scatter {
		if first := f.pickFirstHop(now, request.Epoch, packet); first != link.NoPeer && f.transmit(now, first, &packet) {
			return true
		}
	}
	failure := f.forward(now, request.Epoch, packet)
	if failure == FailureNoRoute {
		f.watchTarget(now, request.Epoch, &packet)
	}
	return failure == 0
}

func (f *Forwarder) isHosted(held *epoch.Epoch, account graph.Index) bool {
	if f.config.Shards != nil {
		if isHosted, isKnown := f.config.Shards.IsHosted(held, account); isKnown {
			return isHosted
		}
	}
	return f.topology.IsHosted(held, account)
}

// canAnswerLookup reports whether packet is an unreliable lookup whose last hop can be saved,
// because this relay has a link to the target's home.
func (f *Forwarder) canAnswerLookup(held *epoch.Epoch, packet *requestPacket) bool {
	if packet.service != ServiceLookup || packet.flags&flagUnreliable == 0 {
		return false
	}
	entry, found := f.topology.GetForwardingTable(held).Get(held.Addresses.Address(packet.target))
	return found && f.isUsable(entry.Peer, packet)
}

func (f *Forwarder) transmit(now clock.Instant, peer link.Peer, packet *requestPacket) bool {
	f.frameBuffer = packet.appendFrame(f.frameBuffer[:0], f.selfTag)
	if packet.flags&flagUnreliable != 0 && len(f.frameBuffer) <= link.MaxUnreliableFrameSize {
		f.links.SendUnreliable(now, peer, f.frameBuffer)
		return true
	}
	// A last hop has no detour that an early acknowledgement could hasten. After earlier hops, though,
	// a later retransmission would lengthen the slowest deliveries.
	if packet.service == ServiceDelivery && packet.progress.Bound == 0 && len(packet.path) == 0 {
		return f.links.SendAwaitingReply(now, peer, f.frameBuffer)
	}
	return f.links.Send(now, peer, f.frameBuffer)
}

func (f *Forwarder) receiveRequest(now clock.Instant, peer link.Peer, body []byte) {
	var packet requestPacket
	switch {
	case packet.decode(body) != nil:
		f.counters.malformed.Increment()
	case packet.path.last() != f.links.Info(peer).Relay.Tag():
		f.counters.forgedPath.Increment()
	case packet.path.contains(f.selfTag):
		f.counters.revisits.Increment()
	case !f.seenAttempts.add(packet.attempt):
		f.counters.repeatedAttempt.Increment()
	default:
		f.routeRequest(now, peer, &packet)
	}
}

// routeRequest delivers, forwards or fails a valid request from peer.
func (f *Forwarder) routeRequest(now clock.Instant, peer link.Peer, packet *requestPacket) {
	held := f.findEpoch(packet.epochTag)
	switch {
	case held == nil:
		f.reportEpochMismatch(now, peer)
		f.fail(now, packet, FailureUnknownEpoch)
	case !isAccount(held, packet.target):
		f.counters.malformed.Increment()
	case !packet.extensions.IsSupported():
		f.fail(now, packet, FailureUnsupported)
	case f.isHosted(held, packet.target) || f.canAnswerLookup(held, packet):
		f.arrive(now, held, packet)
	case packet.path.count() == maxHops:
		f.fail(now, packet, FailureHopLimit)
	case packet.service == ServiceDelivery && f.findSibling(held, packet) != link.NoPeer: // not transit, since it has reached its relay
		f.counters.siblingHandoffs.Increment()
		f.forwardOrEnd(now, held, packet)
	case !f.admitTransit(now, peer, len(packet.payload)):
		f.fail(now, packet, FailureOverloaded)
	default:
		if packet.service < serviceLimit {
			f.counters.transits[packet.service].Increment()
		}
		if packet.service == ServiceTrace {
			f.replyToTrace(now, held, packet)
		}
		f.forwardOrEnd(now, held, packet)
	}
}

// forwardOrEnd passes a request on. Where it cannot, a lookup has arrived and any other request has failed.
func (f *Forwarder) forwardOrEnd(now clock.Instant, held *epoch.Epoch, packet *requestPacket) {
	switch failure := f.forward(now, held, *packet); {
	case failure == FailureNoRoute && packet.service == ServiceLookup && len(packet.path) > 0:
		f.arrive(now, held, packet)
	case failure == FailureNoRoute:
		f.fail(now, packet, f.watchTarget(now, held, packet))
	case failure != 0:
		f.fail(now, packet, failure)
	}
}

func (f *Forwarder) arrive(now clock.Instant, held *epoch.Epoch, packet *requestPacket) {
	if packet.service == ServiceDelivery {
		f.counters.arrivals[packet.progress.Mode].Increment()
	}
	if packet.service == ServiceTrace {
		f.replyToTrace(now, held, packet)
	} else if handler := f.findHandler(packet.service); handler == nil {
		f.fail(now, packet, FailureUnsupported)
	} else {
		handler.HandleRequest(now, Arrival{
			Epoch: held, Target: packet.target, Hops: packet.path.count(),
			Return: f.makeReturnPath(packet), Payload: packet.payload,
		})
	}
}
