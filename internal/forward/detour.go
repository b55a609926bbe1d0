package forward

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// maxDetoursPerSilence keeps a stall on a busy link from doubling that link's load elsewhere.
// The link retransmits the remaining requests, and their origins retry them.
const maxDetoursPerSilence = 256

// detourUnacknowledged sends the requests that peer has not acknowledged to the next-best neighbour.
func (f *Forwarder) detourUnacknowledged(now clock.Instant, peer link.Peer, down bool) {
	if f.links.Info(peer).Silent && f.config.GetCongestion(now).IsPresent() {
		return // the origins retry, within their budgets
	}
	var packets []requestPacket
	for position, frame := range f.links.Unacknowledged(peer) {
		kind, body := splitFrame(frame)
		isRepeated := position <= f.getPeerState(peer).detouredThrough
		if kind != kindRequest || isRepeated && !down {
			continue
		}
		f.getPeerState(peer).detouredThrough = max(position, f.getPeerState(peer).detouredThrough)
		var packet requestPacket
		// The origin of a request that was reported as queued waits for the link, so it must learn that the link is gone.
		if packet.decode(slices.Clone(body)) == nil && (!isRepeated || packet.isAtLastHop()) {
			packet.path = packet.path.withoutLast()
			packets = append(packets, packet)
		}
		if len(packets) == maxDetoursPerSilence && !down {
			break
		}
	}
	for index := range packets {
		if held := f.findEpoch(packets[index].epochTag); held != nil {
			f.detourRequest(now, held, peer, down, &packets[index])
		}
	}
}

func (p *requestPacket) isAtLastHop() bool {
	return p.progress.Bound == 0 && p.service != ServiceLookup
}

func (f *Forwarder) detourRequest(now clock.Instant, held *epoch.Epoch, peer link.Peer, down bool, packet *requestPacket) {
	lastHop := packet.isAtLastHop()
	switch {
	case down && !f.links.Info(peer).Silent:
		// The peer restarted or closed the link, so it may well be reachable through other relays.
	case lastHop && down:
		f.fail(now, packet, FailureNoRoute)
		return
	case lastHop: // peer hosts the target, so only the link's retransmissions can help
		f.reportQueued(now, packet)
		return
	case packet.excluded.count() == maxExcluded:
		f.fail(now, packet, FailureHopLimit)
		return
	default:
		packet.excluded = appendTag(packet.excluded, f.links.Info(peer).Relay.Tag())
	}
	// The frame holds the bound that peer's entry set, which no other entry beats. The bound
	// that the request arrived with is not needed: it is the measure of an account hosted
	// here, and the next hop must beat every such account anyway.
	packet.progress = route.Start(packet.progress.Mode)
	f.counters.detours.Increment()
	f.forwardOrEnd(now, held, packet)
}
