package receive

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// loadAndOpen opens a request once its pair can be read without waiting for the disk. Until then it counts as unopened.
func (r *Receiver) loadAndOpen(now clock.Instant, from *Source, sealed sealing.Sealed) {
	var load func()
	if position, mayExist := r.state.PairArchive().LocateArchivedPair(from.recipient, from.sender); mayExist {
		load = r.log.FindLoad(position)
	}
	switch {
	case load == nil:
		r.openRequest(now, from, sealed)
	case r.unopenedBytes >= r.limits.UnopenedBytes:
		r.replier.replyBusy(now, from.route.path, r.counters.unopenedFull)
	default:
		waiting, copied, charge := *from, slices.Clone(sealed), state.ComputeCharge(len(sealed))
		r.unopenedBytes += charge
		r.host.RequestLoad(load, func(now clock.Instant) {
			if r.unopenedBytes -= charge; waiting.recipient.IsServed() {
				r.openRequest(now, &waiting, copied)
			}
		})
	}
}
