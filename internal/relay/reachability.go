package relay

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch/distribution"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/portmap"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// minDialledCount links that peers have opened between two checks outweigh a check whose datagrams came too late.
const minDialledCount = 4

// reachabilityChecker finds out whether peers can dial the relay, and asks the router for a port if they cannot.
type reachabilityChecker struct {
	*Relay
	mapping *portmap.Mapping // nil if there is none
}

// reachabilityReport is the latest check's part of the status.
type reachabilityReport struct{ problem, mapping string }

// checkReachability has peers dial back. A relay leaves its tunnel only if TCP works too, because some
// routers let in any UDP datagram from the address of a linked peer.
func (c *reachabilityChecker) checkReachability(ctx context.Context) {
	if c.mapping != nil && c.mapping.Renew(ctx) != nil {
		c.mapping = nil // the router may have been replaced
	}
	result, err := c.requestDialBack(ctx)
	if err == nil && !result.IsComplete() && c.mapping == nil && c.mayMapPort(result.Endpoint) {
		c.addMapping(ctx)
		if c.mapping != nil {
			result, err = c.requestDialBack(ctx)
		}
	}
	if err != nil {
		return
	}
	var verdict transport.Verdict
	report := reachabilityReport{problem: result.DescribeProblem()}
	switch {
	case !result.UDP:
		verdict.IsUnreachable = true
		c.removeMapping(ctx) // there is another router beyond that one
	case result.TCP:
		verdict.Reached = result.Endpoint
	}
	if c.mapping != nil {
		report.mapping = fmt.Sprintf(", at port %d, which the router forwards on a request by %s", c.mapping.ExternalPort, c.mapping.Protocol)
	}
	c.links.changeTransport(func(now clock.Instant, t *transport.Transport) { t.SetVerdict(now, verdict) })
	c.primary.postCompletion(func(clock.Instant) { c.reachability = report })
}

func (c *reachabilityChecker) requestDialBack(ctx context.Context) (distribution.Reachability, error) {
	_, port := splitEndpoint(cmp.Or(c.settings.Advertise, c.settings.Listen))
	if c.mapping != nil {
		port = c.mapping.ExternalPort
	}
	result, err := c.distribution.CheckReachability(ctx, port)
	c.links.readTransport(func(t *transport.Transport) { result.UDP = t.TakeDialledCount() >= minDialledCount || result.UDP })
	return result, err
}

// mayMapPort requires that peers on the Internet see the relay behind IPv4 NAT. So a relay of a
// test network, or of a private one, sends its router nothing.
func (c *reachabilityChecker) mayMapPort(observed netip.AddrPort) bool {
	return c.settings.Advertise == "" && !c.settings.DisablePortMapping &&
		observed.Addr().Is4() && link.GetScope(observed) == link.ScopePublic && !slices.Contains(c.listLocalAddresses(), observed.Addr())
}

func (c *reachabilityChecker) addMapping(ctx context.Context) {
	seed := c.key.Seed()
	secret := sha256.Sum256(append(seed[:], "hypermesh port mapping"...))
	var err error
	c.mapping, err = portmap.Add(ctx, c.socket.LocalEndpoint().Port(), [12]byte(secret[:]))
	if err != nil {
		c.logger.Debug("the router has mapped no port", "error", err)
	}
}

func (c *reachabilityChecker) removeMapping(ctx context.Context) {
	if c.mapping == nil {
		return
	}
	if err := c.mapping.Remove(ctx); err != nil {
		c.logger.Warn("the router has not removed its port mapping", "port", c.mapping.ExternalPort, "error", err)
	}
	c.mapping = nil
}

// limitInterval shortens the time until the next check, so that the mapping is renewed in time.
func (c *reachabilityChecker) limitInterval(interval time.Duration) time.Duration {
	if c.mapping == nil {
		return interval
	}
	return min(interval, max(c.mapping.Lifetime/3, firstMaintenanceInterval))
}

// addReachability says how the relay is reached. A closed port is a problem unless a tunnel replaces it.
// The caller holds the mutex of the first shard.
func (r *Relay) addReachability(status *client.RelayStatus) {
	var reachability transport.Reachability
	r.links.readTransport(func(t *transport.Transport) { reachability = t.GetReachability() })
	status.Reached = reachability.String()
	if reachability.Obstacle == "" {
		status.Reached += r.reachability.mapping
	}
	if r.reachability.problem != "" && !reachability.Gateway.IsValid() {
		api.AddProblems(status, problem.Problem{Code: problem.PortUnreachable, Message: r.reachability.problem})
	}
}
