package forward

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	// proximityBits admits entries with up to about twice the angular gap of the closest one.
	// journal/hedging-and-proximity.md compares other values.
	proximityBits = 2
	// tunnelProximityBits admits 16 times the gap if the closest entry is behind a gateway.
	tunnelProximityBits = 8
	// proximityMargin keeps noise in short round trips from lengthening paths.
	proximityMargin = 10 * time.Millisecond
)

// describeAlternative returns the round trip below which another peer is preferred to closest, and by how
// many bits its entry may be further. A gateway at most doubles a round trip, so a tunnelled peer yields to
// any that is clearly nearer. Its own next hop is often tunnelled too, so it yields to more distant entries.
func describeAlternative(closest link.Info) (maxRoundTrip time.Duration, bits uint8) {
	if !closest.Server.IsValid() {
		return closest.RoundTrip - 2*proximityMargin, tunnelProximityBits
	}
	return closest.RoundTrip/2 - proximityMargin, proximityBits
}

// findNearAlternative returns a greedy next hop for a delivery that is almost as close to the
// target as closest, and has a much shorter round trip.
func (f *Forwarder) findNearAlternative(
	now clock.Instant, held *epoch.Epoch, packet *requestPacket, closest route.Entry, progress route.Progress,
) (route.Entry, route.Progress, bool) {
	maxRoundTrip, bits := describeAlternative(f.links.Info(closest.Peer))
	if maxRoundTrip <= 0 || packet.service == ServiceLookup || progress.Mode != route.Greedy || closest.Account == packet.target {
		return route.Entry{}, progress, false
	}
	bound := min(geometry.Distance(packet.progress.Bound), geometry.Distance(progress.Bound).ShiftLeft(bits))
	return f.topology.GetForwardingTable(held).NextGreedyHop(held.Addresses.Address(packet.target), bound, func(peer link.Peer) bool {
		return peer == link.NoPeer ||
			f.links.Info(peer).RoundTrip < maxRoundTrip && f.isUsable(peer, packet) && !f.isLastChoice(now, peer, packet)
	})
}
