package forward

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// VariationDeflects is a bit of Request.Variation. Where only the avoided half of the relays makes
// progress, such an attempt goes on from a pseudorandom peer in the other half.
const VariationDeflects = 1 << 15

// maxDeflectedHops is the path length from which an attempt is no longer deflected.
// The routine probes of absent targets are unreliable, and would always reach that length. They get about one deflection.
const maxDeflectedHops, maxUnreliableDeflectedHops = 12, 5

// maxScannedPeers bounds the search for a peer without accounts.
const maxScannedPeers = 64

// isInAvoidedHalf gives the same result at every hop. See Request.Variation.
func (p *requestPacket) isInAvoidedHalf(peer link.Info) bool {
	variation := p.attempt & variationMask
	return fixed.Hash(variation/2^uint64(peer.Relay.Tag()))%2 == variation%2
}

// suspectsEntry reports whether the packet is a retry that has the claim of its next hop checked. Most retries
// are for offline recipients, so only one in retrySampleInterval suspects an entry for another account.
func (p *requestPacket) suspectsEntry(entry route.Entry) bool {
	const retrySampleInterval = 16
	return p.flags&flagVaried != 0 && (entry.Account == p.target || fixed.Hash(p.attempt)%retrySampleInterval == 0)
}

func (f *Forwarder) isAvoided(peer link.Peer, packet *requestPacket) bool {
	return packet.flags&flagVaried != 0 && peer != link.NoPeer && packet.isInAvoidedHalf(f.links.Info(peer))
}

// findDeflection returns the next hop of a packet that can make progress only through bestPeer.
func (f *Forwarder) findDeflection(now clock.Instant, held *epoch.Epoch, packet *requestPacket, bestPeer link.Peer) (route.Entry, bool) {
	if packet.attempt&VariationDeflects == 0 || packet.path.count() >= maxDeflectedHops || !f.isAvoided(bestPeer, packet) {
		return route.Entry{}, false
	}
	if packet.flags&flagUnreliable != 0 && packet.path.count() >= maxUnreliableDeflectedHops {
		return route.Entry{}, false
	}
	return f.pickRandomEntry(held, packet, func(peer link.Peer) bool { return f.isLastChoice(now, peer, packet) })
}

// pickFirstHop returns a pseudorandom peer at which a scattered attempt starts, or link.NoPeer. A peer
// without accounts has no entry, but may be the only one that reaches the target. Such peers get every
// second deflecting pair of variations, and all attempts if no entry is usable.
// packet is a copy, because a pointer would move the packet of every Send to the heap.
func (f *Forwarder) pickFirstHop(now clock.Instant, held *epoch.Epoch, packet requestPacket) link.Peer {
	entry, found := f.pickRandomEntry(held, &packet, func(peer link.Peer) bool { return f.isBusy(now, peer) })
	const emptyPeerBits = VariationDeflects | 2
	if packet.flags&flagVaried == 0 || found && packet.attempt&emptyPeerBits != emptyPeerBits {
		return entry.Peer
	}
	chosen, highestScore, scannedCount := entry.Peer, uint64(0), 0
	for peer := range f.links.Peers() {
		score := fixed.Hash(packet.attempt&variationMask ^ uint64(f.links.Info(peer).Relay.Tag()))
		if score > highestScore && f.topology.IsEmptyPeer(peer) && f.isUsable(peer, &packet) && !f.isBusy(now, peer) {
			chosen, highestScore = peer, score
		}
		if scannedCount++; scannedCount == maxScannedPeers {
			break
		}
	}
	return chosen
}

// pickRandomEntry returns the first entry of a usable peer from a pseudorandom angle onwards. Attempts
// with the same variation get the same angle. It gives up after route.MaxUnusableEntries.
func (f *Forwarder) pickRandomEntry(held *epoch.Epoch, packet *requestPacket, isExcluded func(link.Peer) bool) (route.Entry, bool) {
	seed := packet.attempt
	if packet.flags&flagVaried != 0 {
		seed &= variationMask
	}
	cursor := f.topology.GetForwardingTable(held).Seek(geometry.Angle(fixed.Hash(seed^uint64(f.selfTag))), true)
	for range route.MaxUnusableEntries {
		entry, exists := cursor.Next()
		if !exists {
			break
		}
		if entry.Peer != link.NoPeer && entry.Peer != route.Unbound && f.isUsable(entry.Peer, packet) && !isExcluded(entry.Peer) {
			return entry, true
		}
	}
	return route.Entry{}, false
}
