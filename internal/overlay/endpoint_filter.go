package overlay

import (
	"net/netip"
	"slices"
)

// addressScope says from how far an address can be reached.
type addressScope uint8

const (
	scopeNone addressScope = iota // not the address of one host, or valid on one link only
	scopeLoopback
	scopePrivate
	scopePublic
)

// unroutedPrefixes are not routed on the Internet, although netip.Addr.IsPrivate is false for them.
var unroutedPrefixes = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"), // carrier-grade NAT, and many VPNs
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("64:ff9b:1::/48"),
	netip.MustParsePrefix("fec0::/10"),
}

// nat64Prefix holds an IPv4 address in its last 4 bytes.
var nat64Prefix = netip.MustParsePrefix("64:ff9b::/96")

func classifyAddress(address netip.Addr) addressScope {
	address = address.Unmap().WithZone("")
	if nat64Prefix.Contains(address) {
		address = netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	switch {
	case address.IsLoopback():
		return scopeLoopback
	case !address.IsGlobalUnicast():
		return scopeNone
	case address.IsPrivate() || slices.ContainsFunc(unroutedPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) }):
		return scopePrivate
	}
	return scopePublic
}

// isEndpointAllowed reports whether endpoint is reachable from as far as the widest of own and
// bootstrap. So private or loopback endpoints are allowed only in a network that is private or on
// one machine as a whole, and one misresolved bootstrap name changes nothing.
func isEndpointAllowed(endpoint, own netip.AddrPort, bootstrap []netip.AddrPort) bool {
	networkScope := classifyAddress(own.Addr())
	for _, reference := range bootstrap {
		networkScope = max(networkScope, classifyAddress(reference.Addr()))
	}
	if networkScope == scopeNone {
		networkScope = scopePublic
	}
	return classifyAddress(endpoint.Addr()) >= networkScope
}

// IsEndpointAllowed reports whether this relay may dial an endpoint that a peer named. It keeps
// peers from directing handshakes into the relay's host or private network.
func (o *Overlay) IsEndpointAllowed(endpoint netip.AddrPort) bool {
	return isEndpointAllowed(endpoint, o.discovery.ownEndpoint, o.discovery.bootstrap)
}
