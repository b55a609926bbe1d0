package epoch_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// testRelay is a Manager over a real transport. As its Observer it checks that contract.
type testRelay struct {
	*simnet.Relay
	t             testing.TB
	manager       *epoch.Manager
	loader        *epochtest.Loader
	wrapLoader    func(epoch.Loader) epoch.Loader
	savedState    []byte
	ignoresFrames bool
	held          map[uint64]bool
	active        uint64
	activatedAt   clock.Instant
}

func (r *testRelay) AddEpoch(_ clock.Instant, added *epoch.Epoch) {
	if r.held[added.Number] {
		r.t.Errorf("relay %d added epoch %d twice", r.Index, added.Number)
	}
	r.held[added.Number] = true
}

func (r *testRelay) ActivateEpoch(now clock.Instant, active *epoch.Epoch) {
	if !r.held[active.Number] || active.Number <= r.active {
		r.t.Errorf("relay %d activated epoch %d after %d while holding %v", r.Index, active.Number, r.active, r.held)
	}
	r.active, r.activatedAt = active.Number, now
}

func (r *testRelay) RemoveEpoch(_ clock.Instant, removed *epoch.Epoch) {
	if !r.held[removed.Number] || removed.Number == r.active {
		r.t.Errorf("relay %d removed epoch %d, which is active or not held", r.Index, removed.Number)
	}
	delete(r.held, removed.Number)
}

func (r *testRelay) expectHeld(expected ...uint64) {
	r.t.Helper()
	if actual := slices.Sorted(maps.Keys(r.held)); !slices.Equal(actual, expected) {
		r.t.Fatalf("relay %d holds epochs %v, expected %v", r.Index, actual, expected)
	}
}

// frameFilter drops incoming frames on demand, without any effect on the link.
type frameFilter struct {
	link.Handler
	isDropping *bool
}

func (f frameFilter) HandleFrame(now clock.Instant, peer link.Peer, frame []byte) {
	if !*f.isDropping {
		f.Handler.HandleFrame(now, peer, frame)
	}
}

type mesh struct {
	*simnet.Network
	t         testing.TB
	publisher *epochtest.Publisher
	limits    epoch.Limits
	relays    []*testRelay
	hosts     map[identity.RelayID]*simnet.Host
	seed      uint64
}

// newMesh starts relays that each link to their predecessor and to up to degree/2 random ones.
func newMesh(t testing.TB, relayCount, degree int) *mesh {
	m := &mesh{Network: simnet.New(1), t: t, publisher: epochtest.NewPublisher(), limits: epoch.DefaultLimits(), hosts: map[identity.RelayID]*simnet.Host{}}
	m.Conditions = simnet.Conditions{Latency: 40 * time.Millisecond}
	for range relayCount {
		m.addRelay()
	}
	for index, r := range m.relays {
		others := []int{max(0, index-1)}
		for range degree / 2 {
			others = append(others, m.Random.IntN(relayCount))
		}
		for _, other := range slices.DeleteFunc(others, func(other int) bool { return other == index }) {
			r.Transport.Connect(m.Now(), m.relays[other].Endpoint, m.relays[other].ID)
		}
	}
	m.RunFor(5 * time.Second)
	for _, r := range m.relays {
		for peer := range r.Transport.Peers() {
			r.Transport.Hold(m.Now(), peer, link.ProtocolOverlay, 0)
		}
	}
	return m
}

func (m *mesh) addRelay() *testRelay {
	r := &testRelay{t: m.t, wrapLoader: func(loader epoch.Loader) epoch.Loader { return loader }}
	r.loader = &epochtest.Loader{
		Publisher: m.publisher, FetchDelay: time.Second, EmbedDelay: 5 * time.Second,
		Schedule:    func(delay time.Duration, action func(clock.Instant)) { r.After(delay, func() { action(m.Now()) }) },
		IsReachable: func(source epoch.Source) bool { return m.IsReachable(r.Host, m.hosts[source.Relay]) },
	}
	m.AddRelay(func(relay *simnet.Relay) {
		r.Relay, r.held, r.active = relay, map[uint64]bool{}, 0
		var err error
		r.manager, err = epoch.NewManager(m.Now(), epoch.Config{
			Network: m.publisher.Network, Links: relay.Transport, Loader: r.wrapLoader(r.loader), ListRenamed: r.loader.ListRenamed, Observers: []epoch.Observer{r},
			State: r.savedState, SaveState: func(state []byte) { r.savedState = state },
			Limits: m.limits, Random: relay.Random, Counters: relay.Counters, Wall: relay.Wall,
		})
		if err != nil {
			m.t.Fatal(err)
		}
		relay.Transport.Register(link.ProtocolEpoch, frameFilter{r.manager, &r.ignoresFrames})
		relay.AddMachine(r.manager)
	})
	m.relays, m.hosts[r.ID] = append(m.relays, r), r.Host
	return r
}

func (m *mesh) connectRelays(a, b *testRelay) {
	peer := a.ConnectTo(b.Relay)
	a.Transport.Hold(m.Now(), peer, link.ProtocolOverlay, 0)
}

func (m *mesh) getTrueTime() time.Time { return simnet.StartTime.Add(m.Now().Sub(simnet.StartInstant)) }

func (m *mesh) signNext(leadTime time.Duration) *epoch.SignedManifest {
	m.seed++
	return m.publisher.SignNext(epochtest.New(4, m.seed), m.getTrueTime(), leadTime)
}

// publishNext hands the next epoch to relay 0.
func (m *mesh) publishNext(leadTime time.Duration) *epoch.SignedManifest {
	m.t.Helper()
	manifest := m.signNext(leadTime)
	m.relays[0].loader.StoreSnapshot(manifest.Snapshot)
	if err := m.relays[0].manager.Publish(m.Now(), manifest); err != nil {
		m.t.Fatal(err)
	}
	return manifest
}

// publishRotation publishes an epoch that hands over to a new key.
func (m *mesh) publishRotation() *epoch.SignedManifest {
	successor := identity.NewPrivateKey(identity.Seed{1, byte(m.seed)})
	m.publisher.Edit = func(manifest *epoch.Manifest) {
		manifest.Successors = epoch.Publishers{Threshold: 1, Keys: []identity.PublicKey{successor.Public()}}
	}
	manifest := m.publishNext(0)
	m.publisher.Key, m.publisher.Edit = successor, nil
	return manifest
}

// waitForAll returns the time until every running relay satisfies condition.
func (m *mesh) waitForAll(timeout time.Duration, description string, condition func(*testRelay) bool) time.Duration {
	m.t.Helper()
	start := m.Now()
	for _, r := range m.relays {
		if r.IsRunning() && !condition(r) && !m.RunUntil(timeout-m.Now().Sub(start), func() bool { return condition(r) }) {
			m.t.Fatalf("relay %d is not %s after %s: %+v", r.Index, description, timeout, r.manager.Status(m.Now()))
		}
	}
	return m.Now().Sub(start)
}

func (m *mesh) waitForActive(timeout time.Duration, number uint64) time.Duration {
	m.t.Helper()
	return m.waitForAll(timeout, "on the expected epoch", func(r *testRelay) bool { return r.active == number })
}

func (m *mesh) sumCounter(key string) (total uint64) {
	for _, r := range m.relays {
		total += r.Counters.Values()[key]
	}
	return total
}
