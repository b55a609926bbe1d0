package replica

import (
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// connector is the backoff of the attempts to link to a relay.
type connector struct {
	connectAt       clock.Instant
	connectInterval time.Duration
	// reportedEndpoint is where a peer has a link to it, if that is not its known endpoint.
	reportedEndpoint netip.AddrPort
}

func (o *owner) connectMember(now clock.Instant, m member, c *connector) {
	if now >= c.connectAt {
		if c.connectInterval > 0 && (o.phase <= phaseFencing || o.isConfirmationAwaited) {
			o.locateMember(now, m, c)
		}
		o.Links.Connect(now, m.endpoint, m.id)
		c.connectInterval = min(c.connectInterval+time.Second, maxContactInterval)
		c.connectAt = now.Add(c.connectInterval).RoundUp(time.Second)
	}
	o.scheduleReview(c.connectAt)
}

// locateMember precedes each repeated attempt to connect to an awaited relay, whose endpoint may have
// changed. A relay that has lost its disk does not contact the owner, and none can if the owner has moved.
// A named relay also answers with the statement of the awaited one, if it has that.
func (o *owner) locateMember(now clock.Instant, m member, c *connector) {
	if c.reportedEndpoint.IsValid() {
		o.Links.Connect(now, c.reportedEndpoint, m.id)
		c.reportedEndpoint = netip.AddrPort{}
	}
	isNamed := func(_ link.Peer, info link.Info) bool { return o.membership.hasRelay(info.Relay) }
	isUnnamed := func(peer link.Peer, info link.Info) bool { return !isNamed(peer, info) }
	for _, peer := range append(o.samplePeers(locatePeerCount, isNamed), o.samplePeers(locatePeerCount, isUnnamed)...) {
		o.sendFrame(now, peer, append(beginFrame(o.frame, kindLocate, 0), m.id[:]...))
	}
}

func (o *owner) handleLocation(located member) {
	if !o.IsEndpointAllowed(located.endpoint) {
		o.counters.rejectedUnexpected.Increment()
		return
	}
	if r := o.findRemoteByID(located.id); r != nil && r.endpoint != located.endpoint {
		r.reportedEndpoint = located.endpoint
	}
	for _, w := range o.witnesses {
		if w.id == located.id && w.endpoint != located.endpoint {
			w.reportedEndpoint = located.endpoint
		}
	}
}
