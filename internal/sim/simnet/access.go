package simnet

import (
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// Access is the kind of a host's connection to the network.
type Access uint8

// The kinds of access.
const (
	Public    Access = iota // over IPv4
	DualStack               // public over IPv4 and IPv6
	IPv6Only
	// PreservingNAT gives the host one outside port, and lets in only what answers the host's datagrams.
	PreservingNAT
	SymmetricNAT // is like PreservingNAT, with another outside port for each destination
	NoUDP        // only outward TCP connections work
)

const (
	listenPort       = 7400
	streamSourcePort = 1000 // of every TCP connection; mapped ports are above listenPort
	mappingTimeout   = 30 * time.Second
)

// mapping is a router's state for one remote endpoint.
type mapping struct {
	port   uint16
	usedAt clock.Instant // by an outgoing datagram
}

// SetAccess must precede the start of the host's process. Host.Endpoint is then its router's.
func (h *Host) SetAccess(access Access) {
	h.access, h.mappings = access, map[netip.AddrPort]mapping{}
	if access == DualStack || access == IPv6Only {
		h.network.byEndpoint[h.GetIPv6Endpoint()] = h
	}
}

// GetIPv6Endpoint returns the endpoint that the host has with access DualStack or IPv6Only.
func (h *Host) GetIPv6Endpoint() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0: 0xfd, 13: byte(h.Index >> 16), 14: byte(h.Index >> 8), 15: byte(h.Index)}), listenPort)
}

// ListLocalEndpoints returns transport.Config.LocalEndpoints.
func (h *Host) ListLocalEndpoints() []netip.AddrPort {
	switch h.access {
	case Public:
		return nil // its address may change
	case DualStack:
		return []netip.AddrPort{h.Endpoint, h.GetIPv6Endpoint()}
	case IPv6Only:
		return []netip.AddrPort{h.GetIPv6Endpoint()}
	}
	return []netip.AddrPort{netip.MustParseAddrPort("192.168.0.2:7400")}
}

// CanDial reports whether the kinds of access let h open a TCP connection to endpoint.
func (h *Host) CanDial(endpoint netip.AddrPort) bool {
	target := h.network.byEndpoint[endpoint]
	return target != nil && target.access <= IPv6Only && h.hasFamily(endpoint) && target.hasFamily(endpoint)
}

func (h *Host) hasFamily(endpoint netip.AddrPort) bool {
	return h.access == DualStack || endpoint.Addr().Is6() == (h.access == IPv6Only)
}

// findHostByAddress ignores the port, which a router may have chosen.
func (n *Network) findHostByAddress(endpoint netip.AddrPort) *Host {
	return n.byEndpoint[netip.AddrPortFrom(endpoint.Addr(), listenPort)]
}

// mapSource returns the source of a datagram for destination, or false if it cannot leave.
func (h *Host) mapSource(destination netip.AddrPort) (source netip.AddrPort, canLeave bool) {
	switch {
	case h.access == NoUDP || !h.hasFamily(destination):
		return source, false
	case destination.Addr().Is6():
		return h.GetIPv6Endpoint(), true
	case h.access < PreservingNAT:
		return h.Endpoint, true
	}
	current := h.mappings[destination]
	if h.access == PreservingNAT {
		current.port = listenPort
	} else if current.port == 0 || h.Now().Sub(current.usedAt) > mappingTimeout {
		current.port = listenPort + 1 + uint16(h.random.IntN(50_000))
	}
	h.mappings[destination] = mapping{current.port, h.Now()}
	return netip.AddrPortFrom(h.Endpoint.Addr(), current.port), true
}

// admitsDatagram reports whether a datagram from source reaches the host's socket.
func (h *Host) admitsDatagram(source, destination netip.AddrPort) bool {
	if h.access < PreservingNAT {
		return destination.Port() == listenPort && h.hasFamily(destination)
	}
	current := h.mappings[source]
	return current.port == destination.Port() && h.Now().Sub(current.usedAt) <= mappingTimeout
}

// StreamProcess is a Process that also takes datagrams over TCP.
type StreamProcess interface {
	HandleStreamDatagram(now clock.Instant, from netip.AddrPort, datagram []byte)
}

// Streams returns the host's transport.StreamOutput. Its connections have latency, and no loss or set-up time,
// unless Network.RetriesStreamDials is set.
func (h *Host) Streams() transport.StreamOutput { return hostStreams{h} }

type hostStreams struct{ host *Host }

func (hostStreams) IsAccepted(endpoint netip.AddrPort) bool {
	return endpoint.Port() == streamSourcePort
}

func (s hostStreams) SendDatagram(to netip.AddrPort, datagram []byte, _ bool) {
	h, from, payload := s.host, s.host.Endpoint, slices.Clone(datagram)
	target := h.network.findHostByAddress(to)
	if to.Port() != streamSourcePort {
		from = netip.AddrPortFrom(from.Addr(), streamSourcePort)
	} else if h.Now().Sub(h.streamHeardAt[to]) >= transport.StreamIdleTimeout {
		return // only the other end can reopen the connection
	}
	if target == nil || to.Port() != streamSourcePort && (!h.CanDial(to) || h.queueForDial(target, to, payload)) || !h.network.IsReachable(h, target) {
		return
	}
	h.postEvent(target, h.network.getConditions(h, target).Latency, func() {
		if process, takesStreams := target.process.(StreamProcess); takesStreams && len(target.deferred) < socketBufferSize {
			target.runOrDefer(func() {
				target.streamHeardAt[from] = target.Now()
				process.HandleStreamDatagram(target.Now(), from, payload)
			})
		}
	})
}
