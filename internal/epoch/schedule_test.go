package epoch_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
)

// checkRetention publishes epochs at the given interval. Every second it checks that each relay still
// holds every epoch it has held to which any relay may have pinned a live message.
func checkRetention(m *mesh, interval, leadTime time.Duration, epochCount uint64) {
	pinnedUntil, wasHeld := map[uint64]clock.Instant{}, map[[2]uint64]bool{}
	for range epochCount {
		m.publishNext(leadTime)
		for range interval / time.Second {
			m.RunFor(time.Second)
			for _, r := range m.relays {
				if r.manager.IsRetired(m.Now()) || len(r.held) > m.limits.MaxEpochs {
					m.t.Fatalf("relay %d refuses sends or holds too many epochs: %+v", r.Index, r.manager.Status(m.Now()))
				}
				pinnedUntil[r.active] = m.Now().Add(m.limits.MessageLifetime.Duration)
				for number, deadline := range pinnedUntil {
					key := [2]uint64{uint64(r.Index), number}
					if wasHeld[key] && !r.held[number] && deadline > m.Now() {
						m.t.Fatalf("relay %d dropped epoch %d, in use for another %s", r.Index, number, deadline.Sub(m.Now()))
					}
					wasHeld[key] = r.held[number]
				}
			}
		}
	}
	m.RunFor(leadTime + m.limits.Retention.Duration + time.Minute)
	for _, r := range m.relays {
		r.expectHeld(epochCount)
	}
}

func newSkewedMesh(t *testing.T) *mesh {
	m := newMesh(t, 6, 4)
	for index, skew := range []time.Duration{0, 10 * time.Minute, -10 * time.Minute, 1000 * time.Hour, -50 * 365 * 24 * time.Hour} {
		m.relays[index].ClockSkew = skew
	}
	return m
}

func TestRetentionCoversSkewedClocksAndLateRelays(t *testing.T) {
	m := newSkewedMesh(t)
	m.relays[5].loader.EmbedDelay = 9 * time.Minute
	checkRetention(m, 10*time.Minute, 5*time.Minute, 6)
}

func TestRetentionIsBoundedWithFrequentEpochs(t *testing.T) {
	m := newSkewedMesh(t)
	m.relays[5].loader.EmbedDelay = 2 * time.Minute
	checkRetention(m, 20*time.Second, 10*time.Second, 80)
}

func TestActivationTimeUnderClockSkew(t *testing.T) {
	m := newSkewedMesh(t)
	m.publishNext(5 * time.Minute)
	m.waitForActive(15*time.Second, 1) // the first epoch does not wait
	start := m.Now()
	m.publishNext(5 * time.Minute)
	m.waitForActive(5*time.Minute+2*time.Second, 2)
	for _, r := range m.relays {
		if delay := r.activatedAt.Sub(start); r.ClockSkew <= 0 && delay < 5*time.Minute-time.Second {
			t.Errorf("relay %d activated after %s", r.Index, delay)
		}
	}
}

func TestLateEpochGetsGrace(t *testing.T) {
	m := newMesh(t, 1, 0)
	m.publishNext(0)
	first := m.waitForActive(time.Minute, 1)
	m.publishNext(0)
	if m.RunFor(time.Second); !m.relays[0].manager.Status(m.Now()).Late {
		t.Error("status does not report the late epoch")
	}
	if second := time.Second + m.waitForActive(time.Minute, 2); (second - first).Round(time.Second) != m.limits.ActivationGrace.Duration {
		t.Fatalf("activation took %s for the first epoch and %s for the second", first, second)
	}
}

func TestPartitionSpanningAChange(t *testing.T) {
	m := newMesh(t, 4, 0)
	m.publishNext(0)
	m.waitForActive(time.Minute, 1)
	m.Partition(m.relays[2].Host, m.relays[3].Host)
	m.publishNext(time.Minute)
	m.RunFor(8 * time.Minute)
	m.relays[1].expectHeld(1, 2)
	m.relays[2].expectHeld(1)
	m.Heal()
	m.connectRelays(m.relays[1], m.relays[2])
	m.waitForActive(12*time.Second, 2)
	m.RunFor(m.limits.MessageLifetime.Duration)
	for _, r := range m.relays {
		r.expectHeld(1, 2)
	}
}

func TestRestartReloadsRetainedEpochs(t *testing.T) {
	for name, damage := range map[string]func(*testRelay){
		"intact":  nil,
		"damaged": func(r *testRelay) { r.savedState[40] ^= 1 },
		"erased":  func(r *testRelay) { r.savedState = nil; r.loader.EraseSnapshots() },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 2, 0)
			for _, pause := range []time.Duration{time.Hour, time.Hour, time.Minute} {
				m.publishRotation()
				m.RunFor(pause)
			}
			r := m.relays[1]
			if r.Kill(); damage != nil {
				damage(r)
			}
			if r.Restart(); damage != nil { // an intact relay needs no peer
				m.connectRelays(r, m.relays[0])
			}
			m.waitForAll(15*time.Second, "reloaded", func(r *testRelay) bool { return r.manager.IsReloaded() })
			r.expectHeld(2, 3)
			m.waitForActive(0, 3)
			m.RunFor(m.relays[0].activatedAt.Add(m.limits.Retention.Duration + time.Second).Sub(m.Now()))
			r.expectHeld(3)
		})
	}
}

// fullDiskLoader fails each download, slowly.
type fullDiskLoader struct {
	epoch.Loader
	relay *testRelay
}

func (l fullDiskLoader) FetchSnapshot(request epoch.FetchRequest, done func(clock.Instant, error)) {
	delay := time.Duration(len(request.Sources)) * 5 * time.Second
	request.Sources = nil
	l.relay.After(delay, func() { l.Loader.FetchSnapshot(request, done) })
}

func TestRestartResumesTheOnlyCachedEpoch(t *testing.T) {
	m := newMesh(t, 2, 0)
	m.publishNext(0)
	m.waitForActive(time.Minute, 1)
	full := m.relays[1]
	for range 3 {
		m.connectRelays(m.addRelay(), m.relays[0])
	}
	full.wrapLoader = func(loader epoch.Loader) epoch.Loader { return fullDiskLoader{loader, full} }
	for range 3 * m.limits.MaxEpochs { // beyond the limit of records
		full.Kill()
		full.Restart()
		m.connectRelays(full, m.relays[0])
		m.publishNext(0)
		m.RunFor(10 * time.Minute)
		full.expectHeld(1)
	}
}

func TestUnsupportedEpochNeedsUpgradeAndRetiresRelay(t *testing.T) {
	m := newMesh(t, 2, 0)
	m.publishNext(0)
	m.waitForActive(time.Minute, 1)
	m.publisher.Edit = func(manifest *epoch.Manifest) { manifest.MinSoftwareVersion = epoch.SoftwareVersion + 1 }
	m.publishNext(5 * time.Minute)
	for _, expectRetired := range []bool{false, true} {
		m.RunFor(14 * time.Minute)
		if status := m.relays[1].manager.Status(m.Now()); !status.UpgradeNeeded || status.Active != 1 || status.Retired != expectRetired {
			t.Fatalf("unexpected status %+v", status)
		}
	}
}

func TestReloadDoesNotWaitForFutureEpoch(t *testing.T) {
	m := newMesh(t, 1, 0)
	for range 2 {
		m.publishNext(0)
		m.RunFor(time.Minute)
	}
	m.relays[0].loader.EmbedDelay = time.Minute
	m.publishNext(5 * time.Minute)
	m.RunFor(time.Second)
	m.relays[0].Restart()
	m.waitForAll(time.Second, "reloaded", func(r *testRelay) bool { return r.manager.IsReloaded() })
	m.relays[0].expectHeld(1, 2)
}

func TestRelaysAddAnEarlyEpochAtDifferentTimes(t *testing.T) {
	m := newMesh(t, 40, 8)
	m.publishNext(0)
	m.waitForActive(time.Minute, 1)
	m.publishNext(5 * time.Minute)
	m.RunFor(35 * time.Second)
	heldCount := 0
	for _, r := range m.relays {
		if r.held[2] {
			heldCount++
		}
	}
	if heldCount < 10 || heldCount > 30 {
		t.Errorf("%d of 40 relays hold epoch 2 after 35s, expected about half", heldCount)
	}
	m.waitForAll(35*time.Second, "holding epoch 2", func(r *testRelay) bool { return r.held[2] && r.active == 1 })
}
