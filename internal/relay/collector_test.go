package relay

import (
	"testing"
	"time"
)

func TestCollectorBecomesBusyAfterTwoSamplesOfBatching(t *testing.T) {
	tuner, now := collectorTuner{percent: quietGCPercent, quietAt: startInstant}, startInstant
	for index, step := range []struct {
		isBatching bool
		expected   int
	}{{true, quietGCPercent}, {false, quietGCPercent}, {true, quietGCPercent}, {true, busyGCPercent}} {
		now = now.Add(usageSampleInterval)
		tuner.updatePercent(now, busyCores/3, step.isBatching)
		if tuner.percent != step.expected {
			t.Fatalf("percent after sample %d is %d, expected %d", index, tuner.percent, step.expected)
		}
	}
}

func TestCollectorFollowsOnlyLastingChangesOfLoad(t *testing.T) {
	t.Setenv("GOGC", "")
	tuner, now := newCollectorTuner(), startInstant
	for index, step := range []struct {
		elapsed  time.Duration
		cores    float64
		expected int
	}{
		{quietDelay, 0, quietGCPercent}, {usageSampleInterval, 1, quietGCPercent}, {usageSampleInterval, 0, quietGCPercent},
		{busyDelay, 1, busyGCPercent}, {quietDelay / 2, 0, busyGCPercent}, {quietDelay / 2, 0, quietGCPercent},
	} {
		now = now.Add(step.elapsed)
		if tuner.updatePercent(now, step.cores, false); tuner.percent != step.expected {
			t.Fatalf("percent after step %d is %d, expected %d", index, tuner.percent, step.expected)
		}
	}
	if tuner.updatePercent(now.Add(busyDelay), 0, true); tuner.percent != busyGCPercent {
		t.Fatalf("percent while batching is %d, expected %d", tuner.percent, busyGCPercent)
	}
	t.Setenv("GOGC", "200")
	if tuner = newCollectorTuner(); tuner.updatePercent(now, 1, true) {
		t.Fatal("the tuner overrode GOGC=200")
	}
}

func TestLargeHeapsGetLessHeadroom(t *testing.T) {
	for liveMiB, expected := range map[uint64]int{0: 100, 512: 100, 1024: 50, 2048: 25, 3300: quietGCPercent, 400_000: quietGCPercent} {
		if percent := limitPercent(busyGCPercent, liveMiB<<20); percent != expected {
			t.Errorf("percent for %d MiB is %d, expected %d", liveMiB, percent, expected)
		}
	}
}

func TestSmallQuietHeapKeepsMinimumHeadroom(t *testing.T) {
	for liveMiB, expected := range map[uint64]int{0: 100, 1: 100, 4: 50, 10: 20, 18: 15, 4096: 15} {
		if percent := raisePercent(quietGCPercent, liveMiB<<20); percent != expected {
			t.Errorf("GOGC for %d MiB is %d, expected %d", liveMiB, percent, expected)
		}
	}
}
