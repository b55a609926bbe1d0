package congestion

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func TestGetLevelDecaysWithoutMutatingTheMonitor(t *testing.T) {
	var m Monitor
	now := clock.Instant(0).Add(time.Hour)
	m.PostponeDecay(now)
	m.AddQueueDelay(now, time.Second)
	original, initialLevel := m, m.GetLevel(now)
	if laterLevel := m.GetLevel(now.Add(5 * time.Second)); laterLevel >= initialLevel/2 || m != original {
		t.Errorf("level %v after 5 s and state %+v, expected under %v and %+v", laterLevel, m, initialLevel/2, original)
	}
}
