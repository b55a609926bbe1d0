package overlay

import (
	"math/rand/v2"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// makeShuffledEpoch returns a successor of previous in which every account has a new random angle.
func makeShuffledEpoch(tb testing.TB, previous *epoch.Epoch, snapshot *graph.Snapshot) *epoch.Epoch {
	addresses := make([]geometry.Address, snapshot.AccountCount())
	for account, rank := range rand.New(rand.NewPCG(previous.Number, 0)).Perm(len(addresses)) {
		addresses[account] = geometry.Address{
			Radius: previous.Addresses.Address(graph.Index(account % previous.Addresses.Len())).Radius,
			Angle:  geometry.Angle(uint64(rank) << 32 / uint64(len(addresses))),
		}
	}
	table, err := embed.NewTable(snapshot.Hash(), addresses)
	if err != nil {
		tb.Fatal(err)
	}
	return &epoch.Epoch{Number: previous.Number + 1, Tag: previous.Tag + 1, Snapshot: snapshot, Addresses: table}
}

// addShuffledEpoch adds a successor of the active epoch that the relays expect to activate after leadTime.
func (m *mesh) addShuffledEpoch(leadTime time.Duration) *epoch.Epoch {
	m.leadTime = leadTime
	next := makeShuffledEpoch(m.tb, m.active, m.active.Snapshot)
	m.addEpoch(next)
	return next
}

func TestRingIsBuiltBeforeActivation(t *testing.T) {
	for _, name := range []string{"two relays", "small limits", "90% hosted nowhere", "accountless bootstrap", "nearest only"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newConvergedMesh(t, topologies[name])
			changed := epochtest.Next(m.active, epochtest.Change{
				Add: []string{"newcomer"}, Remove: []graph.Index{1, 2, 3}, Rekey: []graph.Index{4, 5}, Unenrol: []graph.Index{6},
			})
			newcomer, _ := changed.Snapshot.FindHandle("newcomer")
			m.relays[1].addAccount(epochtest.Account(changed, newcomer))
			next := makeShuffledEpoch(t, m.active, changed.Snapshot)
			m.addEpoch(next)
			m.waitForRing(next, 10*time.Second)
			m.RunFor(5 * time.Second)
			m.requireDelivery(next, m.relays)
			m.waitForRing(m.active, 0)
		})
	}
}

func TestRelinkingIsSpreadOverTheLeadTime(t *testing.T) {
	t.Parallel()
	const leadTime = 16 * time.Second
	m := newConvergedMesh(t, meshOptions{relayCount: 30, accountCount: 300, limits: getSmallLimits()}) // so that links need lookups
	next := m.addShuffledEpoch(leadTime)
	var total, peak uint64
	for range leadTime / time.Second {
		before := m.sumCounters()["link_datagrams_sent"]
		m.RunFor(time.Second)
		sent := m.sumCounters()["link_datagrams_sent"] - before
		total, peak = total+sent, max(peak, sent)
	}
	m.waitForRing(next, 0)
	if peak > total/2 || !m.relays[5].overlay.views.findView(next.Tag).far.hasFinished {
		t.Errorf("far entries are unfinished, or the busiest second had over half of the datagrams: %d of %d", peak, total)
	}
}

func TestLateRelaysGetNoEntries(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, topologies["small limits"])
	next, late, punctual := makeShuffledEpoch(t, m.active, m.active.Snapshot), m.relays[:12], m.relays[12:]
	for _, relay := range punctual {
		relay.addEpoch(next)
	}
	m.RunFor(5 * time.Second)
	for _, relay := range punctual {
		relay.overlay.ActivateEpoch(m.Now(), next)
	}
	m.waitForGroupRing(next, punctual, 3*time.Second)
	for _, placed := range listRing(next, late) {
		for _, relay := range punctual {
			if _, exists := relay.overlay.Table(next).Get(next.Addresses.Address(placed.account)); exists {
				t.Fatalf("relay %d has an entry for account %d of late relay %d", relay.Index, placed.account, placed.home.Index)
			}
		}
	}
	for _, relay := range late {
		relay.addEpoch(next)
	}
	m.waitForRing(next, 3*time.Second)
}

func TestVerifiedFollowEntriesOutliveEpochs(t *testing.T) {
	t.Parallel()
	limits := DefaultLimits()
	limits.AdvertisedEntries, limits.FollowLookupsPerSecond = 0, 100
	m := newConvergedMesh(t, meshOptions{relayCount: 20, accountCount: 100, limits: &limits})
	next := makeShuffledEpoch(t, m.active, m.active.Snapshot)
	m.addEpoch(next)
	m.RunFor(time.Second)
	for _, placed := range listRing(next, m.relays) {
		for _, followed := range next.Snapshot.Follows(placed.account) {
			entry, exists := placed.home.overlay.Table(next).Get(next.Addresses.Address(followed))
			if expected := route.Follow | route.Verified; !exists || entry.Peer != link.NoPeer && entry.Flags&route.Follow == 0 {
				t.Fatalf("entry of followed account %d is %+v, expected flags %b", followed, entry, expected)
			}
			if old, _ := placed.home.overlay.Table(m.active).Get(m.active.Addresses.Address(followed)); old.Flags&^entry.Flags&route.Verified != 0 {
				t.Fatalf("entry of account %d is no longer verified", followed)
			}
		}
	}
}

func TestSupersededEpochsShrinkAndStayRoutable(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, meshOptions{relayCount: 16, accountCount: 320, limits: getSmallLimits()})
	for range 4 {
		next := makeShuffledEpoch(t, m.active, m.active.Snapshot)
		m.addEpoch(next)
		m.RunFor(10 * time.Second)
		m.activateEpoch(next)
		m.RunFor(10 * time.Second)
	}
	epochs := m.relays[5].overlay.Status().Epochs
	if active, oldest := epochs[0], epochs[len(epochs)-1]; !oldest.Reduced || oldest.FollowEntries > 0 ||
		oldest.AdvertisedEntries != m.limits.ReducedAdvertisedEntries || oldest.RingEntries >= active.RingEntries {
		t.Errorf("the oldest epoch is %+v, the active one %+v", oldest, active)
	}
	m.relays[6].Kill()
	m.relays[7].Restart()
	for _, held := range m.epochs {
		m.waitForRing(held, 30*time.Second)
		m.requireDelivery(held, m.listRunning())
	}
	m.relays[6].Restart()
	for len(m.epochs) > 1 { // with the restarted relay's tasks in flight
		m.RunFor(20 * time.Millisecond)
		m.removeOldestEpoch()
		m.checkInvariants()
	}
	m.waitForRing(m.active, 2*time.Second)
}

// measureRelinking returns the datagrams that the relays send for next, beyond their idle traffic.
func (m *mesh) measureRelinking(next *epoch.Epoch) int {
	const duration = 40 * time.Second
	countDatagrams := func() int {
		totals := m.sumCounters()
		return int(totals["link_datagrams_sent"] - 2*totals["link_keepalives_sent"])
	}
	before := countDatagrams()
	m.leadTime = duration / 2
	m.addEpoch(next)
	m.RunFor(m.leadTime)
	m.waitForRing(next, 0)
	m.activateEpoch(next)
	m.RunFor(duration - m.leadTime)
	sentCount := countDatagrams() - before
	m.requireDelivery(next, m.relays)
	m.removeOldestEpoch()
	m.RunFor(3 * time.Minute) // until the unused links have closed
	return sentCount
}

func TestEpochCostsWhatChanged(t *testing.T) {
	t.Parallel()
	limits := getSmallLimits()
	limits.FollowEntries = 0
	m := newConvergedMesh(t, meshOptions{relayCount: 100, accountCount: 500, limits: limits})
	m.RunFor(3 * time.Minute)
	unchangedCount := m.measureRelinking(makeRevisedEpoch(t, m.active, 0))
	revisedCount := m.measureRelinking(makeRevisedEpoch(t, m.active, 0.02))
	shuffledCount := m.measureRelinking(makeShuffledEpoch(t, m.active, m.active.Snapshot))
	if unchangedCount > shuffledCount/6 || revisedCount > shuffledCount/4 {
		t.Errorf("moving 0%%, 2%% and 100%% of the accounts took %d, %d and %d datagrams, expected at most a sixth and a quarter of the last",
			unchangedCount, revisedCount, shuffledCount)
	}
}

func TestLateRelayCorrectsThePresumptionOfItsPeers(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, topologies["small limits"])
	next, late, punctual := makeRevisedEpoch(t, m.active, 0), m.relays[:4], m.relays[4:]
	for _, relay := range punctual {
		relay.addEpoch(next)
	}
	m.RunFor(5 * time.Second)
	for _, relay := range punctual {
		relay.overlay.ActivateEpoch(m.Now(), next)
	}
	m.waitForGroupRing(next, punctual, 3*time.Second)
	m.requireDelivery(next, punctual)
	for _, relay := range late {
		relay.addEpoch(next)
	}
	m.waitForRing(next, 3*time.Second)
}
