package forward

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// forward sends packet to its next hop. It returns 0, or the reason why there is none.
func (f *Forwarder) forward(now clock.Instant, held *epoch.Epoch, packet requestPacket) Failure {
	if sibling := f.findSibling(held, &packet); sibling != link.NoPeer {
		if !f.transmit(now, sibling, &packet) {
			return FailureOverloaded
		}
		return 0
	}
	entry, progress, found := f.chooseNextHop(now, held, &packet)
	if !found {
		if packet.service == ServiceDelivery {
			f.topology.ReportDeadEnd(now, held, packet.target)
		}
		return FailureNoRoute
	}
	if near, nearProgress, exists := f.findNearAlternative(now, held, &packet, entry, progress); exists {
		entry, progress = near, nearProgress
	}
	if f.deferRequest(now, entry.Peer, &packet) {
		return 0
	}
	packet.progress = progress
	if !f.transmit(now, entry.Peer, &packet) {
		f.markBusy(entry.Peer, now.Add(busyPeriod))
		return FailureOverloaded
	}
	if entry.Account == packet.target && f.isSlowPeer(entry.Peer) {
		f.reportQueued(now, &packet)
	}
	if entry.Flags&route.Verified == 0 && packet.service != ServiceLookup { // a lookup's result is verified instead
		f.topology.VerifyEntry(now, held, entry, packet.suspectsEntry(entry))
	}
	return 0
}

// findSibling returns the usable link to the shard of this relay that hosts the target, or link.NoPeer.
func (f *Forwarder) findSibling(held *epoch.Epoch, packet *requestPacket) link.Peer {
	if f.config.Shards != nil {
		if sibling := f.config.Shards.FindSibling(held, packet.target); sibling != link.NoPeer && f.isUsable(sibling, packet) {
			return sibling
		}
	}
	return link.NoPeer
}

// chooseNextHop applies the routing rule to the responsive peers. A last choice is passed over
// unless it hosts the target or nothing else makes progress. For a disputed target, a varied attempt requires
// a verified claim for that exception, or false entries under ever new relay keys would attract every retry.
// As a last resort a delivery is queued for a silent host of the target, because the link retransmits and no
// other relay can take its place.
func (f *Forwarder) chooseNextHop(now clock.Instant, held *epoch.Epoch, packet *requestPacket) (route.Entry, route.Progress, bool) {
	table, target := f.topology.GetForwardingTable(held), held.Addresses.Address(packet.target)
	entry, progress, found := table.NextHop(target, packet.progress, func(peer link.Peer) bool {
		return f.isUsable(peer, packet)
	})
	isTargetAvoided := found && entry.Account == packet.target && entry.Flags&route.Verified == 0 &&
		f.isAvoided(entry.Peer, packet) && f.topology.IsDisputed(entry.Account)
	if isTargetAvoided && packet.service != ServiceLookup {
		f.topology.VerifyEntry(now, held, entry, true)
	}
	if isTargetAvoided || found && entry.Account != packet.target && f.isLastChoice(now, entry.Peer, packet) {
		alternative, alternativeProgress, exists := table.NextHop(target, packet.progress, func(peer link.Peer) bool {
			return f.isUsable(peer, packet) && !f.isLastChoice(now, peer, packet)
		})
		if exists {
			return alternative, alternativeProgress, true
		}
		if deflection, exists := f.findDeflection(now, held, packet, entry.Peer); exists {
			f.counters.deflections.Increment()
			return deflection, route.Start(packet.progress.Mode), true
		}
	}
	if !found && packet.service != ServiceLookup {
		host, exists := table.Get(target)
		if exists && host.Peer != link.NoPeer && f.canQueue(now, host.Peer, packet) {
			return host, route.Progress{Mode: packet.progress.Mode}, true
		}
	}
	return entry, progress, found
}

// canQueue reports whether packet may wait on the link to the silent host of its target. On a dormant link, or behind
// a long queue, it fails instead, so that the senders of a popular account wait for a hint and do not retry.
func (f *Forwarder) canQueue(now clock.Instant, host link.Peer, packet *requestPacket) bool {
	const maxQueuedBytes, maxSilence = 64 << 10, 2 * time.Second
	info := f.links.Info(host)
	isStuck := info.Dormant || f.links.Backlog(host) > maxQueuedBytes && now.Sub(info.LastHeard) > maxSilence
	return !isStuck && !f.getPeerState(host).isClosing && !packet.excludesPeer(info)
}

// isLastChoice reports whether peer is busy, or is in the half of all relays that a varied attempt
// avoids. Paths to one target converge, so a relay near it that drops requests is on nearly all of
// them, wherever they start.
func (f *Forwarder) isLastChoice(now clock.Instant, peer link.Peer, packet *requestPacket) bool {
	return f.isBusy(now, peer) || f.isAvoided(peer, packet)
}

func (f *Forwarder) isUsable(peer link.Peer, packet *requestPacket) bool {
	if peer == link.NoPeer { // hosted accounts do not count at the origin of a lookup
		return packet.service != ServiceLookup || len(packet.path) > 0
	}
	info := f.links.Info(peer)
	return !info.Silent && !f.getPeerState(peer).isClosing && !packet.excludesPeer(info)
}

func (p *requestPacket) excludesPeer(peer link.Info) bool {
	return p.path.contains(peer.Relay.Tag()) || p.excluded.contains(peer.Relay.Tag())
}

// sendToHome makes the last hop to peer. If peer does not host the target, it routes the request on.
func (f *Forwarder) sendToHome(now clock.Instant, peer link.Peer, packet requestPacket) bool {
	if f.deferRequest(now, peer, &packet) {
		return true
	}
	packet.progress.Bound = 0
	isSent := f.transmit(now, peer, &packet)
	if isSent && f.isSlowPeer(peer) {
		f.reportQueued(now, &packet)
	}
	return isSent
}
