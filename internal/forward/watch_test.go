package forward

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/route"
)

// newWatchedMesh returns a mesh in which relay 0 has sent to the absent account 5 through relay 3.
// Relay 4 watches, and relay 7 has the backup. restoreTarget links both to the account.
func newWatchedMesh(t *testing.T) (mesh *testMesh, restoreTarget func()) {
	mesh = newTestMesh(t, DefaultLimits(), [][2]int{{0, 3}, {3, 4}, {4, 7}, {4, 5}, {7, 5}, {0, 1}, {1, 4}, {1, 7}}...)
	var entries [testRelayCount]route.Entry
	for _, index := range []int{4, 7} {
		entries[index], _ = mesh.relays[index].table.Get(mesh.epoch.Addresses.Address(5))
		mesh.relays[index].table.Delete(entries[index].Address)
	}
	mesh.sendRequest(0, Request{Target: 5})
	mesh.sendRequest(0, Request{Target: 5})
	mesh.RunFor(20 * time.Second)
	assertEqual(t, "failures", mesh.relays[0].failures, FailureTargetAbsent, FailureTargetAbsent)
	assertEqual(t, "hints during the absence", mesh.relays[0].hints)
	return mesh, func() {
		mesh.relays[4].table.Put(entries[4])
		mesh.relays[7].table.Put(entries[7])
	}
}

func TestOriginGetsOneHintDespiteAnySingleFault(t *testing.T) {
	for name, injectFault := range map[string]func(*testMesh){
		"none":                  func(*testMesh) {},
		"transit relay stopped": func(m *testMesh) { m.relays[3].Kill() },
		"watcher stopped":       func(m *testMesh) { m.relays[4].Kill() },
		"watcher restarted":     func(m *testMesh) { m.relays[4].Restart() },
		"backup stopped":        func(m *testMesh) { m.relays[7].Kill() },
		"hint lost": func(m *testMesh) {
			m.Partition(m.relays[0].Host)
			m.After(time.Second, m.Heal)
		},
	} {
		mesh, restoreTarget := newWatchedMesh(t)
		injectFault(mesh)
		restoreTarget()
		mesh.RunFor(5 * time.Second)
		assertEqual(t, name+": hints after 5 s", mesh.relays[0].hints, 5)
		mesh.RunFor(time.Minute)
		assertEqual(t, name+": hints after a minute", mesh.relays[0].hints, 5)
	}
}

func TestOriginGetsAHintWhenTheWatchersAccountLeaves(t *testing.T) {
	mesh, _ := newWatchedMesh(t)
	mesh.relays[4].table.Delete(mesh.epoch.Addresses.Address(4))
	mesh.RunFor(time.Minute)
	assertEqual(t, "hints", mesh.relays[0].hints, 5)
}

func TestCongestionLimitsHintsToOneInEachRoundTrip(t *testing.T) {
	mesh, _ := newWatchedMesh(t)
	watcher, congestion := mesh.relays[4].forwarder, ratelimit.Congestion(40)
	watcher.config.GetCongestion = func(clock.Instant) ratelimit.Congestion { return congestion }
	const hintCount = 2000
	for range hintCount {
		watcher.hints.addHint(hint{epochTag: mesh.epoch.Tag, target: 5, sender: 0})
	}
	mesh.RunFor(5 * time.Second)
	assertEqual(t, "window during the congestion", []float64{watcher.hints.window}, 1)
	if count := len(mesh.relays[0].hints); count == 0 || count > hintCount/4 {
		t.Errorf("%d hints arrived during the congestion, expected 1 to %d", count, hintCount/4)
	}
	congestion = 0
	mesh.RunFor(5 * time.Second)
	assertEqual(t, "hints 5 s after the congestion", []int{len(mesh.relays[0].hints)}, hintCount)
}

func TestExpiredWatchSendsNoHint(t *testing.T) {
	mesh, restoreTarget := newWatchedMesh(t)
	mesh.RunFor(watchLifetime)
	restoreTarget()
	mesh.RunFor(time.Minute)
	assertEqual(t, "hints sent", []uint64{mesh.getCount(4, "forward_originated.hint"), mesh.getCount(7, "forward_originated.hint")}, 0, 0)
	assertEqual(t, "watched targets", []int{len(mesh.relays[4].forwarder.watchList.targets), len(mesh.relays[7].forwarder.watchList.targets)}, 0, 0)
}

func TestBackupsAreGroupedByTargetAndLeaveSpaceForOwnWatches(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), [2]int{0, 4})
	watcher := mesh.relays[4]
	for origin := range maxWatches {
		packet := watchPacket{watchKey: watchKey{mesh.epoch.Tag, graph.Index(5 + origin%2), 1}, origin: identity.RelayTag(origin)}
		watcher.forwarder.HandleFrame(mesh.Now(), watcher.FindPeer(mesh.relays[0].Relay), packet.appendFrame(nil, kindWatch))
	}
	assertEqual(t, "watched targets", []int{len(watcher.forwarder.watchList.targets)}, 2)
	assertEqual(t, "refused backups", []uint64{mesh.getCount(4, "forward_dropped.watch_list_full")}, maxWatches/2)
	mesh.sendRequest(0, Request{Target: 5})
	assertEqual(t, "failures", mesh.relays[0].failures, FailureTargetAbsent)
}

func TestReleasedBackupLeavesNoTarget(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), [2]int{0, 4})
	watcher := mesh.relays[4]
	receiveFrame := func(kind frameKind, owner uint64) {
		packet := watchPacket{watchKey: watchKey{mesh.epoch.Tag, 5, owner}}
		watcher.forwarder.HandleFrame(mesh.Now(), watcher.FindPeer(mesh.relays[0].Relay), packet.appendFrame(nil, kind))
	}
	const keptCount, ownerCount = 10, 1000
	for owner := uint64(1); owner <= ownerCount; owner++ {
		receiveFrame(kindWatch, owner)
		if owner > keptCount {
			receiveFrame(kindRelease, owner-keptCount)
		}
	}
	list := &watcher.forwarder.watchList
	assertEqual(t, "targets, keys and watches", []int{len(list.targets), len(list.byKey), list.watchCount}, keptCount, keptCount, keptCount)
	for _, watched := range list.targets {
		if watched.owner <= ownerCount-keptCount {
			t.Errorf("the backup of owner %d remains after its release", watched.owner)
		}
	}
}

func TestTargetWithManyWaitingOriginsIsReportedAsCrowded(t *testing.T) {
	mesh, restoreTarget := newWatchedMesh(t)
	for origin := range crowdedWatchCount {
		mesh.relays[4].forwarder.addWatch(mesh.Now(), &watchPacket{watchKey: watchKey{mesh.epoch.Tag, 5, 0}, sender: 1, origin: identity.RelayTag(origin)})
	}
	mesh.sendRequest(0, Request{Target: 5})
	assertEqual(t, "latest failure", mesh.relays[0].failures[2:], FailureTargetCrowded)
	restoreTarget()
	mesh.RunFor(5 * time.Second)
	assertEqual(t, "hints", mesh.relays[0].hints, 5)
}

func TestLongQueueForASilentHostEndsInAWatch(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), [][2]int{{0, 4}, {4, 5}}...)
	mesh.relays[5].Pause()
	for range 8 {
		mesh.relays[0].forwarder.Send(mesh.Now(), Request{Epoch: mesh.epoch, Target: 5, Payload: make([]byte, MaxPayloadSize/2)})
	}
	mesh.RunFor(3 * time.Second)
	assertEqual(t, "failures at the start of the silence", mesh.relays[0].failures)
	mesh.sendRequest(0, Request{Target: 5})
	assertEqual(t, "later failures", mesh.relays[0].failures, FailureTargetAbsent)
	mesh.relays[5].Resume()
	mesh.RunFor(2 * time.Second)
	assertEqual(t, "hints", mesh.relays[0].hints, 5)
}
