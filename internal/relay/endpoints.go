package relay

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/smallfile"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/udp"
)

const (
	firstMaintenanceInterval = 10 * time.Second
	maxMaintenanceInterval   = 10 * time.Minute
	endpointsFileVersion     = 1
)

// maintainEndpoints does the slow work that keeps the relay findable: it saves some peers' endpoints
// for the next start, checks the receive buffer and has a peer dial back.
func (r *Relay) maintainEndpoints(ctx context.Context) {
	checker := reachabilityChecker{Relay: r}
	defer checker.removeMapping(context.WithoutCancel(ctx))
	saved := rememberedEndpoints{Version: endpointsFileVersion, IPv6Endpoints: r.readEndpointsFile().IPv6Endpoints}
	warnOfOverflow := sync.OnceFunc(func() {
		r.logger.Warn("the UDP receive buffer has overflowed; raise net.core.rmem_max and restart the relay", "required_bytes", udp.BufferSize)
	})
	for interval := firstMaintenanceInterval; clock.Sleep(ctx, interval/2+rand.N(interval)); interval = checker.limitInterval(min(4*interval, maxMaintenanceInterval)) {
		remembered := saved
		r.primary.postCompletion(func(clock.Instant) {
			remembered.Endpoints = r.primary.node.Overlay.ListRememberedEndpoints()
		})
		r.links.readTransport(func(t *transport.Transport) { remembered.IPv6Endpoints = t.ListIPv6Endpoints(remembered.Endpoints) })
		if len(remembered.IPv6Endpoints) == 0 { // as during an outage
			remembered.IPv6Endpoints = saved.IPv6Endpoints
		}
		if len(remembered.Endpoints) > 0 && (!slices.Equal(remembered.Endpoints, saved.Endpoints) || !slices.Equal(remembered.IPv6Endpoints, saved.IPv6Endpoints)) {
			r.writeRememberedEndpoints(remembered)
			saved = remembered
		}
		if r.socket.HasCappedBufferOverflowed() {
			warnOfOverflow()
		}
		local := r.listLocalEndpoints()
		r.links.changeTransport(func(now clock.Instant, t *transport.Transport) { t.SetLocalEndpoints(now, local) })
		checker.checkReachability(ctx)
	}
}

func (r *Relay) listLocalAddresses() (local []netip.Addr) {
	addresses, err := r.platform.Network.ListAddresses()
	if err != nil {
		r.logger.Warn("the addresses of this machine are unknown", "error", err)
	}
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil {
			local = append(local, prefix.Addr().Unmap())
		}
	}
	return local
}

// listLocalEndpoints returns transport.Config.LocalEndpoints.
func (r *Relay) listLocalEndpoints() (endpoints []netip.AddrPort) {
	bound := r.socket.LocalEndpoint()
	if !bound.Addr().IsUnspecified() {
		return []netip.AddrPort{bound}
	}
	for _, address := range r.listLocalAddresses() {
		if address.Is4() || bound.Addr().Is6() {
			endpoints = append(endpoints, netip.AddrPortFrom(address, bound.Port()))
		}
	}
	return endpoints
}

// splitEndpoint splits a HOST:PORT that has been validated.
func splitEndpoint(endpoint string) (host string, port uint16) {
	host, portText, _ := net.SplitHostPort(endpoint)
	number, _ := strconv.ParseUint(portText, 10, 16)
	return host, uint16(number)
}

func (r *Relay) openNames(ctx context.Context) {
	r.names = &nameTable{lookUp: r.platform.Network.LookupNetIP, advertise: r.settings.Advertise, bootstrap: r.settings.Bootstrap}
	if len(r.names.bootstrap) == 0 {
		r.names.bootstrap = r.network.Bootstrap
	}
	r.names.resolveNames(ctx)
}

func (r *Relay) getKnownEndpoints() knownEndpoints {
	return knownEndpoints{r.names.getAdvertised(), r.names.listBootstrap(r.socket.LocalEndpoint()), r.readEndpointsFile()}
}

// followNames passes every change in the addresses of the settings' names to the shards.
func (r *Relay) followNames(ctx context.Context) {
	var problems []string
	for r.names.hasHostNames() {
		previousCount, interval := len(problems), resolveInterval
		problems = r.names.listProblems()
		if len(problems) > previousCount {
			r.logger.Warn("names do not resolve", "problems", problems)
		}
		if len(problems) > 0 {
			interval = resolveRetryInterval
		}
		if !clock.Sleep(ctx, interval/2+rand.N(interval)) {
			return
		}
		if hasChanged := r.names.resolveNames(ctx); hasChanged {
			known := r.getKnownEndpoints()
			r.links.changeTransport(func(now clock.Instant, t *transport.Transport) { t.SetAdvertised(now, known.advertised) })
			r.postToAll(func(now clock.Instant, n *node.Node) { n.Overlay.SetBootstrap(now, known.bootstrap) })
		}
	}
}

type rememberedEndpoints struct {
	Version   int              `json:"version"`
	Endpoints []netip.AddrPort `json:"endpoints"`
	// IPv6Endpoints belong to the same peers, and serve a start without working IPv4.
	IPv6Endpoints []netip.AddrPort `json:"ipv6_endpoints,omitempty"`
}

// readEndpointsFile ignores a missing or damaged file, because the endpoints are only hints.
func (r *Relay) readEndpointsFile() rememberedEndpoints {
	var file rememberedEndpoints
	data, err := smallfile.Read(filepath.Join(r.getDataDirectory(), endpointsFile))
	if err != nil || json.Unmarshal(data, &file) != nil || file.Version != endpointsFileVersion {
		return rememberedEndpoints{}
	}
	return file
}

func (r *Relay) writeRememberedEndpoints(endpoints rememberedEndpoints) {
	err := atomicfile.Write(filepath.Join(r.getDataDirectory(), endpointsFile), 0o600, func(file *os.File) error {
		return json.NewEncoder(file).Encode(endpoints)
	})
	if err != nil {
		r.logger.Warn("peer endpoints were not saved", "error", err)
	}
}
