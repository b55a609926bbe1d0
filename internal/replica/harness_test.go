package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/holder"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/store"
)

// cluster is a set of Replicators on real transports, a virtual network and virtual disks.
type cluster struct {
	*simnet.Network
	t      testing.TB
	limits host.Limits
	nodes  []*node
	// linkDistance, if positive, limits maintainLinks to nodes whose indexes differ by at most that, cyclically.
	linkDistance int
	// findProcess is Config.FindProcess.
	findProcess func(identity.RelayID) (identity.RelayID, bool)
}

// node is a relay with a client of its log. The fields of the model survive restarts, and every
// recovery is checked against them.
type node struct {
	*simnet.Relay
	cluster    *cluster
	keys, data *disk.Memory
	replicator *Replicator
	// wrapLinks, if set, intercepts what the relay sends from its next start on.
	wrapLinks func(link.Links) link.Links
	// wrapKeys, if set, intercepts its use of the keys directory from then on.
	wrapKeys func(disk.Directory) disk.Directory
	// nonNeighbour, if set, is a node to which maintainLinks does not connect.
	nonNeighbour                   *node
	reservedBytes                  int64
	machine                        host.Machine
	scanDuration, heldScanDuration time.Duration // of opening the logs at a start

	isAlive, isRecovered bool
	writeInterval        time.Duration // zero for no background writes
	maxRecordSize        int
	pending              []modelRecord
	latencies            []time.Duration

	committed          []modelRecord // and not trimmed
	lost               []modelRecord // committed, but absent after an accepted data loss
	lateRecords        map[uint64]int
	sharedSerial       uint64 // of the record that all others refer to, or 0
	trims              []modelTrim
	committedSerial    uint64 // the highest
	lastSerial         uint64
	generation         uint64
	dataLossGeneration uint64
	toleratesLoss      bool // the test has left the fault model
}

type modelRecord struct {
	position   store.Position
	serial     uint64
	appendedAt clock.Instant
}

// modelTrim says that the records up to deadSerial are dead, provided that the log reaches
// replacementSerial. A restart may bring dead records back.
type modelTrim struct{ deadSerial, replacementSerial uint64 }

func newCluster(t testing.TB, seed uint64) *cluster {
	c := &cluster{Network: simnet.New(seed), t: t, limits: host.DefaultLimits()}
	c.limits.MinSegmentBytes, c.limits.MinFreeBytes = 16<<10, 64<<10
	return c
}

// startCluster returns a cluster in which every log is ready and fully replicated.
func startCluster(t testing.TB, nodeCount int) *cluster {
	c := newCluster(t, 1)
	c.addNodes(nodeCount)
	c.waitUntilStable()
	return c
}

func (c *cluster) addNodes(count int) {
	for range count {
		c.addNode().start()
	}
}

// addNode returns a node that has initialized keys, but has never run.
func (c *cluster) addNode() *node {
	n := &node{cluster: c, maxRecordSize: 600, lateRecords: map[uint64]int{}}
	n.Relay = c.AddRelay(func(*simnet.Relay) {
		if n.isAlive {
			n.boot()
		}
	})
	schedule := func(delay time.Duration, event func(clock.Instant)) { n.After(delay, func() { event(n.Now()) }) }
	n.keys, n.data = disk.NewMemory(c.Random.Uint64(), schedule), disk.NewMemory(c.Random.Uint64(), schedule)
	isInitialized := false
	InitializeKeys(n.keys, func(_ clock.Instant, err error) { isInitialized = err == nil })
	c.waitUntil("the keys are initialized", time.Second, func() bool { return isInitialized })
	n.Kill()
	c.nodes = append(c.nodes, n)
	return n
}

func (c *cluster) waitUntil(description string, timeout time.Duration, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.Now()
	if !c.RunUntil(timeout, condition) {
		for _, n := range c.nodes {
			if n.isAlive {
				c.t.Logf("node %d (%v): %+v", n.Index, n.ID.Tag(), n.replicator.Status())
			}
		}
		c.t.Fatalf("timeout of %v waiting until %s", timeout, description)
	}
	return c.Now().Sub(start)
}

func (c *cluster) listAliveNodes() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.isAlive })
}

// isStable reports whether every live node has its full number of replicas, all caught up.
func (c *cluster) isStable() bool {
	alive := c.listAliveNodes()
	for _, n := range alive {
		o, caughtUpCount := n.replicator.owner, 0
		for _, r := range o.roster.ListRemotes() {
			if peer := c.findNode(r.ID); r.IsCaughtUp() && peer.isAlive && peer.isStreaming(n, r.GetStreamID()) {
				caughtUpCount++
			} else if r.ID == o.roster.GetCurrent().Primary {
				return false
			}
		}
		if !n.isRecovered || o.saving != nil || caughtUpCount != min(protocol.ReplicaCount, len(alive)-1) {
			return false
		}
	}
	return true
}

func (c *cluster) waitUntilStable() time.Duration {
	c.t.Helper()
	return c.waitUntil("the cluster is stable", 2*time.Minute, c.isStable)
}

func (c *cluster) findNode(id identity.RelayID) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.ID == id })]
}

// listMembers returns the node's replicas, the primary first.
func (n *node) listMembers() []*node {
	current := n.getMembership()
	members := []*node{n.cluster.findNode(current.Primary)}
	for _, m := range current.Members {
		if m.ID != current.Primary {
			members = append(members, n.cluster.findNode(m.ID))
		}
	}
	return members
}

func (n *node) getLog() *Log { return n.replicator.Log() }

func (n *node) start() {
	n.stop()
	n.isAlive = true
	n.Restart()
}

func (n *node) stop() {
	n.Kill()
	n.keys.Crash()
	n.data.Crash()
	n.isAlive, n.isRecovered, n.pending = false, false, nil
}

func (n *node) losePower() {
	n.keys.LosePower()
	n.data.LosePower()
	n.stop()
}

// shutDown is a clean stop of the process.
func (n *node) shutDown() {
	n.cluster.RunUntil(5*time.Second, n.replicator.Shutdown)
	n.stop()
}

func (n *node) buildConfig() Config {
	previewed := map[uint64]bool{}
	config := Config{
		Key: n.Key, Links: n.Transport, Keys: n.keys, Data: n.data, Random: n.Random, Counters: n.Counters,
		Wall: n.Wall, Logger: slog.New(slog.DiscardHandler), Limits: n.cluster.limits, Offload: n.newOffload(),
		IsBootstrap:       func(netip.AddrPort) bool { return false },
		IsEndpointAllowed: func(endpoint netip.AddrPort) bool { return !endpoint.Addr().IsLoopback() },
		GetReservedBytes:  func() int64 { return n.reservedBytes },
		Machine:           n.machine,
		FindProcess:       n.cluster.findProcess,
		LateTails:         lateTailRecorder{n, previewed},
	}
	if n.wrapKeys != nil {
		config.Keys = n.wrapKeys(config.Keys)
	}
	if n.wrapLinks != nil {
		config.Links = n.wrapLinks(config.Links)
	}
	return config
}

// newOffload returns the Offload of one start, which is called for the own log and then for the held ones.
func (n *node) newOffload() func(work func(), done func(clock.Instant)) {
	durations := []time.Duration{n.scanDuration, n.heldScanDuration}
	return func(work func(), done func(clock.Instant)) {
		if len(durations) == 0 {
			n.Offload(work, done)
			return
		}
		duration := durations[0]
		durations = durations[1:]
		work()
		if duration == 0 {
			done(n.Now())
		} else {
			n.After(duration, func() { done(n.Now()) })
		}
	}
}

func (n *node) boot() {
	var err error
	if n.replicator, err = New(n.buildConfig()); err == nil {
		err = n.replicator.Err()
	}
	if err != nil {
		n.failTest("New: %v", err)
	}
	n.Transport.Register(link.ProtocolReplica, n.replicator)
	n.AddMachine(n.replicator)
	n.AddMachine(n)
	n.After(0, n.maintainLinks)
	n.After(0, n.writePeriodically)
}

// maintainLinks stands in for the overlay.
func (n *node) maintainLinks() {
	for _, other := range n.cluster.nodes {
		if peer := n.FindPeer(other.Relay); peer != link.NoPeer {
			n.Transport.Hold(n.Now(), peer, link.ProtocolOverlay, 0)
		} else if n.isNeighbour(other) && other.isAlive && n.cluster.IsReachable(n.Host, other.Host) {
			n.Transport.Connect(n.Now(), other.Endpoint, other.ID)
		}
	}
	n.After(2*time.Second, n.maintainLinks)
}

func (n *node) isNeighbour(other *node) bool {
	c, distance := n.cluster, max(n.Index-other.Index, other.Index-n.Index)
	return other != n && other != n.nonNeighbour && (c.linkDistance == 0 || min(distance, len(c.nodes)-distance) <= c.linkDistance)
}

func (n *node) writePeriodically() {
	if n.writeInterval == 0 {
		n.After(time.Second, n.writePeriodically)
		return
	}
	if n.isRecovered && n.getLog().HasFreeSpace() {
		n.appendRecord(true)
	}
	n.After(time.Duration(n.cluster.Random.Int64N(2*int64(n.writeInterval))), n.writePeriodically)
}

func encodeRecord(serial uint64, size int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64([]byte("plain:"), serial), 1+size/14)
}

func (n *node) decodeRecord(record []byte) uint64 {
	serial := binary.BigEndian.Uint64(record[6:])
	if !bytes.Equal(record, encodeRecord(serial, len(record)-1)) {
		n.failTest("record %d has wrong content", serial)
	}
	return serial
}

func (n *node) appendRecord(isUrgent bool) {
	n.lastSerial++
	position := n.getLog().Append(n.Now(), encodeRecord(n.lastSerial, n.cluster.Random.IntN(n.maxRecordSize)), isUrgent)
	n.pending = append(n.pending, modelRecord{position, n.lastSerial, n.Now()})
}

func (n *node) commitRecords(count int) {
	n.cluster.t.Helper()
	for range count {
		n.appendRecord(true)
		n.cluster.waitUntil("the record is committed", 30*time.Second, func() bool { return len(n.pending) == 0 })
	}
}

// trimRecords declares the first count committed records dead.
func (n *node) trimRecords(count int) {
	before := n.getLog().Committed()
	if count > 0 {
		n.trims = append(n.trims, modelTrim{n.committed[count-1].serial, n.committedSerial})
	}
	if n.committed = n.committed[count:]; len(n.committed) > 0 {
		before = n.committed[0].position
	}
	n.getLog().Trim(n.Now(), before)
}

func (n *node) waitUntilRecovered() time.Duration {
	n.cluster.t.Helper()
	return n.cluster.waitUntil("the log is ready", time.Minute, func() bool { return n.isRecovered })
}

func (n *node) failTest(format string, arguments ...any) {
	n.cluster.t.Fatalf("node %d at %v: %s", n.Index, time.Duration(n.Now()), fmt.Sprintf(format, arguments...))
}

// Deadline implements simnet.Machine for the client.
func (n *node) Deadline() clock.Instant {
	if log := n.getLog(); log.IsReady() != n.isRecovered || len(n.pending) > 0 && n.pending[0].position < log.Committed() {
		return 0
	}
	return clock.Never
}

// Advance implements simnet.Machine for the client.
func (n *node) Advance(now clock.Instant) {
	if !n.isRecovered {
		n.isRecovered = true
		n.checkRecovery()
	}
	for len(n.pending) > 0 && n.pending[0].position < n.getLog().Committed() {
		n.latencies = append(n.latencies, now.Sub(n.pending[0].appendedAt))
		n.committedSerial = n.pending[0].serial
		n.committed, n.pending = append(n.committed, n.pending[0]), n.pending[1:]
	}
}

// checkRecovery asserts promise P7: every committed record is still at its position, unless the log
// reports a data loss.
func (n *node) checkRecovery() {
	log := n.getLog()
	if log.Generation() <= n.generation {
		n.failTest("generation %d follows generation %d", log.Generation(), n.generation)
	}
	var recovered []modelRecord
	serials := map[store.Position]uint64{}
	for position := log.Start(); position < log.End(); {
		record, next, err := log.Read(position, nil)
		if err != nil {
			n.failTest("Read(%d): %v", position, err)
		}
		serials[position] = n.decodeRecord(record)
		if len(recovered) > 0 && recovered[len(recovered)-1].serial >= serials[position] {
			n.failTest("record %d at position %d is out of order", serials[position], position)
		}
		recovered, position = append(recovered, modelRecord{position: position, serial: serials[position]}), next
	}
	for _, expected := range n.committed {
		if serials[expected.position] == expected.serial {
			continue
		}
		if log.DataLossGeneration() <= n.dataLossGeneration && !n.toleratesLoss {
			n.failTest("committed record %d at position %d is lost; the log is [%d, %d)", expected.serial, expected.position, log.Start(), log.End())
		}
		n.lost = append(n.lost, expected)
	}
	if log.DataLossGeneration() > n.dataLossGeneration {
		n.committedSerial = 0
		if len(recovered) > 0 {
			n.committedSerial = recovered[len(recovered)-1].serial
		}
		n.trims = slices.DeleteFunc(n.trims, func(trim modelTrim) bool { return trim.replacementSerial > n.committedSerial })
	}
	for _, trim := range n.trims {
		recovered = slices.DeleteFunc(recovered, func(r modelRecord) bool { return r.serial <= trim.deadSerial })
	}
	n.committed, n.generation, n.dataLossGeneration = recovered, log.Generation(), log.DataLossGeneration()
}

// describeOwner returns what n stores for owner.
func (n *node) describeOwner(owner *node) holder.OwnerState {
	return n.replicator.holder.DescribeOwner(owner.ID)
}

// findCopy returns n's copy of the log of owner, or nil.
func (n *node) findCopy(owner *node) *sealedlog.Log { return n.describeOwner(owner).Log }

func (n *node) isStreaming(owner *node, id protocol.RequestID) bool {
	return n.describeOwner(owner).StreamID == id
}

// getMembership returns the membership of n's own log.
func (n *node) getMembership() *membership.Membership { return n.replicator.owner.roster.GetCurrent() }

// sendFrame hands receiver a frame as if n had sent it.
func (n *node) sendFrame(receiver *node, frame []byte) {
	receiver.replicator.HandleFrame(n.cluster.Now(), receiver.FindPeer(n.Relay), frame)
}

// firstExtraPeer is above the peers of any transport.
const firstExtraPeer link.Peer = 1 << 30

// extraPeers adds owners that have no host, and whose links end with each of their frames.
type extraPeers struct{ link.Links }

func getExtraOwnerID(index int) identity.RelayID { return identity.RelayID{byte(index)} }

func (l extraPeers) Info(peer link.Peer) link.Info {
	if peer < firstExtraPeer {
		return l.Links.Info(peer)
	}
	return link.Info{Relay: getExtraOwnerID(int(peer - firstExtraPeer))}
}

func (l extraPeers) Send(now clock.Instant, peer link.Peer, frame []byte) bool {
	return peer >= firstExtraPeer || l.Links.Send(now, peer, frame)
}

func (extraPeers) Hold(clock.Instant, link.Peer, link.Protocol, time.Duration) {}

func (extraPeers) Release(clock.Instant, link.Peer, link.Protocol) {}

// receiveExtraMembership hands n the first membership of the extra owner with that index.
func (n *node) receiveExtraMembership(index int, kind protocol.FrameKind) {
	links := n.replicator.env.Links
	n.replicator.env.Links = extraPeers{links}
	frame := protocol.ConfigureFrame{Version: protocol.Version{Term: 1, Number: 1}, MaxHeldLogs: protocol.FairHeldLogs, SealedMembership: []byte("sealed")}
	n.replicator.HandleFrame(n.cluster.Now(), firstExtraPeer+link.Peer(index), frame.AppendTo(protocol.BeginFrame(nil, kind, 1)))
	n.replicator.env.Links = links
}

// lateTailRecorder is the LateTailHandler of one start of a node.
type lateTailRecorder struct {
	*node
	previewed map[uint64]bool
}

func (r lateTailRecorder) ParseSharedKeys(record []byte) (keys []SharedKey, isDefinition bool) {
	if r.sharedSerial == 0 {
		return nil, false
	}
	return []SharedKey{{}}, r.decodeRecord(record) == r.sharedSerial
}

func (r lateTailRecorder) PreviewLateRecord(_ uint64, _ store.Position, record []byte) {
	r.previewed[r.decodeRecord(record)] = true
}

func (r lateTailRecorder) HandleLateRecord(_ clock.Instant, _ uint64, _ store.Position, record []byte) {
	if r.Advance(0); !r.previewed[r.decodeRecord(record)] {
		r.failTest("late record %d was not previewed", r.decodeRecord(record))
	}
	if r.sharedSerial != 0 && !r.previewed[r.sharedSerial] {
		r.failTest("shared record %d was not previewed", r.sharedSerial)
	}
	r.lateRecords[r.decodeRecord(record)]++
	r.appendRecord(false)
}
