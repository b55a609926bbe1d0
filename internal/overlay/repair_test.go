package overlay

import (
	"flag"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

var seedCountFlag = flag.Int("seeds", 8, "number of seeds of TestRingConvergesAfterRandomFaults and FuzzStateMachines")

// generateTraffic sends a few requests per relay, from which silence is detected before any keepalive.
func (m *mesh) generateTraffic() { m.sendRequests(m.active, m.listRunning(), 4*len(m.relays)) }

func TestRingIsRepairedAfterMassFailure(t *testing.T) {
	for _, name := range []string{"small limits", "90% hosted nowhere", "skewed"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newConvergedMesh(t, topologies[name])
			paused := m.relays[len(m.relays)*7/10:]
			for _, relay := range paused {
				relay.Pause()
			}
			m.generateTraffic()
			m.waitForRing(m.active, 5*time.Second) // links time out only after 10 s
			m.requireDelivery(m.active, m.listRunning())
			m.RunFor(time.Minute)
			for _, relay := range paused {
				relay.Resume()
			}
			m.waitForRing(m.active, 8*time.Second)
		})
	}
}

func TestReturningRelayDoesNotBecomeTheOnlyRouteToAnAccount(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, topologies["small limits"])
	returning := m.relays[len(m.relays)-1]
	returning.Kill()
	m.RunFor(time.Minute)
	ring := listRing(m.active, m.listRunning())
	returning.Restart()
	m.RunFor(time.Minute)
	for index, own := range ring {
		neighbour := ring[(index+1)%len(ring)].account
		if _, exists := own.home.overlay.Table(m.active).Get(m.active.Addresses.Address(neighbour)); !exists {
			t.Errorf("the relay of account %d has no entry for its former neighbour %d", own.account, neighbour)
		}
	}
}

func TestKeepalivesDetectFailureWithoutTraffic(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, topologies["nearest only"])
	for _, relay := range m.relays[:12] {
		relay.Kill()
	}
	m.waitForRing(m.active, 30*time.Second)
}

func TestRestartedRelayRejoinsAtOnce(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, topologies["90% hosted nowhere"])
	for index, relay := range m.relays[:10] {
		if index%2 == 0 {
			relay.remembered = relay.overlay.ListRememberedEndpoints()
		}
		relay.Restart()
		m.waitForRing(m.active, time.Second)
		m.RunFor(time.Second)
		m.requireDelivery(m.active, m.relays) // some peers still hold the former session
	}
}

func TestResumedRelayLinksToItsFormerNeighboursFirst(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, meshOptions{relayCount: 60, accountCount: 900, limits: getSmallLimits(), latency: 40 * time.Millisecond})
	paused := m.relays[10]
	paused.Pause()
	m.generateTraffic()
	m.RunFor(40 * time.Second) // every neighbour's link times out
	before := paused.overlay.counters.neighbourChanges.Value
	paused.Resume()
	m.waitForRing(m.active, time.Second)
	if count, limit := paused.overlay.counters.neighbourChanges.Value-before, uint64(2*len(paused.accounts)*11/10); count > limit {
		t.Errorf("the relay changed neighbours %d times, expected at most %d", count, limit)
	}
}

func TestPartitionedRingsMerge(t *testing.T) {
	cutOneWay := func(m *mesh) (first, second []*testRelay) {
		first, second = m.relays[:len(m.relays)/2], m.relays[len(m.relays)/2:]
		for _, from := range first {
			for _, to := range second {
				m.Cut(from.Host, to.Host)
			}
		}
		return first, second
	}
	for name, scenario := range map[string]struct {
		topology  string
		partition func(*mesh) (first, second []*testRelay)
		duration  time.Duration
	}{
		"before links time out": {"small limits", (*mesh).partitionInHalves, 0},
		"even":                  {"small limits", (*mesh).partitionInHalves, 20 * time.Minute},
		"one way":               {"90% hosted nowhere", cutOneWay, 2 * time.Minute},
		"two relays":            {"two relays", (*mesh).partitionInHalves, 20 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newConvergedMesh(t, topologies[scenario.topology])
			first, second := scenario.partition(m)
			m.generateTraffic()
			m.waitForGroupRing(m.active, first, 15*time.Second)
			m.waitForGroupRing(m.active, second, 15*time.Second)
			m.RunFor(scenario.duration)
			m.Heal()
			m.waitForRing(m.active, 8*time.Second)
		})
	}
}

// Every peer subscribes again, and advertising to all of them takes the large relay about 20 s.
func TestLargeRelayConvergesWithin5SecondsOfHealing(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	m := newMesh(t, meshOptions{
		relayCount: 80, accountCount: 16_000, latency: 40 * time.Millisecond, limits: &Limits{RingOffsets: []int{1}, AdvertisedEntries: 1 << 20},
		chooseHome: func(m *mesh) int { return min(m.Random.IntN(50*len(m.relays)), len(m.relays)-1) },
	})
	m.waitForRing(m.active, time.Minute)
	large := m.relays[len(m.relays)-1]
	m.Partition(large.Host)
	m.generateTraffic()
	m.RunFor(45 * time.Second)
	m.batchInterval = 20 * time.Millisecond
	m.Heal()
	if elapsed := m.waitForRing(m.active, timeout); !m.RunUntil(timeout-elapsed, large.overlay.views.active.isConfirmed) {
		t.Errorf("%d nearest slots are pending after %v, expected 0", large.overlay.views.active.slots.pendingCount, timeout)
	}
}

// A task whose contact is dropped repeats its lookup, and so never makes space for the queued ones.
func TestEveryPendingSlotKeepsItsContact(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, meshOptions{relayCount: 2, accountCount: 12_000, chooseHome: func(m *mesh) int { return -m.Random.IntN(2) }})
	subject, other := m.relays[0].overlay, relayAddress{m.relays[1].ID, m.relays[1].Endpoint}
	for account := range graph.Index(m.active.Addresses.Len()) {
		subject.views.active.slots.considerContact(contact{account, other})
	}
	if repair := subject.views.active.slots; len(repair.hints) < max(repair.pendingCount, 5000) {
		t.Errorf("%d of %d pending slots have a contact, expected all of over 5000", len(repair.hints), repair.pendingCount)
	}
}

func TestPartitionThatSpansEpochChangesMergesInEveryEpoch(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, meshOptions{relayCount: 16, accountCount: 100, limits: getSmallLimits()})
	_, second := m.partitionInHalves()
	for range 3 {
		next := makeShuffledEpoch(t, m.active, m.active.Snapshot)
		m.addEpoch(next)
		m.RunFor(20 * time.Second)
		m.activateEpoch(next)
	}
	m.waitForGroupRing(m.active, second, time.Second)
	m.Heal()
	m.RunFor(8 * time.Second)
	for _, held := range m.epochs {
		m.waitForRing(held, 0)
	}
}

func TestIdleRelaysSendOnlyKeepalives(t *testing.T) {
	t.Parallel()
	const idleDuration = 200 * time.Second
	m := newConvergedMesh(t, topologies["even"])
	m.RunFor(5 * time.Minute)
	before := m.sumCounters()["link_datagrams_sent"]
	m.RunFor(idleDuration)
	rate := float64(m.sumCounters()["link_datagrams_sent"]-before) / idleDuration.Seconds() / float64(len(m.relays))
	if limit := 2 * float64(2*10+anchorCount) / keepaliveInterval.Seconds(); rate > limit {
		t.Errorf("an idle relay with 10 accounts sends %.2f datagrams a second, expected at most %.2f", rate, limit)
	}
}

// TestRingConvergesAfterRandomFaults applies random operations in quick succession, so that each
// meets the unfinished work of earlier ones.
func TestRingConvergesAfterRandomFaults(t *testing.T) {
	for seed := range uint64(*seedCountFlag) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			options := meshOptions{
				seed: seed, relayCount: 12 + 12*int(seed%2), accountCount: 600, chooseHome: chooseSparseHome,
				limits: getSmallLimits(), latency: 10 * time.Millisecond,
			}
			if chooseZipfHome := makeZipfChooser(options.relayCount, 0.6); seed/4%2 == 1 { // with exchanges
				options.chooseHome = func(m *mesh) int { return max(chooseZipfHome(m)-m.Random.IntN(5)/4*options.relayCount, -1) }
			}
			m := newMesh(t, options)
			m.hasRevisions = seed >= 4
			m.Conditions.LossRate, m.Conditions.ReorderRate = 0.02, [...]float64{0.1, 0}[seed/2%2]
			for range 60 {
				m.applyRandomFault()
				m.RunFor(time.Millisecond << m.Random.IntN(15))
				m.checkInvariants()
			}
			m.Heal()
			m.Conditions.LossRate = 0
			for _, relay := range m.relays {
				if !relay.IsRunning() {
					relay.Restart()
				}
			}
			m.activateNewestEpoch() // until then it may wait for late neighbours
			m.RunFor(time.Minute)
			for _, held := range m.epochs {
				m.waitForRing(held, 0)
			}
			if count := m.sumCounters()["overlay_peers_banned"]; count != 0 {
				t.Errorf("%d honest peers were banned", count)
			}
		})
	}
}

func (m *mesh) activateNewestEpoch() {
	if newest := m.epochs[len(m.epochs)-1]; newest != m.active {
		m.activateEpoch(newest)
	}
}

func (m *mesh) applyRandomFault() {
	for _, relay := range m.listRunning() {
		relay.formerPeers = relay.overlay.ListPeers()
	}
	relay, other := m.relays[m.Random.IntN(len(m.relays))], m.relays[m.Random.IntN(len(m.relays))]
	switch choice := m.Random.IntN(10); {
	case choice == 0 || !relay.IsRunning():
		relay.Restart()
	case choice == 1:
		relay.Kill()
	case choice == 2:
		m.Cut(relay.Host, other.Host)
	case choice == 3:
		m.Partition(m.Hosts()[:relay.Index]...)
	case choice == 4:
		m.Heal()
	case choice == 5:
		m.activateNewestEpoch()
		if m.hasRevisions {
			m.addEpoch(makeRevisedEpoch(m.tb, m.active, [...]float64{0, 0.1, 1}[m.Random.IntN(3)]))
		} else {
			m.addEpoch(makeShuffledEpoch(m.tb, m.active, m.active.Snapshot))
		}
	case choice == 6 && m.epochs[0] != m.active:
		m.removeOldestEpoch()
	case choice == 7 && len(relay.accounts) > 0:
		relay.removeAccount(relay.accounts[m.Random.IntN(len(relay.accounts))].ID)
	default:
		account := graph.Index(m.Random.IntN(m.active.Addresses.Len()))
		if !slices.ContainsFunc(listRing(m.active, m.relays), func(placed placedAccount) bool { return placed.account == account }) {
			relay.addAccount(epochtest.Account(m.active, account))
		}
	}
}

func (r *testRelay) removeAccount(id identity.AccountID) {
	r.accounts = slices.DeleteFunc(r.accounts, func(account identity.Account) bool { return account.ID == id })
	r.overlay.RemoveAccount(r.Now(), id)
}

func TestMassFailureIsDetectedOnLinksWithoutKeepalives(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, meshOptions{relayCount: 80, accountCount: 800, limits: getSmallLimits()})
	killed := m.relays[72:]
	countUndetected := func() (count int) {
		for _, relay := range m.relays[:72] {
			for _, other := range killed {
				if peer := relay.overlay.peers.findPeer(relay.FindPeer(other.Relay)); peer != nil && peer.hold == holdOpen && !peer.isSuspected {
					count++
				}
			}
		}
		return count
	}
	linkCount := countUndetected()
	for _, relay := range killed {
		relay.Kill()
	}
	if m.RunFor(30 * time.Second); countUndetected() > linkCount/10 {
		t.Errorf("%d of %d links to killed relays look live, expected at most a tenth", countUndetected(), linkCount)
	}
}

// The new account is next to one of the silent relay, whose entry is still a nearest one for another account.
func TestAccountThatJoinsDuringASilenceTellsItsReturningNeighbour(t *testing.T) {
	t.Parallel()
	m, large := newMeshWithGaps(t, 2)
	m.Partition(large.Host)
	m.generateTraffic()
	m.RunFor(4 * time.Second)
	for _, account := range m.listAbsentAccounts()[:100] {
		m.relays[14].addAccount(account)
	}
	m.RunFor(4 * time.Second)
	m.Heal()
	m.generateTraffic()
	m.waitForRing(m.active, 10*time.Second)
}
