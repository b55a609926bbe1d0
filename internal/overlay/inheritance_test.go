package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// requireTrueEntries checks that each entry that the forwarder can use leads to the relay that hosts its account.
func (m *mesh) requireTrueEntries() {
	m.tb.Helper()
	for _, held := range m.epochs {
		homes := map[graph.Index]*testRelay{}
		for _, placed := range listRing(held, m.relays) {
			homes[placed.account] = placed.home
		}
		for _, r := range m.listRunning() {
			for entry := range r.overlay.GetForwardingTable(held).All() {
				relay := r.ID
				if entry.Host != route.Self {
					relay = r.Transport.Info(entry.Peer).Relay
				}
				if home := homes[entry.Account]; home == nil || home.ID != relay {
					m.tb.Fatalf("epoch %d: relay %d has the entry %+v, whose relay does not host that account", held.Number, r.Index, entry)
				}
			}
		}
	}
}

func (m *mesh) waitForAllRings(timeout time.Duration) {
	m.tb.Helper()
	for _, held := range m.epochs {
		m.waitForRing(held, timeout)
	}
}

func (r *testRelay) getCount(key string) int { return int(r.Counters.Values()[key]) }

func TestSuccessorResumesWithEveryPeerInEveryEpoch(t *testing.T) {
	t.Parallel()
	m, large := newMeshWithGaps(t, 1)
	m.addEpoch(makeRevisedEpoch(t, m.active, 0.1))
	m.RunFor(20 * time.Second)
	m.activateNewestEpoch()
	m.addEpoch(makeRevisedEpoch(t, m.active, 0.1))
	m.RunFor(time.Minute)
	saveRoutes(t, large)
	for term := range 3 { // the first successor leaves no snapshot, so the second has the same
		entryCount, changeCount := large.overlay.Table(m.active).Len(), m.sumCounters()["overlay_neighbour_changes"]-uint64(large.getCount("overlay_neighbour_changes"))
		large.Kill()
		large.Restart()
		if !m.RunUntil(time.Second, large.overlay.IsJoined) {
			t.Fatalf("term %d: the successor has not joined", term)
		}
		m.waitForAllRings(0)
		m.RunFor(2 * time.Second)
		resumedCount, exchangeCount := large.getCount("overlay_links_resumed"), large.getCount("overlay_exchanges")
		if resumedCount < len(large.formerPeers) || exchangeCount > 0 || m.sumCounters()["overlay_neighbour_changes"] != changeCount {
			t.Errorf("term %d: %d of %d peers resumed, with %d exchanges and %d neighbour changes, expected all without any",
				term, resumedCount, len(large.formerPeers), exchangeCount, m.sumCounters()["overlay_neighbour_changes"]-changeCount)
		}
		if count := large.overlay.Table(m.active).Len(); count < entryCount*95/100 {
			t.Errorf("term %d: the successor has %d entries, expected about the former %d", term, count, entryCount)
		}
		if term == 1 {
			saveRoutes(t, large)
		}
	}
	m.requireDelivery(m.active, m.relays)
}

// Each change follows the snapshot: while the former run still serves, as it fails, or after that.
func TestSuccessorCorrectsOutdatedEntries(t *testing.T) {
	moveAccounts := func(from, to *testRelay, count int) {
		for _, account := range slices.Clone(from.accounts[:count]) {
			from.removeAccount(account.ID)
			account.MoveCounter++
			to.addAccount(account)
		}
	}
	removeAccounts := func(from *testRelay, count int) {
		for _, account := range slices.Clone(from.accounts[len(from.accounts)-count:]) {
			from.removeAccount(account.ID)
		}
	}
	addAccounts := func(m *mesh, to *testRelay) {
		for _, account := range m.listAbsentAccounts()[:20] {
			to.addAccount(account)
		}
	}
	changes := map[string]func(m *mesh, large *testRelay){
		"own accounts deleted":      func(_ *mesh, large *testRelay) { removeAccounts(large, 5) },
		"many own accounts deleted": func(_ *mesh, large *testRelay) { removeAccounts(large, maxInheritedWithdrawals+1) },
		"own accounts moved":        func(m *mesh, large *testRelay) { moveAccounts(large, m.relays[12], 5) },
		"own accounts added":        addAccounts,
		"own accounts added and deleted": func(m *mesh, large *testRelay) {
			addAccounts(m, large)
			m.RunFor(2 * time.Second)
			removeAccounts(large, 20)
		},
		"accounts moved in":         func(m *mesh, large *testRelay) { moveAccounts(m.relays[12], large, 5) },
		"a peer's accounts deleted": func(m *mesh, _ *testRelay) { removeAccounts(m.relays[14], 5) },
		"a peer's accounts moved":   func(m *mesh, _ *testRelay) { moveAccounts(m.relays[14], m.relays[12], 5) },
		"a new neighbour":           func(m *mesh, _ *testRelay) { addAccounts(m, m.relays[3]) },
		"a peer's accounts added":   func(m *mesh, _ *testRelay) { addAccounts(m, m.relays[12]) },
		"a peer's accounts added in two epochs": func(m *mesh, large *testRelay) {
			m.addEpoch(makeRevisedEpoch(m.tb, m.active, 0))
			m.RunFor(5 * time.Second)
			if large.overlay.views.views[1].isBuilt {
				saveRoutes(m.tb, large)
			}
			addAccounts(m, m.relays[12])
		},
		"a peer restarted with fewer accounts": func(m *mesh, _ *testRelay) {
			m.relays[13].Kill()
			m.relays[13].accounts = m.relays[13].accounts[5:]
			m.relays[13].Restart()
		},
		"a new epoch": func(m *mesh, large *testRelay) {
			removeAccounts(large, 5)
			m.addEpoch(makeRevisedEpoch(m.tb, m.active, 0.1))
			m.activateNewestEpoch()
		},
		"new keys": func(m *mesh, large *testRelay) {
			rekeyed, _ := m.active.Snapshot.FindID(large.accounts[0].ID)
			next := epochtest.Next(m.active, epochtest.Change{Rekey: []graph.Index{rekeyed}})
			large.removeAccount(large.accounts[0].ID)
			large.addAccount(epochtest.Account(next, rekeyed))
		},
	}
	for name, change := range changes {
		for _, moment := range []string{"before", "during", "after"} {
			t.Run(name+" "+moment, func(t *testing.T) {
				t.Parallel()
				m, large := newMeshWithGaps(t, 2)
				saveRoutes(t, large)
				if moment == "after" {
					m.Partition(large.Host)
				}
				if change(m, large); moment == "before" {
					m.RunFor(3 * time.Second)
				}
				large.Kill()
				m.Heal()
				m.RunFor(time.Second)
				large.Restart()
				m.RunFor(3 * time.Second)
				m.waitForAllRings(joinerGracePeriod)
				m.requireTrueEntries()
				m.requireDelivery(m.active, m.relays)
				if count := m.sumCounters()["overlay_peers_banned"]; count != 0 {
					t.Errorf("%d honest peers were banned", count)
				}
			})
		}
	}
}

func TestSuccessorExchangesOnlyWithThePeersThatCannotResume(t *testing.T) {
	t.Parallel()
	m, large := newMeshWithGaps(t, 3)
	const oldCount = 5
	for _, old := range m.relays[len(m.relays)-1-oldCount : len(m.relays)-1] {
		old.WithheldFeatures = link.FeatureResumption
		old.Kill()
		old.Restart()
	}
	m.generateTraffic()
	m.RunFor(time.Minute)
	saveRoutes(t, large)
	large.Kill()
	large.Restart()
	m.RunFor(2 * time.Second)
	m.waitForRing(m.active, 0)
	if count := large.getCount("overlay_exchanges"); count != oldCount || m.sumCounters()["overlay_rejected.unknown_frame"] != 0 {
		t.Errorf("the successor made %d exchanges, expected %d, and no unknown frame", count, oldCount)
	}
	m.requireDelivery(m.active, m.relays)
}

// Snapshots of any age meet every kind of fault, on two bulk relays that are each other's peers.
func TestRingConvergesAfterRandomFaultsAndSuccessions(t *testing.T) {
	seeds := []uint64{1035} // has an exchange whose reply ends at rank 0
	for seed := range uint64(*seedCountFlag) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const relayCount, bulkCount = 12, 2
			m := newMesh(t, meshOptions{
				seed: seed, relayCount: relayCount, accountCount: 1200, limits: getSmallLimits(), latency: 10 * time.Millisecond,
				chooseHome: func(m *mesh) int {
					if share := m.Random.IntN(10); share < 6 {
						return relayCount - 1 - share%bulkCount
					} else if share < 9 {
						return m.Random.IntN(relayCount - bulkCount)
					}
					return -1
				},
			})
			m.hasRevisions, m.Conditions.LossRate = true, 0.02
			for range 60 {
				switch bulk := m.relays[relayCount-1-m.Random.IntN(bulkCount)]; m.Random.IntN(4) {
				case 0:
					if bulk.IsRunning() && bulk.overlay.GetRouteRevision() != (RouteRevision{}) {
						saveRoutes(t, bulk)
					}
				case 1:
					bulk.Restart()
				default:
					m.applyRandomFault()
				}
				m.RunFor(time.Millisecond << m.Random.IntN(14))
				m.checkInvariants()
			}
			m.Heal()
			m.Conditions.LossRate = 0
			for _, relay := range m.relays {
				if !relay.IsRunning() {
					relay.Restart()
				}
			}
			m.activateNewestEpoch()
			m.RunFor(time.Minute)
			m.waitForAllRings(0)
			m.requireTrueEntries()
		})
	}
}

func TestSuccessorContinuesTheRelinkingOfAnUpcomingEpoch(t *testing.T) {
	for _, elapsed := range []time.Duration{time.Second, 14 * time.Second} {
		t.Run(elapsed.String(), func(t *testing.T) {
			t.Parallel()
			countWork := func(hasSuccessor bool) int {
				m, large := newMeshWithGaps(t, 1)
				m.leadTime = 40 * time.Second
				next := makeRevisedEpoch(t, m.active, 0.1)
				m.addEpoch(next)
				m.RunFor(elapsed)
				count := -large.countRequests()
				if m.leadTime -= elapsed; hasSuccessor {
					saveRoutes(t, large)
					large.Restart()
					count = 0
				}
				m.RunFor(2 * time.Second)
				earlyCount := count + large.countRequests()
				m.waitForRing(next, m.leadTime-2*time.Second)
				t.Logf("successor %v: %d lookups and link requests in the first 2 s, and %d in all", hasSuccessor, earlyCount, count+large.countRequests())
				return earlyCount
			}
			if with, without := countWork(true), countWork(false); with > 2*without+16 {
				t.Errorf("the successor made %d lookups and link requests in 2 s, and an undisturbed relay %d", with, without)
			}
		})
	}
}

// BenchmarkSuccession measures the steps that hold a node, for a relay with 66,000 accounts and 400,000 entries.
func BenchmarkSuccession(b *testing.B) {
	m := newMesh(b, meshOptions{seed: 1, relayCount: 6, accountCount: 400_000, isLarge: true, latency: time.Millisecond})
	m.RunFor(time.Minute)
	large := m.relays[5]
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			large.formerRoutes = large.overlay.SnapshotRoutes()
		}
		encoded, _ := large.formerRoutes.MarshalBinary()
		b.ReportMetric(float64(large.overlay.Table(m.active).Len()), "entries")
		b.ReportMetric(float64(len(encoded)), "bytes")
	})
	b.Run("inherit", func(b *testing.B) {
		for b.Loop() {
			large.Restart()
			large.overlay.Advance(large.Now())
		}
	})
}
