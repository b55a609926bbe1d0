package forward

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

const testRelayCount = 8

// testMesh is a row of relays with fixed route tables. Relay i hosts account i, and the
// distance between two accounts grows with the difference of their indexes.
type testMesh struct {
	*simnet.Network
	epoch  *epoch.Epoch
	relays []*testRelay
}

// testRelay is the Topology and the Handler of one Forwarder. It echoes every request.
type testRelay struct {
	*simnet.Relay
	forwarder *Forwarder
	tracer    *Tracer
	table     route.Table

	arrivalHops  []int
	replies      []string
	failures     []Failure
	hints        []graph.Index
	deadEndCount int
}

func (r *testRelay) GetForwardingTable(*epoch.Epoch) *route.Table { return &r.table }

func (r *testRelay) IsHosted(held *epoch.Epoch, account graph.Index) bool {
	entry, found := r.GetForwardingTable(held).Get(held.Addresses.Address(account))
	return found && entry.Peer == link.NoPeer
}

func (r *testRelay) IsEmptyPeer(link.Peer) bool                                 { return false }
func (r *testRelay) IsDisputed(graph.Index) bool                                { return false }
func (r *testRelay) GetRingRevision() uint64                                    { return uint64(r.table.Len()) }
func (r *testRelay) VerifyEntry(clock.Instant, *epoch.Epoch, route.Entry, bool) {}

func (r *testRelay) ReportDeadEnd(clock.Instant, *epoch.Epoch, graph.Index) { r.deadEndCount++ }

func (r *testRelay) HandleRequest(now clock.Instant, arrival Arrival) {
	r.arrivalHops = append(r.arrivalHops, arrival.Hops)
	r.forwarder.Reply(now, arrival.Return, arrival.Payload)
}

func (r *testRelay) HandleReply(_ clock.Instant, _ uint64, payload []byte) {
	r.replies = append(r.replies, string(payload))
}

func (r *testRelay) HandleFailure(_ clock.Instant, _ uint64, failure Failure) {
	r.failures = append(r.failures, failure)
}

func newTestMesh(tb testing.TB, limits Limits, edges ...[2]int) *testMesh {
	tb.Helper()
	mesh := &testMesh{Network: simnet.New(1), epoch: epochtest.New(testRelayCount, 1)}
	mesh.Conditions = simnet.Conditions{Latency: 40 * time.Millisecond}
	addresses := make([]geometry.Address, testRelayCount)
	for index := range addresses {
		addresses[index] = geometry.Address{Radius: geometry.DiskRadius, Angle: geometry.Angle(index) << 24}
	}
	var err error
	if mesh.epoch.Addresses, err = embed.NewTable(mesh.epoch.Snapshot.Hash(), addresses); err != nil {
		tb.Fatal(err)
	}
	for index, address := range addresses {
		relay := &testRelay{}
		relay.table.Put(route.Entry{Account: graph.Index(index), Address: address})
		relay.Relay = mesh.AddRelay(func(host *simnet.Relay) {
			relay.forwarder = New(Config{
				Self: host.ID, Links: host.Transport, Limits: limits, Random: host.Random, Counters: host.Counters,
				GetCongestion:     host.Transport.GetCongestion,
				ParseSender:       func([]byte) (graph.Index, error) { return 0, nil },
				GetDeferralReply:  getTestDeferralReply,
				HandleRouteChange: func(_ clock.Instant, _ *epoch.Epoch, target graph.Index) { relay.hints = append(relay.hints, target) },
			})
			relay.forwarder.SetTopology(relay)
			relay.forwarder.Register(ServiceDelivery, relay)
			relay.forwarder.Register(ServiceLookup, relay)
			relay.forwarder.AddEpoch(mesh.Now(), mesh.epoch)
			relay.tracer = NewTracer(relay.forwarder)
			host.Transport.Register(link.ProtocolForward, relay.forwarder)
			host.AddMachine(relay.forwarder)
			host.AddMachine(relay.tracer)
		})
		mesh.relays = append(mesh.relays, relay)
	}
	for _, edge := range edges {
		mesh.relays[edge[0]].ConnectTo(mesh.relays[edge[1]].Relay)
		mesh.RunFor(time.Second)
		for side, index := range edge {
			relay, other := mesh.relays[index], edge[1-side]
			relay.table.Put(route.Entry{Account: graph.Index(other), Address: addresses[other], Peer: relay.FindPeer(mesh.relays[other].Relay)})
		}
	}
	return mesh
}

// sendRequest starts an attempt and runs the network until it has ended.
func (m *testMesh) sendRequest(origin int, request Request) bool {
	request.Epoch, request.Payload = m.epoch, []byte("payload")
	sent := m.relays[origin].forwarder.Send(m.Now(), request)
	m.RunFor(2 * time.Second)
	return sent
}

func (m *testMesh) getCount(relay int, key string) uint64 {
	return m.relays[relay].Counters.Values()[key]
}
