package cluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
)

// Ports come from below every common ephemeral range, so no outgoing connection can take the port
// of a relay that is down.
const (
	loopbackHost  = "127.0.0.1"
	firstPort     = 10240
	lastPort      = 32767
	portBlockSize = 64
	portsPerRelay = 2 // the peer port, then the API port

	// MaxRelays is the most relays for which one machine has ports.
	MaxRelays = (lastPort + 1 - firstPort) / portBlockSize * (portBlockSize - 1) / portsPerRelay
)

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// getListenAddress returns where a relay listens in order to be reached at address.
func getListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address) // joinHostPort made it
	if parsed, err := netip.ParseAddr(host); host == "localhost" || err == nil && (parsed.IsLoopback() || parsed.Is6()) {
		return address
	}
	return net.JoinHostPort("0.0.0.0", port)
}

// portPlan assigns ports to the relays of a block. With a base port, it does so alike in each of the block's shards.
type portPlan struct {
	ranks      map[int]int // by relay index
	ports      []int       // portsPerRelay for each relay, by rank
	groupPorts []int       // for the groups, which take them in the order of their indexes
}

func (c *Cluster) planPorts(relayCount int, groups map[int]bool) (_ *portPlan, err error) {
	plan, groupPortCount := &portPlan{ranks: map[int]int{}}, 0
	for index := range relayCount {
		if c.options.Shard.IsInBlock(index) {
			if plan.ranks[index] = len(plan.ranks); groups[index] {
				groupPortCount += (portsPerRelay+1)*c.options.getGroupSize() - portsPerRelay
			}
		}
	}
	ports := make([]int, portsPerRelay*len(plan.ranks)+groupPortCount)
	for offset := range ports {
		ports[offset] = c.options.BasePort + offset
	}
	if c.options.BasePort == 0 {
		if ports, err = c.ports.Reserve(len(ports)); err != nil {
			return nil, err
		}
	}
	plan.ports, plan.groupPorts = ports[:len(ports)-groupPortCount], ports[len(ports)-groupPortCount:]
	return plan, nil
}

func (p *portPlan) getRelayPorts(relayIndex int) []int {
	return p.ports[portsPerRelay*p.ranks[relayIndex]:]
}

func (p *portPlan) takeGroupPorts(count int) (ports []int) {
	ports, p.groupPorts = p.groupPorts[:count], p.groupPorts[count:]
	return ports
}

// PortReservation keeps other launchers away from blocks of ports. A launcher takes a block only if
// every port in it is free, and listens on the block's first port for as long as it runs. After a
// detached launcher exits, any running relay of the block has the same effect.
type PortReservation struct{ guards []io.Closer }

// Reserve returns count free loopback ports. They are consecutive within a block.
func (r *PortReservation) Reserve(count int) ([]int, error) {
	var ports []int
	for _, block := range rand.Perm((lastPort + 1 - firstPort) / portBlockSize) {
		if len(ports) >= count {
			break
		}
		ports = append(ports, r.claimBlock(firstPort+block*portBlockSize)...)
	}
	if len(ports) < count {
		return nil, fmt.Errorf("the cluster needs %d ports, but only %d from %d to %d are free", count, len(ports), firstPort, lastPort)
	}
	return ports[:count], nil
}

func (r *PortReservation) claimBlock(start int) (ports []int) {
	guard, err := net.Listen("tcp", joinHostPort(loopbackHost, start))
	if err != nil {
		return nil
	}
	for port := start + 1; port < start+portBlockSize; port++ {
		if !isPortFree(port) {
			guard.Close()
			return nil
		}
		ports = append(ports, port)
	}
	r.guards = append(r.guards, guard)
	return ports
}

// Release lets other launchers take the ports that are not in use.
func (r *PortReservation) Release() {
	for _, guard := range r.guards {
		guard.Close()
	}
	r.guards = nil
}

func isPortFree(port int) bool {
	listener, err := net.Listen("tcp", joinHostPort(loopbackHost, port))
	if err != nil {
		return false
	}
	listener.Close()
	socket, err := net.ListenPacket("udp", joinHostPort(loopbackHost, port))
	if err != nil {
		return false
	}
	socket.Close()
	return true
}
