package overlay

import (
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// newMeshWithGaps returns a converged mesh in which a fifth of the accounts are hosted nowhere, and its largest relay.
// The relay at index 3 hosts no account.
func newMeshWithGaps(t *testing.T, seed uint64) (*mesh, *testRelay) {
	const relayCount = 16
	chooseHome := makeZipfChooser(relayCount, 0.4)
	m := newConvergedMesh(t, meshOptions{
		seed: seed, relayCount: relayCount, accountCount: 2500, limits: getSmallLimits(), latency: 40 * time.Millisecond,
		chooseHome: func(m *mesh) int {
			if home := chooseHome(m); home != 3 && m.Random.IntN(5) > 0 {
				return home
			}
			return -1
		},
	})
	large := m.relays[relayCount-1]
	large.remembered, large.formerPeers = large.overlay.ListRememberedEndpoints(), large.overlay.ListPeers()
	return m, large
}

func (m *mesh) listAbsentAccounts() (absent []identity.Account) {
	isHosted := map[graph.Index]bool{}
	for _, placed := range listRing(m.active, m.relays) {
		isHosted[placed.account] = true
	}
	for account := range graph.Index(m.active.Addresses.Len()) {
		if !isHosted[account] {
			absent = append(absent, epochtest.Account(m.active, account))
		}
	}
	return absent
}

func TestRelayWithAPeerListRejoinsWithoutRequests(t *testing.T) {
	for _, downtime := range []time.Duration{time.Second, 30 * time.Second} {
		t.Run(downtime.String(), func(t *testing.T) {
			t.Parallel()
			m, large := newMeshWithGaps(t, 1)
			large.Kill()
			m.generateTraffic()
			m.RunFor(downtime)
			large.Restart()
			before := m.sumCounters()
			if !m.RunUntil(1500*time.Millisecond, large.overlay.IsJoined) {
				t.Fatal("the relay has not joined")
			}
			m.requireDelivery(m.active, m.relays)
			m.waitForRing(m.active, 2*time.Second)
			if count, limit := large.countRequests(), len(large.accounts)/16; count > limit {
				t.Errorf("the relay made %d lookups and link requests, expected at most %d", count, limit)
			}
			if count, limit := m.sumCounters()["overlay_link_requests"]-before["overlay_link_requests"], uint64(len(large.accounts)/3); count > limit {
				t.Errorf("all relays made %d link requests, expected at most %d", count, limit)
			}
		})
	}
}

func TestRingBecomesExactAfterARejoinWithAnOutdatedPeerList(t *testing.T) {
	for seed, downtime := range []time.Duration{time.Second, 20 * time.Second, 5 * time.Minute} {
		for _, isChangeEarlier := range []bool{false, true} {
			t.Run(fmt.Sprint(downtime, isChangeEarlier), func(t *testing.T) {
				t.Parallel()
				m, large := newMeshWithGaps(t, uint64(seed))
				changeNetwork := func() {
					for _, account := range m.listAbsentAccounts()[:40] {
						m.relays[3].addAccount(account)
					}
					m.relays[5+m.Random.IntN(9)].Kill()
				}
				if isChangeEarlier {
					changeNetwork()
					m.RunFor(5 * time.Second)
				}
				large.Kill()
				if !isChangeEarlier {
					changeNetwork()
				}
				large.accounts = append(large.accounts[20:], m.listAbsentAccounts()[:20]...)
				m.generateTraffic()
				m.RunFor(downtime)
				large.Restart()
				m.generateTraffic()
				m.waitForRing(m.active, joinerGracePeriod+5*time.Second)
				m.requireDelivery(m.active, m.listRunning())
			})
		}
	}
}

// A relay starts with the accounts of its keys directory, and learns only from its log that some have been exported.
func TestRingBecomesExactAfterAFormerHomeRestartsWithMovedAccounts(t *testing.T) {
	for _, routesSaved := range []string{"never", "before the move", "after the move"} {
		for _, seed := range []uint64{0, 1, 2, 3, 18, 29} { // with the last two, a peer distrusts the former home
			replayDuration := []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second}[seed%4]
			t.Run(fmt.Sprint(routesSaved, " ", seed), func(t *testing.T) {
				t.Parallel()
				m, large := newMeshWithGaps(t, seed)
				if routesSaved == "before the move" {
					saveRoutes(t, large)
				}
				moved := slices.Clone(large.accounts[:60])
				for index, account := range moved {
					large.removeAccount(account.ID)
					account.MoveCounter++
					m.relays[3+index%10].addAccount(account)
				}
				m.waitForAllRings(joinerGracePeriod)
				if routesSaved == "after the move" {
					saveRoutes(t, large)
				}
				large.Kill()
				large.accounts = append(large.accounts, moved...)
				m.RunFor(2 * time.Second)
				large.Restart()
				m.RunFor(replayDuration)
				for _, account := range moved {
					large.removeAccount(account.ID)
				}
				m.RunFor(3 * time.Second)
				m.waitForAllRings(joinerGracePeriod)
				m.requireTrueEntries()
				m.requireDelivery(m.active, m.relays)
			})
		}
	}
}

// Other traffic keeps more bytes in flight on each link than maxBulkBacklog.
func TestRelayRejoinsOverBusyLinks(t *testing.T) {
	t.Parallel()
	m, large := newMeshWithGaps(t, 4)
	large.Kill()
	large.Restart()
	frame := append([]byte{byte(link.ProtocolConnection)}, make([]byte, 16<<10)...)
	for deadline := m.Now().Add(3 * time.Second); !large.overlay.IsJoined(); m.RunFor(time.Millisecond) {
		if m.Now() > deadline {
			t.Fatal("the relay has not joined")
		}
		for peer := range large.Transport.Peers() {
			for isSent := true; isSent && large.Transport.Backlog(peer) < maxBulkBacklog+len(frame); {
				isSent = large.Transport.Send(large.Now(), peer, frame)
			}
		}
	}
	if count, expected := int(large.overlay.counters.exchanges.Value), len(large.formerPeers); count != expected {
		t.Errorf("%d exchanges had ended when the relay joined, expected %d", count, expected)
	}
}

func TestAllRelaysRestartWithTheirPeerLists(t *testing.T) {
	t.Parallel()
	m, _ := newMeshWithGaps(t, 2)
	for _, relay := range m.relays {
		relay.formerPeers = relay.overlay.ListPeers()
	}
	for _, relay := range m.relays {
		relay.Kill()
		m.After(time.Duration(m.Random.IntN(3000))*time.Millisecond, relay.Restart)
	}
	m.RunFor(3 * time.Second)
	m.waitForRing(m.active, joinerGracePeriod+5*time.Second)
}

func TestPeerListIsOrderedAndSurvivesEncoding(t *testing.T) {
	t.Parallel()
	m, large := newMeshWithGaps(t, 3)
	list := large.formerPeers
	if len(list) != len(m.relays)-2 || list[0].relay != m.relays[len(m.relays)-2].ID {
		t.Errorf("the list is %v, expected every other relay with accounts, the largest first", list)
	}
	data, _ := list.MarshalBinary()
	var decoded PeerList
	if err := decoded.UnmarshalBinary(data); err != nil || !slices.Equal(decoded, list) {
		t.Errorf("decoded %v with the error %v, expected %v", decoded, err, list)
	}
	for size := range data {
		if err := decoded.UnmarshalBinary(data[:size]); err == nil {
			t.Fatalf("the first %d of %d bytes were accepted", size, len(data))
		}
	}
}

func FuzzDecodePeerList(f *testing.F) {
	sample, _ := PeerList{{sampleContacts[0].relayAddress, 7}}.MarshalBinary()
	f.Add(sample[:len(sample)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		var list, again PeerList
		if list.UnmarshalBinary(appendChecksum(slices.Clone(body))) != nil {
			return
		}
		if encoded, _ := list.MarshalBinary(); again.UnmarshalBinary(encoded) != nil || !slices.Equal(again, list) {
			t.Fatalf("%v became %v", list, again)
		}
	})
}
