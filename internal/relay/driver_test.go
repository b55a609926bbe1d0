package relay

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
)

func TestRestoredMemoryRepeatsNoRandomNumber(t *testing.T) {
	d := &driver{
		systemClock: newSystemClock(func() time.Duration { return 0 }), output: &conditionedOutput{}, stepDurations: &counter.Histogram{},
		batcher: batcher{active: true}, // so that a step advances no node
	}
	snapshot, drawn := d.random, map[uint64]bool{}
	for _, runStep := range []func(func(clock.Instant)){d.run, d.run, d.post, d.post} {
		d.random = snapshot
		runStep(func(clock.Instant) { drawn[d.random.Uint64()] = true })
	}
	if len(drawn) != 4 {
		t.Errorf("4 steps from the same memory drew %d different numbers", len(drawn))
	}
}
