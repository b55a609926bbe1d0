package replica

import (
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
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
		if c.connectInterval > 0 && (o.phase <= phaseFencing || o.isConfirmationAwaited || o.isFailoverBlocked()) {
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
	o.requestLocation(now, m.id, o.membership.hasRelay)
}

// requestLocation asks the named relays among the peers for the endpoint of relay, and a sample of the others.
func (e *environment) requestLocation(now clock.Instant, relay identity.RelayID, isNamedRelay func(identity.RelayID) bool) {
	isNamed := func(_ link.Peer, info link.Info) bool { return isNamedRelay(info.Relay) }
	isUnnamed := func(peer link.Peer, info link.Info) bool { return !isNamed(peer, info) }
	for _, peer := range append(e.samplePeers(locatePeerCount, isNamed), e.samplePeers(locatePeerCount, isUnnamed)...) {
		e.sendLocate(now, peer, relay)
	}
}

func (e *environment) sendLocate(now clock.Instant, peer link.Peer, relay identity.RelayID) {
	e.sendFrame(now, peer, append(beginFrame(e.frame, kindLocate, 0), relay[:]...))
}

// handleLocation passes the answer to a locate frame to both roles.
func (r *Replicator) handleLocation(now clock.Instant, reader *wire.Reader) {
	if located := readMember(reader); reader.Finish() == nil {
		r.owner.handleLocation(located)
		if r.opening == nil {
			r.service.handleLocation(now, located)
		}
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
