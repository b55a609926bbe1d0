package relay

import (
	"cmp"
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
	"mosaiccommons.example/hypermesh/internal/udp"
)

const (
	resolveTimeout           = 5 * time.Second
	firstMaintenanceInterval = 10 * time.Second
	maxMaintenanceInterval   = 10 * time.Minute
	endpointsFileVersion     = 1
)

// maintainEndpoints does the slow work that keeps the relay findable: it follows the DNS names of
// bootstrap relays, saves some peers' endpoints for the next start, checks the receive buffer and has
// a peer dial back.
func (r *Relay) maintainEndpoints(ctx context.Context) {
	var saved []netip.AddrPort
	warnOfOverflow := sync.OnceFunc(func() {
		r.logger.Warn("the UDP receive buffer has overflowed; raise net.core.rmem_max and restart the relay", "required_bytes", udp.BufferSize)
	})
	for interval := firstMaintenanceInterval; clock.Sleep(ctx, interval/2+rand.N(interval)); interval = min(4*interval, maxMaintenanceInterval) {
		bootstrap, remembered := r.resolveBootstrap(ctx), saved
		if len(bootstrap) > 0 {
			r.postToAll(func(now clock.Instant, n *node.Node) { n.Overlay.SetBootstrap(now, bootstrap) })
		}
		r.primary.post(func(clock.Instant) { remembered = r.primary.node.Overlay.ListRememberedEndpoints() })
		if len(remembered) > 0 && !slices.Equal(remembered, saved) {
			r.writeRememberedEndpoints(remembered)
			saved = remembered
		}
		if r.socket.HasCappedBufferOverflowed() {
			warnOfOverflow()
		}
		r.checkReachability(ctx)
	}
}

func (r *Relay) checkReachability(ctx context.Context) {
	_, port := splitEndpoint(cmp.Or(r.settings.Advertise, r.settings.Listen))
	if reachability, err := r.distribution.CheckReachability(ctx, port); err == nil {
		r.primary.post(func(clock.Instant) { r.reachabilityProblem = reachability.DescribeProblem() })
	}
}

// splitEndpoint splits a HOST:PORT that has been validated.
func splitEndpoint(endpoint string) (host string, port uint16) {
	host, portText, _ := net.SplitHostPort(endpoint)
	number, _ := strconv.ParseUint(portText, 10, 16)
	return host, uint16(number)
}

func (r *Relay) listBootstrapNames() []string {
	if len(r.settings.Bootstrap) > 0 {
		return r.settings.Bootstrap
	}
	return r.network.Bootstrap
}

// resolveBootstrap returns the addresses of the bootstrap relays other than this one.
func (r *Relay) resolveBootstrap(ctx context.Context) (endpoints []netip.AddrPort) {
	for _, name := range r.listBootstrapNames() {
		if name != r.settings.Advertise {
			endpoints = append(endpoints, r.resolveEndpoint(ctx, name)...)
		}
	}
	return slices.DeleteFunc(endpoints, func(endpoint netip.AddrPort) bool { return endpoint == r.socket.LocalEndpoint() })
}

// resolveAdvertised returns the zero endpoint unless Settings.Advertise is set and resolves.
// It prefers IPv4, which every peer can dial.
func (r *Relay) resolveAdvertised(ctx context.Context) netip.AddrPort {
	if r.settings.Advertise != "" {
		if endpoints := r.resolveEndpoint(ctx, r.settings.Advertise); len(endpoints) > 0 {
			return slices.MinFunc(endpoints, netip.AddrPort.Compare)
		}
	}
	return netip.AddrPort{}
}

func (r *Relay) resolveEndpoint(ctx context.Context, name string) (endpoints []netip.AddrPort) {
	host, port := splitEndpoint(name)
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		r.logger.Warn("endpoint does not resolve", "endpoint", name, "error", err)
	}
	for _, address := range addresses {
		endpoints = append(endpoints, netip.AddrPortFrom(address.Unmap(), port))
	}
	return endpoints
}

type rememberedEndpoints struct {
	Version   int              `json:"version"`
	Endpoints []netip.AddrPort `json:"endpoints"`
}

// readRememberedEndpoints ignores a missing or damaged file, because the endpoints are only hints.
func (r *Relay) readRememberedEndpoints() []netip.AddrPort {
	var file rememberedEndpoints
	data, err := smallfile.Read(filepath.Join(r.getDataDirectory(), endpointsFile))
	if err != nil || json.Unmarshal(data, &file) != nil || file.Version != endpointsFileVersion {
		return nil
	}
	return file.Endpoints
}

func (r *Relay) writeRememberedEndpoints(endpoints []netip.AddrPort) {
	err := atomicfile.Write(filepath.Join(r.getDataDirectory(), endpointsFile), 0o600, func(file *os.File) error {
		return json.NewEncoder(file).Encode(rememberedEndpoints{endpointsFileVersion, endpoints})
	})
	if err != nil {
		r.logger.Warn("peer endpoints were not saved", "error", err)
	}
}
