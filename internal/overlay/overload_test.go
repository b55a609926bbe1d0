package overlay

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
)

func TestFarLookupsYieldToQueueDelayOnlyWhileItLasts(t *testing.T) {
	for _, queueDelay := range []time.Duration{200 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		t.Run(queueDelay.String(), func(t *testing.T) {
			t.Parallel()
			checkFarLookupsYield(t, queueDelay)
		})
	}
}

func checkFarLookupsYield(t *testing.T, queueDelay time.Duration) {
	const leadTime, overloadDuration = 8 * time.Second, 10 * time.Second
	// The relays are too small for exchanges.
	m := newConvergedMesh(t, meshOptions{relayCount: 100, accountCount: 1000, limits: getSmallLimits()})
	m.queueDelay = queueDelay
	next := m.addShuffledEpoch(leadTime)
	m.RunFor(leadTime)
	m.waitForRing(next, 0)
	m.activateEpoch(next)
	countFinished := func() (count int) {
		for _, relay := range m.relays {
			count += countTrue(relay.overlay.views.active.far.hasFinished)
		}
		return count
	}
	before := m.sumCounters()["overlay_lookups"]
	m.RunFor(overloadDuration)
	lookupCount, limit := m.sumCounters()["overlay_lookups"]-before, uint64(len(m.relays))*uint64(overloadDuration/time.Second)
	if lookupCount > limit {
		t.Errorf("the relays made %d lookups under overload, expected at most %d", lookupCount, limit)
	}
	if count := countFinished(); count > 0 {
		t.Errorf("%d relays linked all far entries under overload, expected none", count)
	}
	m.queueDelay = 0
	if m.RunFor(leadTime); countFinished() < len(m.relays) {
		t.Errorf("%d relays linked all far entries after the overload, expected %d", countFinished(), len(m.relays))
	}
}

// lookupDiscarder is an Overlay that answers no lookup.
type lookupDiscarder struct{ *Overlay }

func (lookupDiscarder) HandleRequest(clock.Instant, forward.Arrival) {}

func TestLookupTimeoutsDoNotExtendScans(t *testing.T) {
	t.Parallel()
	const accountCount, maxLookupsPerSlot = 120, 4
	m := newConvergedMesh(t, meshOptions{relayCount: 60, accountCount: accountCount, limits: &Limits{RingOffsets: []int{1}}})
	for _, relay := range m.relays {
		relay.forwarder.Register(forward.ServiceLookup, lookupDiscarder{relay.overlay})
	}
	before := m.sumCounters()["overlay_lookups"]
	m.addShuffledEpoch(0)
	m.RunFor(15 * time.Second)
	if count, limit := m.sumCounters()["overlay_lookups"]-before, uint64(2*accountCount*maxLookupsPerSlot); count > limit {
		t.Errorf("relinking made %d lookups, expected at most %d", count, limit)
	}
}

func TestOverloadDefersDistrust(t *testing.T) {
	t.Parallel()
	peer := newFaultyPeer(t)
	peer.mesh.queueDelay = 200 * time.Millisecond
	peer.advertiseAccount(peer.neighbour)
	state := peer.subject.overlay.peers.findPeer(peer.subject.FindPeer(peer.Relay))
	if peer.mesh.RunFor(40 * time.Second); state.host.isDistrusted() {
		t.Error("a claim counted as unanswered under overload")
	}
	if !peer.subject.overlay.IsDisputed(peer.neighbour) {
		t.Error("retries do not pass over an entry whose claim is withheld under overload")
	}
	peer.mesh.queueDelay = 0
	if peer.mesh.RunFor(15 * time.Second); !state.host.isDistrusted() {
		t.Error("the claim did not count as unanswered after the overload")
	}
}
