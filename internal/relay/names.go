package relay

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	resolveTimeout = 5 * time.Second
	// Names are resolved about every resolveInterval, which follows a dynamic DNS record, and every
	// resolveRetryInterval while one fails.
	resolveInterval      = time.Minute
	resolveRetryInterval = 5 * time.Second
)

// nameTable holds the addresses of the HOST:PORT names in a relay's settings. A name keeps its
// last addresses while it does not resolve. It is safe for concurrent use.
type nameTable struct {
	lookUp    func(ctx context.Context, network, host string) ([]netip.Addr, error)
	advertise string // may be empty
	bootstrap []string

	mutex     sync.Mutex
	endpoints map[string][]netip.AddrPort // sorted, so IPv4 comes first
	failures  map[string]error
}

func (t *nameTable) listNames() []string {
	if t.advertise == "" {
		return t.bootstrap
	}
	return append([]string{t.advertise}, t.bootstrap...)
}

// hasHostNames reports whether any name is not an IP address.
func (t *nameTable) hasHostNames() bool {
	return slices.ContainsFunc(t.listNames(), func(name string) bool {
		_, err := netip.ParseAddrPort(name)
		return err != nil
	})
}

// resolveNames resolves all names at the same time, and reports whether any has other addresses than before.
func (t *nameTable) resolveNames(ctx context.Context) (hasChanged bool) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	names := t.listNames()
	results, errs := make([][]netip.AddrPort, len(names)), make([]error, len(names))
	var lookups sync.WaitGroup
	for index, name := range names {
		lookups.Go(func() { results[index], errs[index] = t.resolveName(ctx, name) })
	}
	lookups.Wait()

	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.endpoints
	t.endpoints, t.failures = map[string][]netip.AddrPort{}, map[string]error{}
	for index, name := range names {
		t.endpoints[name] = results[index]
		if errs[index] != nil {
			t.endpoints[name], t.failures[name] = previous[name], errs[index]
		}
	}
	return !maps.EqualFunc(previous, t.endpoints, slices.Equal)
}

func (t *nameTable) resolveName(ctx context.Context, name string) (endpoints []netip.AddrPort, err error) {
	host, port := splitEndpoint(name)
	addresses, err := t.lookUp(ctx, "ip", host)
	for _, address := range addresses {
		endpoints = append(endpoints, netip.AddrPortFrom(address.Unmap(), port))
	}
	slices.SortFunc(endpoints, netip.AddrPort.Compare)
	return endpoints, err
}

// getAdvertised prefers IPv4. It returns the zero endpoint unless advertise is set and has resolved.
func (t *nameTable) getAdvertised() netip.AddrPort {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if endpoints := t.endpoints[t.advertise]; len(endpoints) > 0 {
		return endpoints[0]
	}
	return netip.AddrPort{}
}

// listBootstrap returns the endpoints of the bootstrap relays other than this one, which listens at local.
func (t *nameTable) listBootstrap(local netip.AddrPort) (endpoints []netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, name := range t.bootstrap {
		endpoints = append(endpoints, t.endpoints[name]...)
	}
	return slices.DeleteFunc(endpoints, func(endpoint netip.AddrPort) bool {
		return endpoint == local || slices.Contains(t.endpoints[t.advertise], endpoint)
	})
}

// listProblems returns a sentence for the operator about each name that did not resolve last time.
func (t *nameTable) listProblems() (problems []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(t.failures)) {
		setting := "bootstrap"
		if name == t.advertise {
			setting = "advertise"
		}
		problems = append(problems, fmt.Sprintf("DNS: the %s name %s does not resolve: %v.", setting, name, t.failures[name]))
	}
	return problems
}
