package epoch_test

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/link"
)

// measureSpread publishes epoch 2 in an idle mesh, and returns the time until all relays know it,
// the time until it is active on all, and the exchanges per relay in the following minute.
func measureSpread(m *mesh) (known, active time.Duration, exchanges float64) {
	m.publishNext(0)
	m.RunFor(time.Minute)
	before := m.sumCounter("epoch_exchanges_started")
	m.publishNext(0)
	known = m.waitForAll(time.Minute, "informed", func(r *testRelay) bool { return len(r.manager.Status(m.Now()).Epochs) == 2 })
	active = known + m.waitForActive(time.Minute-known, 2)
	m.RunFor(time.Minute - active)
	return known, active, float64(m.sumCounter("epoch_exchanges_started")-before) / float64(len(m.relays))
}

func TestManifestSpreadsInSecondsWithFewExchanges(t *testing.T) {
	m := newMesh(t, 100, 16)
	m.Conditions.LossRate = 0.02
	if known, active, exchanges := measureSpread(m); known > 4*time.Second || active > 20*time.Second || exchanges > 60 {
		t.Fatalf("known after %s and active after %s, with %.0f exchanges per relay", known, active, exchanges)
	}
}

func BenchmarkSpread(b *testing.B) {
	for _, relayCount := range []int{400, 4000} {
		b.Run(fmt.Sprint(relayCount), func(b *testing.B) {
			for b.Loop() {
				known, active, exchanges := measureSpread(newMesh(b, relayCount, 24))
				b.ReportMetric(known.Seconds(), "virtual-s-to-know")
				b.ReportMetric(active.Seconds(), "virtual-s-to-activate")
				b.ReportMetric(exchanges, "exchanges/relay")
			}
		})
	}
}

func TestIdleRelayDoesNotContactEveryNewPeer(t *testing.T) {
	m := newMesh(t, 1, 0)
	m.publishNext(0)
	m.RunFor(time.Minute)
	for range 100 {
		m.connectRelays(m.addRelay(), m.relays[0])
	}
	m.waitForActive(10*time.Second, 1)
	if count := m.relays[0].Counters.Values()["epoch_exchanges_started"]; count > 15 {
		t.Fatalf("started %d exchanges for 100 new links", count)
	}
}

func TestRelayCatchesUpAcrossKeyRotations(t *testing.T) {
	m := newMesh(t, 2, 0)
	m.publishNext(0)
	m.waitForActive(time.Minute, 1)
	returning := m.relays[1]
	returning.Kill()
	for number := 2; number <= 40; number++ {
		m.RunFor(10 * time.Minute)
		if number%9 == 0 {
			m.publishRotation()
		} else {
			m.publishNext(0)
		}
	}
	m.RunFor(time.Minute)
	returning.Restart()
	m.connectRelays(returning, m.relays[0])
	if m.RunFor(time.Second); returning.active != 1 || !returning.manager.IsRetired(m.Now()) {
		t.Fatalf("expected the old epoch to be retired: %+v", returning.manager.Status(m.Now()))
	}
	m.waitForActive(10*time.Second, 40)
	if returning.manager.IsRetired(m.Now()) {
		t.Fatal("the newest epoch is retired")
	}
	m.RunFor(time.Minute)
	returning.expectHeld(1, 38, 39, 40) // the relay's own messages may still be pinned to epoch 1
}

func TestReportMismatchSynchronizesAtOnce(t *testing.T) {
	for reporter := range 2 {
		m := newMesh(t, 0, 0)
		m.limits.AntiEntropyInterval.Duration = time.Hour
		m.connectRelays(m.addRelay(), m.addRelay())
		m.publishNext(0)
		m.RunFor(time.Minute)
		m.relays[1].ignoresFrames = true
		m.publishNext(0)
		m.RunFor(time.Minute)
		m.relays[1].ignoresFrames = false
		m.relays[1].expectHeld(1)
		before := m.sumCounter("epoch_exchanges_started")
		for range 1000 {
			m.relays[reporter].manager.ReportMismatch(m.Now(), m.relays[reporter].FindPeer(m.relays[1-reporter].Relay))
		}
		if count := m.sumCounter("epoch_exchanges_started") - before; count != 1 {
			t.Fatalf("started %d exchanges, expected 1", count)
		}
		m.waitForActive(9*time.Second, 2)
	}
}

// miscomputingLoader returns the addresses of another graph.
type miscomputingLoader struct{ epoch.Loader }

func (l miscomputingLoader) LoadEpoch(manifest *epoch.Manifest, done func(clock.Instant, *epoch.Epoch, error)) {
	l.Loader.LoadEpoch(manifest, func(now clock.Instant, loaded *epoch.Epoch, err error) {
		done(now, manifest.NewEpoch(loaded.Snapshot, epochtest.New(5, 1).Addresses), err)
	})
}

func TestPeerWithDifferentDigestIsClosed(t *testing.T) {
	m := newMesh(t, 2, 0)
	faulty := m.addRelay()
	faulty.wrapLoader = func(loader epoch.Loader) epoch.Loader { return miscomputingLoader{loader} }
	faulty.Restart()
	m.connectRelays(faulty, m.relays[0])
	m.publishNext(0)
	m.RunFor(10 * time.Second)
	if m.sumCounter("epoch_digest_mismatches") == 0 || m.relays[0].FindPeer(faulty.Relay) != link.NoPeer || m.relays[0].FindPeer(m.relays[1].Relay) == link.NoPeer {
		t.Fatal("expected a counted mismatch, and only the faulty relay's link to close")
	}
}

func encodeManifestFrame(manifest *epoch.SignedManifest) []byte {
	return manifest.AppendEncoding([]byte{byte(link.ProtocolEpoch), 3, 0, 0})
}

func TestPeerWithForgedManifestIsClosed(t *testing.T) {
	m := newMesh(t, 2, 0)
	forged := m.signNext(0)
	forged.Number++
	sender := m.relays[1]
	sender.Transport.Send(m.Now(), sender.FindPeer(m.relays[0].Relay), encodeManifestFrame(forged))
	m.RunFor(time.Second)
	if m.sumCounter("epoch_manifests_rejected.unauthorized") != 1 || m.sumCounter("epoch_manifests_accepted") != 0 || m.relays[0].FindPeer(sender.Relay) != link.NoPeer {
		t.Fatal("expected a counted rejection and a closed link")
	}
}

func FuzzHandleFrame(f *testing.F) {
	m := newMesh(f, 2, 0)
	f.Add(encodeManifestFrame(m.publishRotation())[1:])
	f.Add([]byte{1, 0, 0, 0, 0, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1})
	m.waitForActive(time.Minute, 1)
	f.Fuzz(func(t *testing.T, body []byte) {
		r := m.relays[0]
		r.manager.HandlePeerDown(m.Now(), 1) // resets the rate limit
		r.manager.HandleFrame(m.Now(), 1, append([]byte{byte(link.ProtocolEpoch)}, body...))
		if count := len(r.manager.Status(m.Now()).Epochs); count != 1 {
			t.Fatalf("relay knows %d epochs", count)
		}
	})
}
