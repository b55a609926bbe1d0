package replica

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// shareMachine puts nodes on one machine, which is much nearer to itself than to the others.
var shareMachine = map[string]func(nodes []*node){
	"addresses": func(nodes []*node) {
		for _, n := range nodes {
			for _, other := range nodes {
				n.machine.LocalAddresses = append(n.machine.LocalAddresses, other.Endpoint.Addr())
			}
		}
	},
	"containers":                            func(nodes []*node) { applyToNodes(func(n *node) { n.machine.KernelID = 1 }, nodes) },
	"containers with boot IDs of their own": func(nodes []*node) { applyToNodes(func(n *node) { n.machine.MachineID = "host" }, nodes) },
}

// newMachineCluster returns stopped nodes, of which the first sharedCount are on one machine.
func newMachineCluster(t *testing.T, share func([]*node), sharedCount, otherCount int) *cluster {
	c := newCluster(t, 1)
	c.PathConditions = func(from, to *simnet.Host) simnet.Conditions {
		if from.Index < sharedCount && to.Index < sharedCount {
			return simnet.Conditions{Latency: 50 * time.Microsecond}
		}
		return simnet.Conditions{Latency: 15 * time.Millisecond}
	}
	for index := range sharedCount + otherCount {
		c.addNode().machine.KernelID = uint64(2 + index)
	}
	share(c.nodes[:sharedCount])
	return c
}

func (n *node) hasWarning(part string) bool {
	return slices.ContainsFunc(n.replicator.Status().Warnings, func(warning string) bool { return strings.Contains(warning, part) })
}

func TestBusyLogLeavesItsMachineWhenAnotherAppears(t *testing.T) {
	for name, share := range shareMachine {
		t.Run(name, func(t *testing.T) {
			c := newMachineCluster(t, share, 4, 6)
			owner := c.nodes[0]
			owner.writeInterval = 2 * time.Millisecond
			applyToNodes((*node).start, c.nodes[:4])
			if c.RunFor(20 * time.Second); !owner.hasWarning("same machine") || !owner.replicator.Status().Replicas[0].SameMachine {
				t.Fatalf("status on one machine: %+v", owner.replicator.Status())
			}
			applyToNodes((*node).start, c.nodes[4:])
			c.RunFor(20 * time.Second)
			for _, n := range c.nodes[:4] {
				if slices.ContainsFunc(n.listMembers(), func(member *node) bool { return member.Index < 4 }) || n.hasWarning("same machine") {
					t.Errorf("status of node %d: %+v", n.Index, n.replicator.Status())
				}
			}
			if slowest := slices.Max(owner.latencies); slowest > 200*time.Millisecond {
				t.Errorf("the move delayed a commit by %v", slowest)
			}

			for _, n := range c.nodes[:4] {
				n.stop()
				n.data.Erase()
				n.start()
			}
			owner.waitUntilRecovered()
		})
	}
}

func TestCutOffMachineCommitsOnlyInATestCluster(t *testing.T) {
	for _, isAllowed := range []bool{false, true} {
		c := newMachineCluster(t, shareMachine["addresses"], 4, 1)
		c.limits.AllowSameMachine = isAllowed
		applyToNodes((*node).start, c.nodes)
		c.RunFor(time.Minute)
		owner := c.nodes[0]
		if primary := owner.listMembers()[0]; primary != c.nodes[4] {
			t.Fatalf("the primary is node %d, expected the only other machine", primary.Index)
		}
		c.nodes[4].stop()
		owner.appendRecord(true)
		if c.RunFor(2 * time.Minute); (len(owner.pending) == 0) != isAllowed || owner.hasWarning("same machine") {
			t.Fatalf("allow_same_machine is %t and %d records are uncommitted; status: %+v", isAllowed, len(owner.pending), owner.replicator.Status())
		}
		c.nodes[4].start()
		owner.commitRecords(1)
	}
}

func TestWitnessesMoveToOtherMachines(t *testing.T) {
	const sharedCount = 1 + protocol.ReplicaCount + protocol.WitnessCount
	c := newMachineCluster(t, shareMachine["addresses"], sharedCount, 12)
	applyToNodes((*node).start, c.nodes[:sharedCount])
	c.RunFor(10 * time.Second)
	applyToNodes((*node).start, c.nodes[sharedCount:])
	c.RunFor(time.Minute)
	named := c.nodes[0].getMembership().ListRelays()
	if len(named) != protocol.ReplicaCount+protocol.WitnessCount || slices.ContainsFunc(named, c.nodes[0].replicator.env.IsLocal) {
		t.Fatalf("the membership names %v", named)
	}
}

func TestLocationOutsideTheEndpointFilterIsNotDialled(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 6)
	forbidden := netip.MustParseAddrPort("127.0.0.1:9") // only the simulated network sees it
	c.Filter = func(_ *simnet.Host, to netip.AddrPort, _ []byte) bool {
		if to == forbidden {
			t.Fatalf("a datagram was sent to %v", to)
		}
		return true
	}
	applyToNodes((*node).losePower, witnesses[:1], []*node{owner})
	owner.start()
	c.RunFor(3 * time.Second)
	frame := protocol.AppendMember(protocol.BeginFrame(nil, protocol.KindLocation, 0), protocol.Member{ID: witnesses[0].ID, Endpoint: forbidden})
	owner.replicator.HandleFrame(c.Now(), owner.FindPeer(witnesses[1].Relay), frame)
	if c.RunFor(20 * time.Second); owner.replicator.env.Counters.RejectedUnexpected.Value != 1 {
		t.Fatalf("counters: %v", owner.Counters.Values())
	}
}

func TestMembershipNamesTheAdvertisedEndpoint(t *testing.T) {
	c := newCluster(t, 1)
	owner, forwarded := c.addNode(), c.addNode()
	forwarded.Advertise = netip.AddrPortFrom(forwarded.Endpoint.Addr(), 17400)
	applyToNodes((*node).start, c.nodes)
	c.waitUntilStable()
	if named := owner.replicator.Status().Replicas[0].Endpoint; named != forwarded.Advertise {
		t.Errorf("the replica is named at %v, expected %v", named, forwarded.Advertise)
	}
	if named := owner.describeOwner(forwarded).Endpoint; named != forwarded.Advertise {
		t.Errorf("the held log names its owner at %v, expected %v", named, forwarded.Advertise)
	}
}
