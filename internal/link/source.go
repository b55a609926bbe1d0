package link

import "net/netip"

// GetSource returns the addresses that count as one client: an IPv4 address, or an IPv6 /64.
func GetSource(endpoint netip.AddrPort) netip.Prefix {
	address := endpoint.Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64)) // the length is in range
	return source
}
