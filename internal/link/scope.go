package link

import "net/netip"

// Scope says from where an IP address can be reached. A greater Scope is wider.
type Scope uint8

// The scopes of an endpoint.
const (
	ScopeNone    Scope = iota // not a unicast endpoint that can be dialled
	ScopeHost                 // loopback
	ScopePrivate              // a local network, or a provider's network behind carrier-grade NAT
	ScopePublic
)

var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10") // RFC 6598

// GetScope returns the Scope of endpoint.
func GetScope(endpoint netip.AddrPort) Scope {
	address := endpoint.Addr().Unmap()
	switch {
	case endpoint.Port() == 0:
		return ScopeNone
	case address.IsLoopback():
		return ScopeHost
	case !address.IsGlobalUnicast():
		return ScopeNone
	case address.IsPrivate() || sharedAddressSpace.Contains(address):
		return ScopePrivate
	}
	return ScopePublic
}
