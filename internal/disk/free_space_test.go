package disk

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowMeasurementOfFreeSpaceDelaysOnlyOneCallBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var freeBytes, latency atomic.Int64
		meter := newSpaceMeter(func() (int64, error) {
			time.Sleep(time.Duration(latency.Load()))
			return freeBytes.Load(), nil
		})
		expectResult := func(expected int64, expectedDelay time.Duration) {
			t.Helper()
			start := time.Now()
			if got, _ := meter.getFreeBytes(); got != expected || time.Since(start) != expectedDelay {
				t.Errorf("got %d bytes after %v, expected %d after %v", got, time.Since(start), expected, expectedDelay)
			}
		}
		freeBytes.Store(100)
		expectResult(0, 0)
		time.Sleep(measurementLifetime)
		expectResult(100, 0)

		freeBytes.Store(50)
		latency.Store(int64(5 * time.Second))
		time.Sleep(time.Second)
		expectResult(100, measurementTimeout)
		expectResult(100, 0)
		time.Sleep(6 * time.Second)
		expectResult(50, 0)

		latency.Store(0)
		time.Sleep(6 * time.Second)
		expectResult(50, 0)
		freeBytes.Store(25)
		time.Sleep(time.Second)
		expectResult(25, 0)
	})
}
