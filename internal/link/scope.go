package link

import (
	"net/netip"
	"slices"
)

// Scope says from where an IP address can be reached. A greater Scope is wider.
type Scope uint8

// The scopes of an endpoint.
const (
	ScopeNone    Scope = iota // not a unicast endpoint that can be dialled
	ScopeHost                 // loopback
	ScopePrivate              // a local network, or a provider's network behind carrier-grade NAT
	ScopePublic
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

// GetScope returns the Scope of endpoint.
func GetScope(endpoint netip.AddrPort) Scope {
	address := endpoint.Addr().Unmap().WithZone("")
	if nat64Prefix.Contains(address) {
		address = netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	switch {
	case endpoint.Port() == 0:
		return ScopeNone
	case address.IsLoopback():
		return ScopeHost
	case !address.IsGlobalUnicast():
		return ScopeNone
	case address.IsPrivate() || slices.ContainsFunc(unroutedPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) }):
		return ScopePrivate
	}
	return ScopePublic
}
