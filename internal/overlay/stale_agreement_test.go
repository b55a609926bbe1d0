package overlay

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// reduceFirstEpoch activates two further epochs with other neighbours, and returns the first. No probe then corrects its ring.
func (m *mesh) reduceFirstEpoch() *epoch.Epoch {
	for range 2 {
		m.addEpoch(makeRevisedEpoch(m.tb, m.active, 1))
		m.RunFor(15 * time.Second)
		m.activateNewestEpoch()
	}
	m.RunFor(30 * time.Second)
	return m.epochs[0]
}

// listGaps returns the absent accounts that lie alone between one of large and one of small, whose next one is of large again.
func listGaps(held *epoch.Epoch, large, small *testRelay) (absent []graph.Index) {
	ring := listRing(held, large.mesh.relays)
	for index := range len(ring) - 2 {
		rank := held.Addresses.Rank(ring[index].account)
		if ring[index].home == large && ring[index+1].home == small && ring[index+2].home == large && held.Addresses.Rank(ring[index+2].account) == rank+3 &&
			held.Addresses.Rank(ring[index+1].account) == rank+2 {
			absent = append(absent, held.Addresses.AccountAtRank(rank+1))
		}
	}
	return absent
}

// Two neighbours cannot reach each other, and a restart of the bulk relay around them must not end their retries.
func TestRedirectedSlotIsNotConfirmedByAnExchange(t *testing.T) {
	t.Parallel()
	m, large := newMeshWithGaps(t, 1)
	reduced, newcomer, small := m.reduceFirstEpoch(), m.relays[3], m.relays[14]
	between := listGaps(reduced, large, small)[0]
	m.Partition(small.Host)
	m.generateTraffic()
	m.RunFor(10 * time.Second)
	newcomer.addAccount(m.listAbsentAccounts()[0])
	newcomer.addAccount(epochtest.Account(reduced, between))
	m.RunFor(10 * time.Second)
	m.Heal()
	m.Cut(newcomer.Host, small.Host)
	m.Cut(small.Host, newcomer.Host)
	m.RunFor(20 * time.Second)
	saveRoutes(t, large)
	large.Kill()
	for _, peer := range []*testRelay{newcomer, small} {
		peer.removeAccount(peer.accounts[0].ID) // so that it does not resume
	}
	large.Restart()
	m.RunFor(20 * time.Second)
	m.Heal()
	m.waitForAllRings(time.Minute)
}

// The snapshot has an account between the two, so their later agreement is one that the successor lacks.
func TestPeerDoesNotRenewAnAgreementThatTheSuccessorLacks(t *testing.T) {
	t.Parallel()
	m, large := newMeshWithGaps(t, 1)
	newcomer, small := m.relays[3], m.relays[14]
	between := listGaps(m.active, large, small)[0]
	newcomer.addAccount(epochtest.Account(m.active, between))
	m.waitForRing(m.active, 5*time.Second)
	saveRoutes(t, large)
	large.formerPeers = large.overlay.ListPeers()
	m.Partition(newcomer.Host)
	m.generateTraffic()
	m.waitForGroupRing(m.active, slices.Delete(slices.Clone(m.relays), 3, 4), 2*time.Minute)
	large.Kill()
	m.Heal()
	m.Cut(newcomer.Host, small.Host) // or its request would correct the peer
	m.Cut(small.Host, newcomer.Host)
	small.removeAccount(small.accounts[0].ID) // so that the two do not resume
	m.RunFor(time.Second)
	large.Restart()
	m.RunFor(joinerGracePeriod + 5*time.Second)
	rank, v := m.active.Addresses.Rank(between), small.overlay.views.active
	if id := v.members.getSlotID(m.active.Addresses.AccountAtRank(rank+1), counterclockwise); v.slots.measureSlotGap(id) > 1 {
		t.Errorf("the slot is %+v, expected no agreement across account %d", v.slots.slots[id], between)
	}
}

// The relay in the middle sends nothing during a short partition, so it does not notice that its neighbours' relay has given it up.
func TestSuspectedNeighbourIsReleasedAfterItsReturn(t *testing.T) {
	t.Parallel()
	m, large := newMeshWithGaps(t, 1)
	reduced, middle, newcomer := m.reduceFirstEpoch(), m.relays[3], m.relays[12]
	ring, addresses := listRing(reduced, m.relays), reduced.Addresses
	index := slices.IndexFunc(ring[:len(ring)-1], func(placed placedAccount) bool {
		next := ring[slices.Index(ring, placed)+1]
		return placed.home == large && next.home == large && addresses.Rank(next.account) > addresses.Rank(placed.account)+3
	})
	getAbsentAccount := func(gap int) identity.Account {
		return epochtest.Account(reduced, addresses.AccountAtRank(addresses.Rank(ring[index].account)+gap))
	}
	middle.addAccount(getAbsentAccount(2))
	m.RunFor(20 * time.Second)
	m.Partition(middle.Host)
	silent := large.overlay.peers.findPeer(large.FindPeer(middle.Relay))
	large.overlay.beginInput(m.Now())
	large.overlay.detector.sendPing(silent)
	m.RunUntil(time.Second, func() bool { return silent.isSuspected })
	newcomer.addAccount(getAbsentAccount(1))
	newcomer.addAccount(getAbsentAccount(3))
	m.RunFor(600 * time.Millisecond)
	m.Heal()
	m.waitForAllRings(15 * time.Second)
}
