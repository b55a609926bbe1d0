package overlay

import (
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// meshOptions describes a network in which the first three relays are the bootstrap relays.
type meshOptions struct {
	seed         uint64
	relayCount   int
	accountCount int
	firstEpoch   *epoch.Epoch // generated from accountCount if nil
	limits       *Limits
	latency      time.Duration
	// chooseHome returns the index of an account's relay, or -1. The default is uniformly random.
	chooseHome func(m *mesh) int
	// isLarge runs the relays in parallel, without key agreements and with the transport's queueing delay.
	isLarge bool
	// forbidsDormancy lets every link end in an outage, as one does that a replica uses.
	forbidsDormancy bool
}

// mesh runs overlays with the real transport and forwarder on a simulated network.
type mesh struct {
	*simnet.Network
	tb              testing.TB
	limits          Limits
	isLarge         bool
	forbidsDormancy bool
	relays          []*testRelay
	epochs          []*epoch.Epoch // held by every relay that starts
	active          *epoch.Epoch
	queueDelay      time.Duration  // reported to every overlay
	hasRevisions    bool           // applyRandomFault also adds epochs in which few accounts move
	leadTime        time.Duration  // from the addition of an epoch to its expected activation
	batchInterval   time.Duration  // the least time between calls of an overlay's Advance
	baselineAt      clock.Instant  // see testRelay.baseline
	arrived         map[uint64]int // hops by request number
}

type testRelay struct {
	*simnet.Relay
	mesh         *mesh
	accounts     []identity.Account
	bootstrap    []netip.AddrPort
	remembered   []netip.AddrPort
	formerPeers  PeerList
	formerRoutes *RouteSnapshot
	movedAway    []identity.AccountID
	overlay      *Overlay
	forwarder    *forward.Forwarder
	baseline     map[string]uint64       // counters at the start of a benchmark phase
	frameCounts  [kindResumption + 1]int // received since then, by kind
	advances     advanceStatistics
	nextBatchAt  clock.Instant
	joinedAt     clock.Instant // or 0
}

type advanceStatistics struct {
	count          int
	total, longest time.Duration
}

func newMesh(tb testing.TB, options meshOptions) *mesh {
	m := &mesh{Network: simnet.New(options.seed), tb: tb, limits: DefaultLimits(), active: options.firstEpoch, isLarge: options.isLarge}
	m.forbidsDormancy = options.forbidsDormancy
	if m.isLarge {
		m.Network = simnet.NewParallel(options.seed, options.latency, 0)
		m.KeyAgreement = simnet.NewConstantAgreement()
	}
	m.Conditions.Latency = max(options.latency, time.Millisecond)
	m.Conditions.Jitter = m.Conditions.Latency / 4
	if m.active == nil {
		m.active = epochtest.New(options.accountCount, options.seed)
	}
	if options.limits != nil {
		m.limits = *options.limits
	}
	if options.chooseHome == nil {
		options.chooseHome = func(m *mesh) int { return m.Random.IntN(len(m.relays)) }
	}
	m.epochs = []*epoch.Epoch{m.active}
	for range options.relayCount {
		relay := &testRelay{mesh: m}
		relay.Relay = m.AddRelay(relay.boot)
		m.relays = append(m.relays, relay)
	}
	for account := range graph.Index(m.active.Addresses.Len()) {
		if home := options.chooseHome(m); home >= 0 {
			m.relays[home].accounts = append(m.relays[home].accounts, epochtest.Account(m.active, account))
		}
	}
	for _, relay := range m.relays {
		for _, other := range m.relays[:min(3, len(m.relays))] {
			if other != relay {
				relay.bootstrap = append(relay.bootstrap, other.Endpoint)
			}
		}
		relay.Restart()
	}
	tb.Cleanup(m.checkInvariants)
	return m
}

// newConvergedMesh returns a mesh whose ring is exact and whose far entries are linked.
func newConvergedMesh(tb testing.TB, options meshOptions) *mesh {
	tb.Helper()
	m := newMesh(tb, options)
	m.waitForRing(m.active, 20*time.Second)
	m.RunFor(15 * time.Second)
	return m
}

func (r *testRelay) boot(host *simnet.Relay) {
	r.forwarder = forward.New(forward.Config{
		Self: host.ID, Links: host.Transport, Limits: forward.DefaultLimits(), Random: host.Random, Counters: host.Counters,
		ReportEpochMismatch: func(now clock.Instant, peer link.Peer) { r.overlay.ReportEpochMismatch(now, peer) },
	})
	r.overlay = New(Config{
		Self: host.ID, Accounts: r.accounts, Advertise: host.Advertise, Bootstrap: r.bootstrap, Remembered: r.remembered, FormerPeers: r.formerPeers, FormerRoutes: r.formerRoutes,
		Links: host.Transport, Sender: r.forwarder, Limits: r.mesh.limits,
		Offload:           host.Offload,
		AllowDormancy:     r.allowDormancy,
		IsConnectAnswered: host.Transport.IsConnectAnswered,
		GetActivationTime: func(now clock.Instant, _ *epoch.Epoch) clock.Instant { return now.Add(r.mesh.leadTime) },
		GetQueueDelay:     r.getQueueDelay,
		Random:            host.Random, Counters: host.Counters, Logger: slog.New(slog.DiscardHandler),
		HandleAccountMoved: func(_ clock.Instant, id identity.AccountID, _ identity.PublicKey, _ identity.RelayID, _ uint32) {
			r.movedAway = append(r.movedAway, id)
		},
	})
	r.forwarder.SetTopology(r.overlay)
	r.forwarder.Register(forward.ServiceLookup, r.overlay)
	r.forwarder.Register(forward.ServiceDelivery, r)
	host.Transport.Register(link.ProtocolForward, r.forwarder)
	host.Transport.Register(link.ProtocolOverlay, r.overlay)
	if r.mesh.isLarge {
		host.Transport.Register(link.ProtocolOverlay, frameFilter{r.overlay, r.countFrame})
	}
	host.AddMachine(r.forwarder)
	host.AddMachine(r)
	r.baseline, r.joinedAt = nil, 0
	for _, held := range r.mesh.epochs {
		r.addEpoch(held)
	}
	r.overlay.ActivateEpoch(host.Now(), r.mesh.active)
}

func (r *testRelay) allowDormancy(peer link.Peer) {
	if !r.mesh.forbidsDormancy {
		r.Transport.AllowDormancy(peer)
	}
}

func (r *testRelay) countFrame(_ link.Peer, data []byte) (isConsumed bool) {
	r.frameCounts[data[1]]++
	return false
}

func (r *testRelay) getQueueDelay(now clock.Instant) time.Duration {
	if r.mesh.isLarge {
		return r.Transport.GetQueueDelay(now)
	}
	return r.mesh.queueDelay
}

func (r *testRelay) Deadline() clock.Instant { return max(r.overlay.Deadline(), r.nextBatchAt) }

func (r *testRelay) Advance(now clock.Instant) {
	start := time.Now()
	r.overlay.Advance(now)
	elapsed := time.Since(start)
	if r.joinedAt == 0 && r.overlay.IsJoined() {
		r.joinedAt = now
	}
	r.nextBatchAt = now.Add(r.mesh.batchInterval)
	r.advances = advanceStatistics{r.advances.count + 1, r.advances.total + elapsed, max(r.advances.longest, elapsed)}
}

func (r *testRelay) addEpoch(added *epoch.Epoch) {
	r.overlay.AddEpoch(r.mesh.Now(), added)
	r.forwarder.AddEpoch(r.mesh.Now(), added)
}

func (r *testRelay) HandleRequest(_ clock.Instant, arrival forward.Arrival) {
	number := uint64(arrival.Payload[0])<<8 | uint64(arrival.Payload[1])
	r.RunShared(func() { r.mesh.arrived[number] = arrival.Hops })
}
func (r *testRelay) HandleReply(clock.Instant, uint64, []byte)            {}
func (r *testRelay) HandleFailure(clock.Instant, uint64, forward.Failure) {}

func (m *mesh) addEpoch(added *epoch.Epoch) {
	m.epochs = append(m.epochs, added)
	for _, relay := range m.listRunning() {
		relay.addEpoch(added)
	}
}

// addEpochGradually has each running relay add an epoch at a random time within duration.
func (m *mesh) addEpochGradually(added *epoch.Epoch, duration time.Duration) {
	m.epochs = append(m.epochs, added)
	for _, relay := range m.listRunning() {
		running := relay.overlay
		m.After(time.Duration(m.Random.Int64N(int64(duration))), func() {
			if relay.overlay == running && relay.IsRunning() {
				relay.addEpoch(added)
			}
		})
	}
}

func (m *mesh) activateEpoch(active *epoch.Epoch) {
	m.active = active
	for _, relay := range m.listRunning() {
		relay.overlay.ActivateEpoch(m.Now(), active)
	}
}

func (m *mesh) removeOldestEpoch() {
	for _, relay := range m.listRunning() {
		relay.forwarder.RemoveEpoch(m.Now(), m.epochs[0])
		relay.overlay.RemoveEpoch(m.Now(), m.epochs[0])
	}
	m.epochs = m.epochs[1:]
}

// partitionInHalves leaves all bootstrap relays in the first half.
func (m *mesh) partitionInHalves() (first, second []*testRelay) {
	m.Partition(m.Hosts()[:len(m.relays)/2]...)
	return m.relays[:len(m.relays)/2], m.relays[len(m.relays)/2:]
}

func (m *mesh) listRunning() []*testRelay {
	return slices.DeleteFunc(slices.Clone(m.relays), func(relay *testRelay) bool { return !relay.IsRunning() })
}

// placedAccount is an account of one epoch with its home.
type placedAccount struct {
	account graph.Index
	home    *testRelay
}

// listRing returns the accounts of held that relays host, in ring order.
func listRing(held *epoch.Epoch, relays []*testRelay) []placedAccount {
	var ring []placedAccount
	for _, relay := range relays {
		for _, account := range relay.accounts {
			if index, exists := held.Snapshot.FindID(account.ID); exists && held.Snapshot.PublicKey(index) == account.Key.Public() {
				ring = append(ring, placedAccount{index, relay})
			}
		}
	}
	slices.SortFunc(ring, func(a, b placedAccount) int { return held.Addresses.Rank(a.account) - held.Addresses.Rank(b.account) })
	return ring
}

// checkRing reports the first nearest slot that does not hold the adjacent account of ring.
func checkRing(held *epoch.Epoch, ring []placedAccount) error {
	for index, own := range ring {
		for direction, expected := range [...]placedAccount{ring[(index+1)%len(ring)], ring[(index+len(ring)-1)%len(ring)]} {
			if !hasNeighbour(held, own, side(direction), expected) {
				return fmt.Errorf("epoch %d: account %d on relay %d lacks its neighbour %d on relay %d: %s; %s",
					held.Number, own.account, own.home.Index, expected.account, expected.home.Index,
					describeSlot(held, own, side(direction)), describeSlot(held, expected, side(direction).getOpposite()))
			}
		}
	}
	return nil
}

func describeSlot(held *epoch.Epoch, own placedAccount, direction side) string {
	v := own.home.overlay.views.findView(held.Tag)
	if !v.members.isPublished(own.account) {
		return "not published"
	}
	id := v.members.getSlotID(own.account, direction)
	candidate, _ := v.table.findNeighbour(own.account, direction)
	return fmt.Sprintf("slot %+v with candidate %d at gap %d", v.slots.slots[id], candidate.Account, v.measureGap(own.account, candidate.Account, direction))
}

func hasNeighbour(held *epoch.Epoch, own placedAccount, direction side, expected placedAccount) bool {
	v := own.home.overlay.views.findView(held.Tag)
	if isPublished := v.members.isPublished(own.account); !isPublished || own == expected {
		return isPublished
	}
	entry, exists := v.table.getEntry(expected.account)
	return exists && entry.Peer == own.home.FindPeer(expected.home.Relay) && getEntryKind(entry) <= entryNearest &&
		v.slots.hasAgreed(v.members.getSlotID(own.account, direction), entry)
}

// waitForRing fails the test unless the running relays form the exact ring within timeout.
func (m *mesh) waitForRing(held *epoch.Epoch, timeout time.Duration) time.Duration {
	m.tb.Helper()
	return m.waitForGroupRing(held, m.listRunning(), timeout)
}

func (m *mesh) waitForGroupRing(held *epoch.Epoch, group []*testRelay, timeout time.Duration) time.Duration {
	m.tb.Helper()
	ring, start := listRing(held, group), m.Now()
	for {
		err := checkRing(held, ring)
		if err == nil {
			return m.Now().Sub(start)
		}
		if m.Now().Sub(start) >= timeout {
			m.tb.Fatalf("after %v: %v", timeout, err)
		}
		m.RunFor(max(50*time.Millisecond, 5*m.Conditions.Latency))
	}
}

// sendRequests sends one attempt each between requestCount random pairs of accounts of group.
func (m *mesh) sendRequests(held *epoch.Epoch, group []*testRelay, requestCount int) {
	m.sendRingRequests(held, listRing(held, group), requestCount)
}

func (m *mesh) sendRingRequests(held *epoch.Epoch, ring []placedAccount, requestCount int) {
	m.arrived = map[uint64]int{}
	for number := range requestCount {
		ring[m.Random.IntN(len(ring))].home.forwarder.Send(m.Now(), forward.Request{
			Service: forward.ServiceDelivery, Epoch: held, Target: ring[m.Random.IntN(len(ring))].account,
			Payload: []byte{byte(number >> 8), byte(number)},
		})
	}
}

func (m *mesh) measureDelivery(held *epoch.Epoch, group []*testRelay, requestCount int) (deliveredShare, meanHops float64) {
	m.sendRequests(held, group, requestCount)
	m.RunUntil(5*time.Second, func() bool { return len(m.arrived) == requestCount })
	hopSum := 0
	for _, hops := range m.arrived {
		hopSum += hops
	}
	return float64(len(m.arrived)) / float64(requestCount), float64(hopSum) / float64(len(m.arrived))
}

// requireDelivery checks that an exact ring delivers every attempt.
func (m *mesh) requireDelivery(held *epoch.Epoch, group []*testRelay) {
	m.tb.Helper()
	if share, _ := m.measureDelivery(held, group, 2000); share < 1 {
		m.tb.Fatalf("epoch %d: first attempts delivered a share of %v, expected 1", held.Number, share)
	}
}

// sumCounters returns the totals of the running relays by counter.Counter.Key.
func (m *mesh) sumCounters() map[string]uint64 {
	totals := map[string]uint64{}
	for _, relay := range m.listRunning() {
		for key, value := range relay.Counters.Values() {
			totals[key] += value
		}
	}
	return totals
}

func (r *testRelay) addAccount(account identity.Account) {
	r.accounts = append(r.accounts, account)
	r.overlay.AddAccount(r.Now(), account)
}
