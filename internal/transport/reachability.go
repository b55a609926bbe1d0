package transport

import (
	"fmt"
	"net/netip"
)

// Reachability says how other relays open links to this one.
type Reachability struct {
	// Obstacle is why they cannot dial it directly, or "".
	Obstacle string
	// Gateway is the endpoint of the peer that passes their datagrams on, if there is one.
	Gateway netip.AddrPort
}

// GetReachability describes how the relay is reached at present.
func (t *Transport) GetReachability() (reachability Reachability) {
	if t.tunnel.gateway != nil {
		reachability.Gateway = t.GetOwnEndpoint()
	}
	switch {
	case t.sizeTests[familyIPv4].isFiltered && !t.isDialable(), t.sizeTests[familyIPv6].isFiltered && t.usesStreams():
		reachability.Obstacle = "its network drops UDP datagrams of 1,200 bytes"
	case t.usesStreams():
		reachability.Obstacle = "no UDP datagram has arrived, so it uses TCP"
	case t.lostFamilies == familyIPv4 && !t.isDialable():
		reachability.Obstacle = "no IPv4 datagram arrives any more"
	case !t.isDialable():
		reachability.Obstacle = "it is behind NAT or a firewall"
	case t.needsTunnel() || reachability.Gateway.IsValid():
		reachability.Obstacle = "it has no IPv4 address"
	}
	return reachability
}

func (r Reachability) String() string {
	switch {
	case r.Obstacle == "":
		return "directly"
	case r.Gateway.IsValid():
		return fmt.Sprintf("through a tunnel at %s, because %s", r.Gateway, r.Obstacle)
	}
	return fmt.Sprintf("only over its own links, because %s and no peer has granted a tunnel", r.Obstacle)
}
