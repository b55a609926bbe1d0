package overlay

import (
	"testing"
	"time"
)

func TestNewSelectionRemovesTheFollowEntriesOfAbsentHosts(t *testing.T) {
	t.Parallel()
	limits := getSmallLimits()
	limits.FollowLookupsPerSecond = 20
	m := newConvergedMesh(t, meshOptions{relayCount: 40, accountCount: 400, limits: limits})
	m.RunFor(time.Minute)
	relay := m.relays[3]
	countFollows := func() int { return relay.overlay.Status().Epochs[0].FollowEntries }
	m.Partition(relay.Host)
	m.generateTraffic()
	if m.RunFor(time.Minute); countFollows() == 0 {
		t.Fatal("the relay has no follow entry")
	}
	for len(relay.accounts) > 0 {
		relay.removeAccount(relay.accounts[0].ID)
	}
	if m.RunFor(10 * time.Second); countFollows() > 0 {
		t.Errorf("a relay without accounts has %d follow entries, expected 0", countFollows())
	}
}
