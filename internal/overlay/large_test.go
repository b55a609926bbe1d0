package overlay

import (
	"slices"
	"testing"
	"time"
)

// newZipfMesh returns a converged mesh at 80 ms whose last relay hosts 3,000 accounts. Its peers
// advertise so few accounts that routes depend on the ring.
func newZipfMesh(t *testing.T) (*mesh, *testRelay) {
	m := newConvergedMesh(t, makeZipfOptions())
	return m, m.relays[len(m.relays)-1]
}

func makeZipfOptions() meshOptions {
	const relayCount = 24
	return meshOptions{
		relayCount: relayCount, accountCount: 10_000, chooseHome: makeZipfChooser(relayCount, 0.3),
		limits: getSmallLimits(), latency: 40 * time.Millisecond,
	}
}

func (r *testRelay) countRequests() int {
	return int(r.overlay.counters.lookups.Value + r.overlay.counters.linkRequests.Value)
}

func TestGreedyRoutesSucceedWithZipfPlacement(t *testing.T) {
	t.Parallel()
	m, _ := newZipfMesh(t)
	if _, _, greedyShare := m.measureRoutes(); greedyShare < 0.995 {
		t.Errorf("a share of %.4f arrived greedily, expected at least 0.995", greedyShare)
	}
}

func TestRestartedLargeRelayJoinsByExchanges(t *testing.T) {
	t.Parallel()
	m, large := newZipfMesh(t)
	large.remembered = large.overlay.ListRememberedEndpoints()
	large.Kill()
	m.generateTraffic()
	m.RunFor(15 * time.Second)
	large.Restart()
	m.waitForRing(m.active, 3*time.Second)
	if !m.RunUntil(time.Second, large.overlay.IsJoined) {
		t.Error("the relay has not joined")
	}
	m.RunFor(2 * releaseDelay)
	if count, limit := large.countRequests(), len(large.accounts)/2; count > limit {
		t.Errorf("the relay made %d lookups and link requests, expected at most %d", count, limit)
	}
	m.requireDelivery(m.active, m.relays)
}

func TestFailureOfALargeRelayIsMostlyRepairedWithoutRequests(t *testing.T) {
	t.Parallel()
	m, large := newZipfMesh(t)
	m.RunFor(time.Minute)
	before := m.sumCounters()
	large.Pause()
	m.generateTraffic()
	m.waitForRing(m.active, 2*suspicionGracePeriod+3*time.Second) // a quiet relay learns of the failure from a request
	m.RunFor(30 * time.Second)
	after := m.sumCounters()
	count := after["overlay_lookups"] + after["overlay_link_requests"] - before["overlay_lookups"] - before["overlay_link_requests"]
	if limit := len(large.accounts) / 2; int(count) > limit {
		t.Errorf("the other relays made %d lookups and link requests, expected at most %d", count, limit)
	}
	m.requireDelivery(m.active, m.listRunning())
}

var largeRelayFaults = map[string]struct{ begin, end func(*mesh, *testRelay) }{
	"pause":     {func(_ *mesh, r *testRelay) { r.Pause() }, func(_ *mesh, r *testRelay) { r.Resume() }},
	"partition": {func(m *mesh, r *testRelay) { m.Partition(r.Host) }, func(m *mesh, _ *testRelay) { m.Heal() }},
}

func TestLargeRelayResumesWithItsEntries(t *testing.T) {
	for name, fault := range largeRelayFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := makeZipfOptions()
			options.forbidsDormancy = true
			m := newConvergedMesh(t, options)
			large := m.relays[len(m.relays)-1]
			fault.begin(m, large)
			m.generateTraffic()
			m.RunFor(90 * time.Second) // every link times out
			requestCount := large.countRequests()
			fault.end(m, large)
			m.waitForRing(m.active, 4*time.Second)
			m.requireDelivery(m.active, m.relays)
			if count := int(large.overlay.counters.linksResumed.Value); count != len(m.relays)-1 {
				t.Errorf("%d links resumed, expected %d", count, len(m.relays)-1)
			}
			if count, limit := large.countRequests()-requestCount, len(large.accounts); count > limit {
				t.Errorf("the relay made %d lookups and link requests, expected at most %d", count, limit)
			}
		})
	}
}

func TestLargeRelayKeepsItsLinksThroughAnOutage(t *testing.T) {
	for name, fault := range largeRelayFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, large := newZipfMesh(t)
			fault.begin(m, large)
			m.generateTraffic()
			m.RunFor(90 * time.Second)
			fault.end(m, large)
			m.waitForRing(m.active, 4*time.Second)
			m.requireDelivery(m.active, m.relays)
			// A relay that is cut off asks some peers for a tunnel, and those links end.
			if count, limit := int(large.Counters.Values()["link_opened"])-(len(m.relays)-1), map[string]int{"partition": len(m.relays) / 2}[name]; count > limit {
				t.Errorf("%d links were opened again, expected at most %d", count, limit)
			}
		})
	}
}

func TestDormantEntriesDoNotReturnAfterAChangeOfAccounts(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, meshOptions{relayCount: 6, accountCount: 120})
	changed := m.relays[5]
	m.Partition(changed.Host)
	m.generateTraffic()
	m.RunFor(90 * time.Second)
	removed, _ := m.active.Snapshot.FindID(changed.accounts[0].ID)
	changed.removeAccount(changed.accounts[0].ID)
	m.Heal()
	m.waitForRing(m.active, 8*time.Second)
	for _, relay := range m.relays {
		if entry, exists := relay.overlay.views.active.table.getEntry(removed); exists {
			t.Errorf("relay %d has the entry %+v of a removed account", relay.Index, entry)
		}
	}
}

func TestDormantEntriesExpire(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, meshOptions{relayCount: 6, accountCount: 120})
	m.relays[5].Kill()
	m.RunFor(2 * dormantLifetime)
	for _, relay := range m.listRunning() {
		routes := relay.overlay.Table(m.active)
		if count := routes.Len() - len(slices.Collect(routes.All())); count > 0 || len(relay.overlay.hosts.freeIDs) == 0 {
			t.Errorf("relay %d keeps %d dormant entries, or their host's number", relay.Index, count)
		}
	}
}

func TestSupersededEpochIsRebuiltWhileTheActiveOneHasWork(t *testing.T) {
	t.Parallel()
	m, large := newZipfMesh(t)
	superseded := m.active
	m.activateEpoch(m.addShuffledEpoch(0))
	m.waitForRing(m.active, 5*time.Second)
	large.Restart()
	m.RunUntil(5*time.Second, large.overlay.IsJoined)
	active, ring := large.overlay.views.active, listRing(superseded, m.relays)
	for deadline := m.Now().Add(3 * time.Second); checkRing(superseded, ring) != nil; m.RunFor(50 * time.Millisecond) {
		if m.Now() > deadline {
			t.Fatal(checkRing(superseded, ring))
		}
		for id := range slotID(len(active.slots.slots)) {
			active.nearest.endAgreement(id, active.slots.slots[id].account)
		}
	}
}

func TestSignatureChecksOfALargeRelayAreBounded(t *testing.T) {
	t.Parallel()
	const duration = 2 * time.Second
	m, large := newZipfMesh(t)
	before := large.overlay.counters.claimsVerified.Value
	for range duration / (100 * time.Millisecond) {
		for entry := range large.overlay.Table(m.active).All() {
			large.overlay.VerifyEntry(m.Now(), m.active, entry, true)
		}
		m.RunFor(100 * time.Millisecond)
	}
	if count, limit := large.overlay.counters.claimsVerified.Value-before, uint64(firstUseCheckBurst+retryCheckBurst+(retryChecksPerSecond+len(large.accounts)/100)*int(duration/time.Second)); count < limit/16 || count > limit {
		t.Errorf("%d signatures were checked, expected %d to %d", count, limit/16, limit)
	}
}

func TestRelayThatGrowsLargeFindsItsEntriesByExchanges(t *testing.T) {
	t.Parallel()
	m, large := newZipfMesh(t)
	accounts := large.accounts
	large.accounts = nil
	large.Restart()
	m.RunFor(10 * time.Second)
	for _, account := range accounts {
		large.addAccount(account)
	}
	m.waitForRing(m.active, 3*time.Second)
	m.RunFor(2 * time.Second)
	if err := large.overlay.views.active.checkRingOffsets(); err != nil {
		t.Error(err)
	}
}

func TestLargeRelaysReplaceALostPeerByExchanges(t *testing.T) {
	t.Parallel()
	m, large := newZipfMesh(t)
	second := m.relays[len(m.relays)-2]
	large.Kill()
	m.generateTraffic()
	m.RunFor(dormantLifetime)
	before := second.overlay.counters.exchanges.Value
	m.RunFor(2 * dormantLifetime)
	if count := int(second.overlay.counters.exchanges.Value - before); count < len(m.relays)/2 {
		t.Errorf("the second largest relay made %d exchanges, expected one with most of the %d relays", count, len(m.relays))
	}
	if _, _, greedyShare := m.measureRoutes(); greedyShare < 0.995 {
		t.Errorf("a share of %.4f arrived greedily, expected at least 0.995", greedyShare)
	}
}

// The other relays are redirected to the large one by neighbours that can reach it.
func TestRepairsBackOffWhileALargeRelayReachesOnlySomePeers(t *testing.T) {
	t.Parallel()
	const duration = 20 * time.Second
	m, large := newZipfMesh(t)
	for index := 0; index < len(m.relays)-1; index += 2 {
		m.Cut(large.Host, m.relays[index].Host)
		m.Cut(m.relays[index].Host, large.Host)
	}
	m.generateTraffic()
	m.RunFor(time.Minute)
	before := m.sumCounters()
	m.RunFor(duration)
	for key, maxPerSecond := range map[string]float64{"overlay_lookups": 4, "overlay_link_requests": 2 * retriesPerSecond} {
		if rate := float64(m.sumCounters()[key]-before[key]) / duration.Seconds() / float64(len(m.relays)); rate > maxPerSecond {
			t.Errorf("%s rose by %.1f a second on each relay, expected at most %.0f", key, rate, maxPerSecond)
		}
	}
	m.Heal()
	m.RunFor(15 * time.Second)
	m.requireDelivery(m.active, m.relays)
	m.waitForRing(m.active, time.Minute)
}

func TestRelayWhoseWorkerStallsStillProvesItsClaims(t *testing.T) {
	t.Parallel()
	m, large := newZipfMesh(t)
	subject := m.relays[len(m.relays)-2]
	large.overlay.worker.isRunning = true // its signatures never finish
	peer := subject.overlay.peers.findPeer(subject.FindPeer(large.Relay))
	for entry := range subject.overlay.Table(m.active).All() {
		if entry.Peer == peer.handle {
			subject.overlay.VerifyEntry(m.Now(), m.active, entry, true)
		}
	}
	before := subject.overlay.counters.claimsVerified.Value
	m.RunFor(time.Minute)
	if count := subject.overlay.counters.claimsVerified.Value - before; count < maxPendingClaimsPerPeer || peer.host.isDistrusted() {
		t.Errorf("%d claims were verified, expected at least %d; the peer is distrusted: %t", count, maxPendingClaimsPerPeer, peer.host.isDistrusted())
	}
	m.waitForRing(m.active, 0)
}

func TestBulkRelaysFillTheirBandsByExchangesWhenMostAccountsAreAbsent(t *testing.T) {
	t.Parallel()
	const relayCount = 8
	m := newConvergedMesh(t, meshOptions{
		relayCount: relayCount, accountCount: 15_000, limits: getSmallLimits(), latency: 40 * time.Millisecond,
		chooseHome: func(m *mesh) int { return max(m.Random.IntN(3*relayCount)-2*relayCount, -1) },
	})
	for _, relay := range m.relays {
		v := relay.overlay.views.active
		if count := int(relay.overlay.counters.exchanges.Value); !v.far.hasFinished || v.selector.estimateGap(1) != 3 || count < 2*(relayCount-1) {
			t.Errorf("relay %d made %d exchanges and estimates a gap of %d, expected two with each peer, 3 and a finished pass",
				relay.Index, count, v.selector.estimateGap(1))
		}
	}
	if _, _, greedyShare := m.measureRoutes(); greedyShare < 0.995 {
		t.Errorf("a share of %.4f arrived greedily, expected at least 0.995", greedyShare)
	}
}

func TestEpochThatArrivesGraduallyIsCarriedOver(t *testing.T) {
	t.Parallel()
	m, large := newZipfMesh(t)
	next, before := makeRevisedEpoch(t, m.active, 0), m.sumCounters()["overlay_link_requests"]
	m.leadTime = 2 * time.Minute
	m.addEpochGradually(next, 20*time.Second)
	for range 20 {
		for _, relay := range m.relays { // as any frame would
			for peer := range relay.overlay.peers.listAll() {
				relay.overlay.announcer.updatePeer(peer)
			}
		}
		m.RunFor(time.Second)
	}
	m.RunFor(m.leadTime - 20*time.Second)
	m.waitForRing(next, 0)
	if count, limit := m.sumCounters()["overlay_link_requests"]-before, uint64(len(large.accounts)/10); count > limit {
		t.Errorf("the relays made %d link requests, expected at most %d", count, limit)
	}
}

func TestAccountAddedWhileAnEpochSpreadsIsLinkedInIt(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, meshOptions{relayCount: 8, accountCount: 160})
	late := m.relays[7]
	account := late.accounts[0]
	late.removeAccount(account.ID)
	m.RunFor(time.Minute)
	next := makeRevisedEpoch(t, m.active, 0)
	m.leadTime, m.epochs = 4*time.Second, append(m.epochs, next)
	for _, relay := range m.relays[:7] {
		relay.addEpoch(next)
	}
	m.RunFor(time.Second)
	late.addAccount(account)
	m.RunFor(time.Second)
	late.addEpoch(next)
	m.waitForRing(next, m.leadTime)
}

func TestWithdrawalOvertakesAQueuedAccountList(t *testing.T) {
	t.Parallel()
	m, large := newMeshWithGaps(t, 1)
	large.Restart()
	if !m.RunUntil(time.Second, func() bool { return large.getCount("overlay_exchanges") == len(large.formerPeers) }) {
		t.Fatal("the exchanges have not ended")
	}
	large.nextBatchAt = m.Now().Add(time.Second) // before it has offered the far ranks
	for _, account := range slices.Clone(m.relays[14].accounts[:50]) {
		m.relays[14].removeAccount(account.ID)
	}
	m.RunFor(5 * time.Second)
	m.requireTrueEntries()
}
