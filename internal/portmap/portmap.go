// Package portmap asks the router of a home network to forward one port for both UDP and TCP. It speaks
// NAT-PMP, PCP and UPnP IGD, and trusts only the default IPv4 gateway.
package portmap

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// requestedLifetime is how long a mapping outlasts a relay that could not remove it.
	requestedLifetime = time.Hour
	requestTimeout    = 2 * time.Second
)

// portRequest asks for a mapping, or with a lifetime of 0 for its removal. A router answers with one.
type portRequest struct {
	network                    string // "udp" or "tcp"
	internalPort, externalPort uint16
	lifetime                   time.Duration
}

// requestFunc sends a request in one protocol, and returns what the router has granted.
type requestFunc func(context.Context, portRequest) (portRequest, error)

// Mapping is a forwarded port.
type Mapping struct {
	Protocol     string        // with which the router was asked
	ExternalPort uint16        // can change in Renew
	Lifetime     time.Duration // from the latest Renew

	internalPort uint16
	request      requestFunc
}

// Add maps an external port, preferably the same one, to port. secret identifies the owner of the mapping
// across restarts. The error has one line for each protocol.
func Add(ctx context.Context, port uint16, secret [12]byte) (*Mapping, error) {
	gateway, local, err := findGateway()
	if err != nil {
		return nil, err
	}
	var failures []error
	for _, m := range []*Mapping{
		{Protocol: "NAT-PMP", request: natPMPRouter{gateway}.requestPort},
		{Protocol: "PCP", request: pcpRouter{gateway, local, secret}.requestPort},
		{Protocol: "UPnP", request: (&upnpRouter{gateway: gateway, local: local}).requestPort},
	} {
		m.internalPort, m.ExternalPort = port, port
		err := m.Renew(ctx)
		if err == nil {
			return m, nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", m.Protocol, err))
	}
	return nil, errors.Join(failures...)
}

// Renew extends the mapping, or restores it after a restart of the router.
func (m *Mapping) Renew(ctx context.Context) error {
	udp, err := m.request(ctx, portRequest{"udp", m.internalPort, m.ExternalPort, requestedLifetime})
	if err != nil {
		return err
	}
	m.ExternalPort = udp.externalPort
	tcp, err := m.request(ctx, portRequest{"tcp", m.internalPort, m.ExternalPort, requestedLifetime})
	if err == nil && tcp.externalPort != udp.externalPort {
		err = fmt.Errorf("the router granted port %d for UDP and %d for TCP, expected one port", udp.externalPort, tcp.externalPort)
	}
	if err != nil {
		return errors.Join(err, m.Remove(ctx))
	}
	m.Lifetime = min(udp.lifetime, tcp.lifetime)
	return nil
}

// Remove deletes the mapping.
func (m *Mapping) Remove(ctx context.Context) error {
	_, udpError := m.request(ctx, portRequest{"udp", m.internalPort, m.ExternalPort, 0})
	_, tcpError := m.request(ctx, portRequest{"tcp", m.internalPort, m.ExternalPort, 0})
	return errors.Join(udpError, tcpError)
}

// findGateway returns the router of the default route, and this machine's address on its network.
func findGateway() (gateway, local netip.Addr, err error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return gateway, local, err
	}
	routes, err := files.NetRoute() // in order of preference
	for _, route := range routes {
		if route.Mask == 0 && route.Gateway != 0 {
			gateway = netip.AddrFrom4([4]byte(binary.NativeEndian.AppendUint32(nil, route.Gateway)))
			local, err = findLocalAddress(gateway)
			return gateway, local, err
		}
	}
	return gateway, local, errors.Join(errors.New("there is no default IPv4 gateway"), err)
}

func findLocalAddress(gateway netip.Addr) (netip.Addr, error) {
	socket, err := dialRouter(gateway) // sends nothing
	if err != nil {
		return netip.Addr{}, err
	}
	defer socket.Close()
	local, err := netip.ParseAddrPort(socket.LocalAddr().String())
	return local.Addr(), err
}

// routerPort is that of both NAT-PMP and PCP.
const routerPort = 5351

func dialRouter(gateway netip.Addr) (*net.UDPConn, error) {
	return net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(gateway, routerPort)))
}
