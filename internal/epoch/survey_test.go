package epoch_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
)

func newActiveMesh(t *testing.T, relayCount int) *mesh {
	m := newMesh(t, relayCount, 2*relayCount)
	m.publishNext(0)
	m.waitForActive(time.Minute, 1)
	m.RunFor(time.Minute)
	return m
}

// acceptsSends reports whether the epochs would let the relay pin a message.
func (m *mesh) acceptsSends(r *testRelay) bool {
	return r.active != 0 && r.manager.IsConfirmed(m.Now()) && !r.manager.IsRetired(m.Now())
}

func (m *mesh) expectUsable(relays []*testRelay, number uint64) {
	m.t.Helper()
	for _, r := range relays {
		if r.active != number || !m.acceptsSends(r) || r.manager.IsBehind(m.Now()) {
			m.t.Fatalf("relay %d cannot use epoch %d: %+v", r.Index, number, r.manager.Status(m.Now()))
		}
	}
}

func TestEpochStaysInUseWhileItsSuccessorCannotBeHad(t *testing.T) {
	for name, entryDies := range map[string]bool{"the entry relay dies": true, "the entry relay cannot upload": false} {
		t.Run(name, func(t *testing.T) {
			m := newActiveMesh(t, 6)
			entry, users, canDownload := m.relays[0], m.relays, false
			for _, r := range m.relays {
				r.loader.IsReachable = func(epoch.Source) bool { return canDownload }
			}
			m.publishNext(2 * time.Second)
			m.RunFor(2 * time.Second)
			if entryDies {
				entry.Kill()
				users = m.relays[1:]
			}
			for range 60 {
				m.RunFor(time.Minute)
				m.expectUsable(users, 1)
			}
			canDownload = true
			if entryDies {
				entry.Restart()
				m.connectRelays(entry, m.relays[1])
			}
			m.waitForActive(3*time.Minute, 2)
			m.relays[1].Restart()
			m.connectRelays(m.relays[1], m.relays[2])
			m.RunFor(m.limits.MessageLifetime.Duration)
			for _, r := range m.relays {
				r.expectHeld(1, 2) // messages of the last minutes are pinned to epoch 1
			}
			m.RunFor(m.limits.Retention.Duration)
			entry.expectHeld(2)
		})
	}
}

func TestLaterEpochReplacesAnOrphanedOne(t *testing.T) {
	m := newActiveMesh(t, 4)
	if err := m.relays[0].manager.Publish(m.Now(), m.signNext(0)); err != nil {
		t.Fatal(err)
	}
	m.RunFor(time.Hour)
	m.publishNext(time.Minute)
	m.waitForActive(2*time.Minute, 3)
	m.expectUsable(m.relays, 3)
	m.relays[1].expectHeld(1, 3)
}

func TestReturningRelayNeverPinsToADroppedEpoch(t *testing.T) {
	for _, skew := range []time.Duration{0, -18 * time.Minute, -50 * 365 * 24 * time.Hour, 1000 * time.Hour} {
		for _, isRestart := range []bool{false, true} {
			m := newActiveMesh(t, 5)
			r := m.relays[4]
			if isRestart {
				r.Kill()
			} else {
				r.Pause()
			}
			m.publishNext(5 * time.Minute)
			m.RunFor(5*time.Minute + m.limits.Retention.Duration - time.Minute)
			r.ClockSkew = skew
			if isRestart {
				r.Restart()
			} else {
				r.Resume()
			}
			acceptsSends := func() bool { return m.acceptsSends(r) }
			if !m.RunUntil(15*time.Second, acceptsSends) { // its old links end meanwhile
				r.Transport.Connect(m.Now(), m.relays[0].Endpoint, m.relays[0].ID)
			}
			if !m.RunUntil(15*time.Second, acceptsSends) || r.active != 2 {
				t.Errorf("skew %s, restart %t: accepts sends %t in epoch %d: %+v", skew, isRestart, m.acceptsSends(r), r.active, r.manager.Status(m.Now()))
			}
		}
	}
}

func TestLateRelayKnowsThatItCannotReceive(t *testing.T) {
	m := newActiveMesh(t, 6)
	late := m.relays[5]
	late.loader.EmbedDelay = 12 * time.Minute
	m.publishNext(time.Minute)
	m.RunFor(59 * time.Second)
	m.expectUsable(m.relays, 1)
	m.RunFor(10 * time.Second)
	m.expectUsable(m.relays[:5], 2)
	if !late.manager.IsBehind(m.Now()) || !m.acceptsSends(late) {
		t.Fatalf("expected a relay that is behind and still sends: %+v", late.manager.Status(m.Now()))
	}
	m.RunFor(10 * time.Minute)
	if m.acceptsSends(late) {
		t.Fatal("the late relay sends in an epoch that its peers drop within a message's lifetime")
	}
	m.waitForActive(2*time.Minute, 2)
	m.expectUsable(m.relays, 2)
}

// publishLate hands relay 0 an epoch that relays activate in a minute, and adopt in 5.
func (m *mesh) publishLate() {
	manifest := m.signNext(5 * time.Minute)
	m.RunFor(4 * time.Minute)
	m.relays[0].loader.StoreSnapshot(manifest.Snapshot)
	if err := m.relays[0].manager.Publish(m.Now(), manifest); err != nil {
		m.t.Fatal(err)
	}
}

// restartAndCatchUp returns the first epoch in which r admits sends, when it is linked to peers.
func (m *mesh) restartAndCatchUp(r *testRelay, peers ...*testRelay) uint64 {
	m.t.Helper()
	r.Restart()
	for _, peer := range peers {
		m.connectRelays(r, peer)
	}
	if !m.RunUntil(20*time.Second, r.manager.HasCaughtUp) {
		m.t.Fatalf("relay %d has not caught up: %+v", r.Index, r.manager.Status(m.Now()))
	}
	return r.active
}

func TestSlowClockResumesAnEpochBeforeItsAdoption(t *testing.T) {
	for _, evidence := range []string{"saved state", "peers", "peers, after the loss of the cache"} {
		t.Run(evidence, func(t *testing.T) {
			m := newActiveMesh(t, 4)
			r, peers := m.relays[3], m.relays[:3]
			if evidence == "saved state" { // its only peer has not activated the epoch
				peers, m.relays[2].ClockSkew = m.relays[2:3], -time.Hour
			}
			m.publishLate()
			if m.RunFor(2 * time.Minute); r.active != 2 {
				t.Fatalf("epoch %d is active before the restart, expected 2", r.active)
			}
			r.Kill()
			r.ClockSkew = -10 * time.Minute
			if evidence != "saved state" {
				r.savedState = nil
			}
			if evidence == "peers, after the loss of the cache" {
				r.loader.EraseSnapshots()
			}
			for range 2 {
				if active := m.restartAndCatchUp(r, peers...); active != 2 {
					t.Fatalf("the relay admits sends in epoch %d, expected 2", active)
				}
			}
			m.RunFor(m.limits.Retention.Duration + 2*time.Minute)
			r.expectHeld(1, 2) // the retention starts at the adoption
		})
	}
}

func TestRestartDoesNotFollowOneFastClock(t *testing.T) {
	m := newActiveMesh(t, 4)
	fast, r := m.relays[0], m.relays[3]
	fast.ClockSkew = 10 * time.Minute
	m.publishNext(5 * time.Minute)
	if m.RunFor(2 * time.Minute); fast.active != 2 {
		t.Fatalf("epoch %d is active with the fast clock, expected 2", fast.active)
	}
	r.Kill()
	if active := m.restartAndCatchUp(r, m.relays[:3]...); active != 1 {
		t.Errorf("the relay admits sends in epoch %d, expected 1", active)
	}
}

// newMeshWithFastClocks returns a mesh whose first fastCount relays have activated epoch 2 at least 3 minutes early.
func newMeshWithFastClocks(t *testing.T, relayCount, fastCount int) *mesh {
	m := newActiveMesh(t, relayCount)
	for _, r := range m.relays[:fastCount] {
		r.ClockSkew = 10 * time.Minute
	}
	m.publishNext(5 * time.Minute)
	m.RunFor(2 * time.Minute)
	for _, r := range m.relays {
		if (r.active == 2) != (r.Index < fastCount) {
			t.Fatalf("relay %d has activated epoch %d with the clock skew %s", r.Index, r.active, r.ClockSkew)
		}
	}
	return m
}

func TestRightClockIgnoresFastPeersAfterARestart(t *testing.T) {
	for fastCount := 1; fastCount <= 4; fastCount++ {
		m := newMeshWithFastClocks(t, fastCount+1, fastCount)
		r, start := m.relays[fastCount], m.Now()
		r.Kill()
		m.restartAndCatchUp(r, m.relays[:fastCount]...)
		if delay := m.Now().Sub(start); delay >= 10*time.Second {
			t.Errorf("with %d fast peers the relay refused sends for %s, expected under 10s", fastCount, delay)
		}
		if m.RunFor(2 * time.Minute); r.active != 1 {
			t.Errorf("with %d fast peers epoch %d is active, expected 1", fastCount, r.active)
		}
	}
}

func TestCorrectedClockReturnsToTheEpochOfItsPeers(t *testing.T) {
	m := newMeshWithFastClocks(t, 4, 1)
	r := m.relays[0]
	r.Kill()
	r.ClockSkew = 0
	if active := m.restartAndCatchUp(r, m.relays[1:]...); active != 1 {
		t.Errorf("the relay admits sends in epoch %d, expected 1", active)
	}
}

func TestSlightlySlowClockResumesTheEpochOfItsPeers(t *testing.T) {
	m := newActiveMesh(t, 4)
	m.publishLate()
	m.RunFor(90 * time.Second)
	r := m.relays[3]
	r.Kill()
	r.ClockSkew = -2 * time.Minute
	if active := m.restartAndCatchUp(r, m.relays[:3]...); active != 2 {
		t.Errorf("the relay admits sends in epoch %d, expected 2", active)
	}
}

func TestRunningSlowClockActivatesWithMostPeers(t *testing.T) {
	m := newActiveMesh(t, 4)
	r := m.relays[3]
	r.ClockSkew = -time.Hour
	for _, peer := range m.relays[:3] {
		m.connectRelays(r, peer)
	}
	m.publishLate()
	if m.RunFor(59 * time.Second); r.active != 1 {
		t.Fatalf("epoch %d is active before activates_at, expected 1", r.active)
	}
	m.waitForActive(5*time.Second, 2)
}

func TestSlowClockAwaitsMoreThanTheFirstAnswer(t *testing.T) {
	m := newActiveMesh(t, 5)
	slowPeer, r := m.relays[3], m.relays[4]
	slowPeer.ClockSkew = -30 * time.Second
	r.Kill()
	m.publishLate()
	m.RunFor(61 * time.Second)
	r.ClockSkew, r.savedState = -time.Hour, nil
	r.Restart()
	m.connectRelays(r, slowPeer)
	if m.RunFor(9 * time.Second); r.active != 1 || r.manager.HasCaughtUp() {
		t.Fatalf("after one answer epoch %d is active and HasCaughtUp is %t, expected 1 and false", r.active, r.manager.HasCaughtUp())
	}
	for _, peer := range m.relays[:3] {
		m.connectRelays(r, peer)
	}
	if !m.RunUntil(20*time.Second, r.manager.HasCaughtUp) || r.active != 2 {
		t.Errorf("epoch %d is active, expected the relay to catch up in 2", r.active)
	}
}

// The saved state is evidence of a slow clock for epoch 2 only, and the peers have activated epoch 3 before adopting either.
func TestRestartResumesAnEpochThatPeersHaveSuperseded(t *testing.T) {
	m := newActiveMesh(t, 4)
	r := m.relays[3]
	m.publishLate()
	m.waitForActive(2*time.Minute, 2)
	r.Kill()
	manifest := m.publisher.SignNext(epochtest.New(4, 99), m.getTrueTime().Add(-4*time.Minute), 5*time.Minute)
	m.relays[0].loader.StoreSnapshot(manifest.Snapshot)
	if err := m.relays[0].manager.Publish(m.Now(), manifest); err != nil {
		t.Fatal(err)
	}
	m.waitForActive(2*time.Minute, 3)
	r.ClockSkew = -3 * time.Minute
	if active := m.restartAndCatchUp(r, m.relays[:3]...); active != 2 {
		t.Errorf("the relay admits sends in epoch %d, expected 2", active)
	}
	m.waitForActive(5*time.Minute, 3)
}
