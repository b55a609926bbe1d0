package relay

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
)

func TestRestoredMemoryRepeatsNoRandomNumber(t *testing.T) {
	d := &driver{
		systemClock: newSystemClock(newOSClock()), stepDurations: &counter.Histogram{},
		batcher: batcher{active: true}, // so that a step advances no node
	}
	snapshot, drawn := d.random, map[uint64]bool{}
	for _, runStep := range []func(func(clock.Instant)){d.runInput, d.runInput, d.postCompletion, d.postCompletion} {
		d.random = snapshot
		runStep(func(clock.Instant) { drawn[d.random.Uint64()] = true })
	}
	if len(drawn) != 4 {
		t.Errorf("4 steps from the same memory drew %d different numbers", len(drawn))
	}
}

func TestDeferredInputRunsInTheNextBatchOrWhenTheDriverStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &driver{
			systemClock: newSystemClock(newOSClock()), stepDurations: &counter.Histogram{},
			batcher: batcher{active: true}, deferredInputDone: make(chan struct{}, 1),
		}
		var runCount, returnCount atomic.Int32
		startInput := func() {
			go func() {
				d.runInBatch(func(clock.Instant) { runCount.Add(1) })
				returnCount.Add(1)
			}()
		}
		expectCount := func(expected int32) {
			t.Helper()
			synctest.Wait()
			if runCount.Load() != expected || returnCount.Load() != expected {
				t.Fatalf("%d inputs ran and %d calls returned, expected %d each", runCount.Load(), returnCount.Load(), expected)
			}
		}
		d.defersInput.Store(true)
		startInput()
		expectCount(0)
		d.stop() // so that the batch advances no node
		d.handleTimer()
		expectCount(1)
		startInput() // no further batch would come
		expectCount(2)
	})
}
