package membership

import (
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

// Dialer is the backoff of the attempts to link to a relay.
type Dialer struct {
	connectAt       clock.Instant
	connectInterval time.Duration
	// reportedEndpoint is where a peer has a link to it, if that is not its known endpoint.
	reportedEndpoint netip.AddrPort
}

// dialRelay connects to m if that is due.
func (s *Roster) dialRelay(now clock.Instant, m protocol.Member, d *Dialer) {
	if now >= d.connectAt {
		if d.connectInterval > 0 && (s.Run.Phase <= PhaseFencing || s.isConfirmationAwaited || s.IsFailoverBlocked()) {
			s.locateRelay(now, m, d)
		}
		s.env.Links.Connect(now, m.Endpoint, m.ID)
		d.connectInterval = min(d.connectInterval+time.Second, protocol.MaxContactInterval)
		d.connectAt = s.env.Phase.RoundUp(now.Add(d.connectInterval), time.Second)
	}
	s.Timer.ScheduleRun(d.connectAt)
}

// locateRelay precedes each repeated attempt to connect to an awaited relay, whose endpoint may have
// changed. A relay that has lost its disk does not contact the owner, and none can if the owner has moved.
// A named relay also answers with the statement of the awaited one, if it has that.
func (s *Roster) locateRelay(now clock.Instant, m protocol.Member, d *Dialer) {
	if d.reportedEndpoint.IsValid() {
		s.env.Links.Connect(now, d.reportedEndpoint, m.ID)
		d.reportedEndpoint = netip.AddrPort{}
	}
	s.env.RequestLocation(now, m.ID, s.current.ListRelays())
}

// HandleLocation takes note of where a peer has a link to a named relay.
func (s *Roster) HandleLocation(located protocol.Member) {
	if !s.env.IsEndpointAllowed(located.Endpoint) {
		s.env.Counters.RejectedUnexpected.Increment()
		return
	}
	if r := s.FindRemoteByID(located.ID); r != nil && r.Endpoint != located.Endpoint {
		r.dialer.reportedEndpoint = located.Endpoint
	}
	for _, w := range s.witnesses {
		if w.ID == located.ID && w.Endpoint != located.Endpoint {
			w.dialer.reportedEndpoint = located.Endpoint
		}
	}
}

// RedialMembers skips the backoff of every remote.
func (s *Roster) RedialMembers() {
	for _, r := range s.remotes {
		r.dialer.connectAt = 0
	}
	s.Timer.RequestRun()
}
