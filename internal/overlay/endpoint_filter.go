package overlay

import (
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/link"
)

// isEndpointAllowed reports whether endpoint is reachable from as far as the widest of own and
// bootstrap. So private or loopback endpoints are allowed only in a network that is private or on
// one machine as a whole, and one misresolved bootstrap name changes nothing.
func isEndpointAllowed(endpoint, own netip.AddrPort, bootstrap []netip.AddrPort) bool {
	networkScope := link.GetScope(own)
	for _, reference := range bootstrap {
		networkScope = max(networkScope, link.GetScope(reference))
	}
	if networkScope == link.ScopeNone {
		networkScope = link.ScopePublic
	}
	return link.GetScope(endpoint) >= networkScope
}
