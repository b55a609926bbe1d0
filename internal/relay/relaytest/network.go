package relaytest

import (
	"context"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"syscall"
)

// network connects the machines of a mesh. Each machine has one IPv4 address, in a /24 of its own.
type network struct {
	mutex        sync.Mutex
	addressCount int
	portCount    uint16 // of the ephemeral ports so far
	sockets      map[netip.AddrPort]*socket
	listeners    map[netip.AddrPort]*listener
	connections  map[*connection]bool // the open ends
	blocked      map[route]bool
}

// route is one direction between two machines.
type route struct{ source, destination *machine }

func newNetwork() *network {
	return &network{
		sockets: map[netip.AddrPort]*socket{}, listeners: map[netip.AddrPort]*listener{},
		connections: map[*connection]bool{}, blocked: map[route]bool{},
	}
}

// allocateAddress uses 198.18.0.0/15, which RFC 2544 reserves for tests.
func (n *network) allocateAddress() netip.Addr {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.addressCount++
	return netip.AddrFrom4([4]byte{198, 18, byte(n.addressCount), 1})
}

func (n *network) allocateEndpoint(address netip.Addr) netip.AddrPort {
	const firstEphemeralPort = 1 << 15
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.portCount++
	return netip.AddrPortFrom(address, firstEphemeralPort|n.portCount)
}

func (n *network) block(source, destination *machine) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.blocked[route{source, destination}] = true
}

func (n *network) unblockAll() {
	n.mutex.Lock()
	clear(n.blocked)
	n.mutex.Unlock()
	n.wakeConnections()
}

// isConnected reports whether TCP, which needs both directions, works between a and b. The caller holds the mutex.
func (n *network) isConnected(a, b *machine) bool {
	return !n.blocked[route{a, b}] && !n.blocked[route{b, a}]
}

// wakeConnections makes every blocked read and write check its condition again.
func (n *network) wakeConnections() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for c := range n.connections {
		c.hasChanged.Broadcast()
	}
}

// resolveEndpoint maps the loopback and unspecified addresses to that of the machine.
func (m *machine) resolveEndpoint(address string) (netip.AddrPort, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	parsed, parseError := netip.ParseAddr(host)
	switch {
	case host == "" || parsed.IsLoopback() || parsed.IsUnspecified():
		parsed = m.getAddress()
	case parseError != nil:
		err = newUnknownHostError(host)
	}
	return netip.AddrPortFrom(parsed, uint16(port)), err
}

// ListAddresses implements relay.Network.
func (m *machine) ListAddresses() ([]net.Addr, error) {
	return []net.Addr{&net.IPNet{IP: m.getAddress().AsSlice(), Mask: net.CIDRMask(24, 32)}}, nil
}

// LookupNetIP implements relay.Network. The network has no names.
func (*machine) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	address, err := netip.ParseAddr(host)
	if err != nil {
		return nil, newUnknownHostError(host)
	}
	return []netip.Addr{address}, nil
}

// dial is the process's dial.Func.
func (p *process) dial(ctx context.Context, network, address string) (net.Conn, error) {
	destination, err := p.resolveEndpoint(address)
	if err != nil {
		return nil, err
	}
	source := p.network.allocateEndpoint(p.getAddress())
	if network == "udp" {
		return &datagramConnection{process: p, source: source, destination: destination}, nil
	}
	return p.dialTCP(ctx, source, destination)
}

func newUnknownHostError(host string) error {
	return &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
}

func newSocketError(operation string, errno syscall.Errno) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, errno)}
}
