package overlay

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
)

func saveRoutes(t *testing.T, r *testRelay) {
	encoded, _ := r.overlay.SnapshotRoutes().MarshalBinary()
	parsed, err := ParseRouteSnapshot(encoded)
	if err != nil {
		t.Fatal(err)
	}
	r.formerRoutes = parsed
}

// restartUntilGreeted returns once the large relay and all of its former peers have bound each other.
func restartUntilGreeted(t *testing.T, m *mesh, large *testRelay) {
	large.Kill()
	m.RunFor(time.Second)
	large.Restart()
	hasBound := func(r, other *testRelay) bool {
		peer := r.overlay.peers.findRelay(other.ID)
		return peer != nil && r.overlay.views.active.table.isBound(peer)
	}
	isMissing := func(other *testRelay) bool {
		return other != large && len(other.accounts) > 0 && (!hasBound(large, other) || !hasBound(other, large))
	}
	if !m.RunUntil(time.Second, func() bool { return !slices.ContainsFunc(m.relays, isMissing) }) {
		t.Fatal("the relay and a former peer have not bound each other")
	}
	for _, r := range m.relays {
		r.nextBatchAt = m.Now().Add(5 * time.Second) // as if a backlog left the overlay no time
	}
}

func TestFirstAttemptsArriveBeforeASuccessorHasRebuiltItsRing(t *testing.T) {
	t.Parallel()
	m, large := newMeshWithGaps(t, 1)
	saveRoutes(t, large)
	restartUntilGreeted(t, m, large)
	if m.requireDelivery(m.active, m.relays); large.overlay.IsJoined() {
		t.Fatal("the relay has joined, expected only provisional routes")
	}
	if !large.overlay.IsRoutable() {
		t.Error("IsRoutable is false although all first attempts arrive")
	}
	m.waitForRing(m.active, joinerGracePeriod+5*time.Second)
	m.RunFor(provisionalLifetime)
	for _, r := range m.relays {
		if r.overlay.GetForwardingTable(m.active) != r.overlay.Table(m.active) {
			t.Errorf("relay %d has provisional routes after %v", r.Index, provisionalLifetime)
		}
	}
	m.requireDelivery(m.active, m.relays)
}

func TestSavedRoutesAloneMakeNoRelayRoutable(t *testing.T) {
	t.Parallel()
	m, large := newMeshWithGaps(t, 1)
	saveRoutes(t, large)
	for _, r := range m.relays[len(m.relays)/4:] {
		r.Kill()
	}
	large.Kill()
	large.Restart()
	if m.RunUntil(time.Second, large.overlay.IsRoutable) {
		t.Error("IsRoutable is true although most former peers are down")
	}
}

func TestRingBecomesExactAfterARejoinWithOutdatedRoutes(t *testing.T) {
	t.Parallel()
	m, large := newMeshWithGaps(t, 2)
	saveRoutes(t, large)
	for _, account := range m.listAbsentAccounts()[:40] {
		m.relays[3].addAccount(account)
	}
	m.relays[9].Kill()
	m.RunFor(5 * time.Second)
	large.Kill()
	large.accounts = append(large.accounts[20:], m.listAbsentAccounts()[:20]...)
	large.Restart()
	m.generateTraffic()
	m.waitForRing(m.active, joinerGracePeriod+5*time.Second)
	m.RunFor(provisionalLifetime)
	m.requireDelivery(m.active, m.listRunning())
}

func FuzzRouteSnapshot(f *testing.F) {
	ring := &epochRing{epoch: epochtest.New(16, 1)}
	first, second := byte(ring.epoch.Addresses.AccountAtRank(0)), byte(ring.epoch.Addresses.AccountAtRank(1))
	for _, entries := range [][]byte{{first, 0, 0, 0, 0, second, 0, 0, 0, 0}, {second, 0, 0, 0, 0, first, 0, 0, 0, 0}, {99, 0, 0, 0, 0}, {first, 0, 0, 0, 1}, {first}} {
		encoded, _ := (&RouteSnapshot{epoch: ring.describeEpoch(), entries: entries}).MarshalBinary()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := ParseRouteSnapshot(data)
		if err != nil {
			return
		}
		if table := parsed.buildTable(ring); table != nil {
			for entry := range walkFromCursor(table, 0) {
				if found, _ := table.GetStored(ring.getAddress(entry.Account)); found != entry || int(entry.Host) > len(parsed.hosts) {
					t.Errorf("the table has %+v at the address of %+v, with %d hosts", found, entry, len(parsed.hosts))
				}
			}
		}
	})
}
