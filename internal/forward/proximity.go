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
	// proximityMargin keeps noise in short round trips from lengthening paths.
	proximityMargin = 10 * time.Millisecond
)

// findNearAlternative returns a greedy next hop for a delivery that is almost as close to the
// target as closest, and has under half its round trip.
func (f *Forwarder) findNearAlternative(
	now clock.Instant, held *epoch.Epoch, packet *requestPacket, closest route.Entry, progress route.Progress,
) (route.Entry, route.Progress, bool) {
	maxRoundTrip := f.links.Info(closest.Peer).RoundTrip/2 - proximityMargin
	if maxRoundTrip <= 0 || packet.service == ServiceLookup || progress.Mode != route.Greedy || closest.Account == packet.target {
		return route.Entry{}, progress, false
	}
	bound := min(geometry.Distance(packet.progress.Bound), geometry.Distance(progress.Bound).ShiftLeft(proximityBits))
	return f.topology.Table(held).NextGreedyHop(held.Addresses.Address(packet.target), bound, func(peer link.Peer) bool {
		return peer == link.NoPeer ||
			f.links.Info(peer).RoundTrip < maxRoundTrip && f.isUsable(peer, packet) && !f.isLastChoice(now, peer, packet)
	})
}
