package overlay

import (
	"bytes"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/route"
)

func saveRoutes(t testing.TB, r *testRelay) {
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
	held := epochtest.New(2*minBulkAccountCount, 1)
	m := newMesh(f, meshOptions{seed: 1, relayCount: 3, firstEpoch: held, chooseHome: func(m *mesh) int { return max(m.Random.IntN(8)-5, 0) }})
	m.waitForRing(held, 20*time.Second)
	sample, _ := m.relays[0].overlay.SnapshotRoutes().MarshalBinary()
	body := sample[:len(sample)-crc32.Size]
	f.Add(body)
	if _, err := ParseRouteSnapshot(slices.Concat(sample[:len(sample)-1], []byte{^sample[len(sample)-1]})); err == nil {
		f.Error("a snapshot with a wrong checksum was parsed, expected an error")
	}
	for offset := 1; offset < len(body); offset += len(body) / 61 {
		f.Add(body[:offset])
		f.Add(slices.Concat(body[:offset], []byte{^body[offset]}, body[offset+1:]))
	}
	content, _, _ := m.relays[0].overlay.SnapshotRoutes().decode()
	for _, number := range []int{int(route.Self), 1, len(content.hosts), len(content.hosts) + 1, 1<<(7-flagBitCount) - 1} {
		f.Add(replaceEntryHosts(body, content.views[0].entries, route.Host(number)))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		parsed, err := ParseRouteSnapshot(appendChecksum(slices.Clone(body)))
		if err != nil {
			return
		}
		alone := newMesh(t, meshOptions{seed: 1, relayCount: 1, firstEpoch: held, chooseHome: func(*mesh) int { return -1 }})
		successor := alone.relays[0]
		successor.Kill()
		successor.accounts, successor.formerRoutes = m.relays[0].accounts, parsed
		successor.Restart()
		alone.RunFor(10 * time.Millisecond)
		table := successor.overlay.Table(held)
		decoded, _, _ := parsed.decode()
		for entry := range walkFromCursor(table, 0) {
			if found, _ := table.GetStored(held.Addresses.Address(entry.Account)); found != entry || int(entry.Host) > len(decoded.hosts) {
				t.Errorf("the table has %+v at the address of %+v, with %d hosts", found, entry, len(decoded.hosts))
			}
			if entry.Host == route.Self && successor.overlay.accounts.byID[held.Snapshot.ID(entry.Account)] == nil {
				t.Errorf("the table has %+v, whose account is not hosted", entry)
			}
		}
	})
}

// replaceEntryHosts returns a copy of body in which every entry has the host number. entries is a section of body, and has hosts of one byte.
func replaceEntryHosts(body, entries []byte, number route.Host) []byte {
	const entrySize = 5
	body = slices.Clone(body)
	for entry := range slices.Chunk(body[bytes.Index(body, entries):][:len(entries)], entrySize) {
		entry[entrySize-1] = entry[entrySize-1]&(1<<flagBitCount-1) | byte(number)<<flagBitCount
	}
	return body
}
