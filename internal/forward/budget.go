package forward

import (
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	busyPeriod     = time.Second // how long one busy notice holds
	minRequestCost = 512         // bytes; stands for the processing cost of a small request
	// A peer whose silence has ended is probably saturated or catching up, and too slow to say so.
	busyPeriodAfterSilence = 10 * time.Second
)

// Limits bound the work that a relay does for other relays' accounts.
type Limits struct {
	// TransitBytesPerSecond is the transit budget. A request counts as at least 512 bytes.
	TransitBytesPerSecond int `json:"transit_bytes_per_second"`
}

// DefaultLimits returns a budget several hundred times a typical relay's transit traffic.
func DefaultLimits() Limits { return Limits{TransitBytesPerSecond: 16 << 20} }

// Validate returns an error that names the first invalid field.
func (l Limits) Validate() error {
	if l.TransitBytesPerSecond < MaxPayloadSize {
		return fmt.Errorf("transit_bytes_per_second is %d, expected at least %d", l.TransitBytesPerSecond, MaxPayloadSize)
	}
	return nil
}

// computeTransitBurst returns one second of budget, or enough for a few of the largest requests.
func computeTransitBurst(limits Limits) float64 {
	return float64(max(limits.TransitBytesPerSecond, 4*MaxPayloadSize))
}

// admitTransit charges a request from peer to the transit budget. Once half of the burst is
// spent, peers are asked to route around this relay while the other half carries what is in flight.
func (f *Forwarder) admitTransit(now clock.Instant, peer link.Peer, payloadSize int) bool {
	state := f.getPeerState(peer)
	if f.transitBudget.Available(now) < computeTransitBurst(f.config.Limits)/2 && now >= state.nextBusyNotice {
		state.nextBusyNotice = now.Add(busyPeriod / 2)
		f.counters.busyNotices.Increment()
		f.links.SendUnreliable(now, peer, []byte{byte(link.ProtocolForward), byte(kindBusy)})
	}
	return f.transitBudget.Take(now, float64(max(payloadSize, minRequestCost)))
}

// NewTransitBudget returns a full budget, in bytes. A gateway has a second one for the datagrams of its tunnels.
func NewTransitBudget(limits Limits) ratelimit.Bucket {
	return ratelimit.NewBucket(float64(limits.TransitBytesPerSecond), computeTransitBurst(limits))
}

// admitResponse charges a response to the transit budget. Dropping one wastes the work already
// done for its request, so responses may overdraw the budget by one burst.
func (f *Forwarder) admitResponse(now clock.Instant, size int) bool {
	if f.transitBudget.Available(now) < -computeTransitBurst(f.config.Limits) {
		f.counters.responseOverBudget.Increment()
		return false
	}
	f.transitBudget.Charge(now, float64(size))
	return true
}

func (f *Forwarder) markBusy(peer link.Peer, until clock.Instant) {
	state := f.getPeerState(peer)
	state.busyUntil = max(state.busyUntil, until)
}

func (f *Forwarder) isBusy(now clock.Instant, peer link.Peer) bool {
	return now < f.getPeerState(peer).busyUntil
}
