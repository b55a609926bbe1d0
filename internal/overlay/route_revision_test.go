package overlay

import (
	"testing"
	"time"
)

func TestFewChangesAmongManyPeersKeepASnapshotNear(t *testing.T) {
	t.Parallel()
	const relayCount, largeAccountCount = 700, 1400
	placedCount := 0
	m := newConvergedMesh(t, meshOptions{
		seed: 1, relayCount: relayCount, accountCount: largeAccountCount + relayCount - 1, limits: getSmallLimits(), latency: 40 * time.Millisecond,
		chooseHome: func(*mesh) int {
			placedCount++
			return min(placedCount, relayCount) - 1
		},
	})
	large := m.relays[relayCount-1]
	m.RunFor(30 * time.Second)
	former := large.overlay.GetRouteRevision()
	restartRelays := func(relays []*testRelay) RouteRevision {
		for _, r := range relays {
			r.Kill()
			r.Restart()
		}
		m.RunFor(8 * time.Second)
		return large.overlay.GetRouteRevision()
	}
	if current := restartRelays(m.relays[10:11]); current == former || !current.IsNear(former) {
		t.Errorf("the revision is %+v after one peer's restart, expected another one near %+v", current, former)
	}
	if current := restartRelays(m.relays[20:30]); current.IsNear(former) {
		t.Errorf("the revision is %+v after ten more restarts, expected one that is not near %+v", current, former)
	}
	former = large.overlay.GetRouteRevision()
	large.removeAccount(large.accounts[0].ID)
	if current := large.overlay.GetRouteRevision(); current.IsNear(former) {
		t.Errorf("the revision is %+v after the removal of an own account, expected one that is not near %+v", current, former)
	}
}
